#include <quarry.h>
#include <algorithm>
#include <map>
#include <vector>
static thread_local std::map<int, int> memo;
static thread_local const int *keys;
static thread_local int start = 3, calls;
static std::vector<int> table(9, 1);
int fib(int n) { return n < 2 ? n : memo.count(n) ? memo[n] : memo[n] = fib(n - 1) + fib(n - 2); }
const std::vector<int> &lazy() { thread_local std::vector<int> all(9, fib(3)); return all; }
int byKey(const void *a, const void *b) { return keys[*(int *)a] - keys[*(int *)b]; }
int least(int first) {
  int own[] = {first, 2}, order[] = {0, 1};
  keys = own;
  qsort(order, 2, sizeof(int), byKey);
  return order[0];
}
quarry_step task(const int *n) {
  start = *n;
  return quarry_done(quarry_int(fib(start + 2) + lazy()[*n] + least(*n) + table[*n] + ++calls));
}
quarry_step first(const int *c) {
  int n = start;
  calls += least(*c) + fib(9) + lazy()[*c];
  return quarry_forward(task, &n);
}
quarry_step quarry_main(int c, char **) { return quarry_forward(first, &c); }
