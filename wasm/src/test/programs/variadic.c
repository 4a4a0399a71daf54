// Loose habits with variadic arguments that work on 64-bit Linux, where each has 8 bytes.
#include <inttypes.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>

typedef struct { float x; } Small;
typedef struct { int a, b, c; } Large;

static void report(const char *format, ...) {
  va_list args;
  va_start(args, format);
  vprintf(format, args);
  va_end(args);
}

static int count_texts(const char *first, ...) {
  va_list args;
  va_start(args, first);
  int count = 1;
  while (va_arg(args, char *)) count++;
  return count;
}

static void mixed(int unused, ...) {
  va_list args, copy;
  va_start(args, unused);
  va_copy(copy, args);
  int first = va_arg(args, int);
  Small small = va_arg(args, Small);
  Large large = va_arg(args, Large);
  int last = __builtin_va_arg(args, int);
  printf("%d %g %d %d %d\n", first, small.x, large.c, last, va_arg(copy, int));
}

int main(int argc, char **argv) {
  void (*through_a_pointer)(const char *, ...) = argc ? report : 0;
  printf("%d %d %s\n", strlen(argv[2]), 7, "end");
  printf("%ld %lu %.*s|%c\n", argc, 2 * argc, sizeof(int), argv[2], 'x');
  through_a_pointer("%lu nodes at depth %d, (%s), %.1f\n", (uint64_t)12345, 9, "a, \"b\"", 1.5f);
  report("%d %d %d\n", -1, -1, -1);
  printf("%d\n", count_texts("a", "b", 0));
  mixed(0, 5L, (Small){2.5f}, (Large){1, 2, 3}, sizeof(short));
  printf("%ld %zu %" PRIdFAST16 " %" PRIdPTR " %" PRIx64 "\n", LONG_MAX, SIZE_MAX, INT_FAST16_MAX, INTPTR_MIN, UINT64_MAX);
}
