// Ten kernels of the kinds that researchers run. They were written before the translator, and have
// not been changed to suit it. Each gives a checksum, which must be the same natively and in a job.
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

static uint64_t next(uint64_t *state) {
  uint64_t z = (*state += 0x9e3779b97f4a7c15u);
  z = (z ^ (z >> 30)) * 0xbf58476d1ce4e5b9u;
  z = (z ^ (z >> 27)) * 0x94d049bb133111ebu;
  return z ^ (z >> 31);
}

static double uniform(uint64_t *state) { return (next(state) >> 11) * 0x1p-53; }

static int64_t place(unsigned all, unsigned columns, unsigned left, unsigned right) {
  if (columns == all) return 1;
  int64_t count = 0;
  for (unsigned open = all & ~(columns | left | right); open; open &= open - 1) {
    unsigned bit = open & -open;
    count += place(all, columns | bit, (left | bit) << 1, (right | bit) >> 1);
  }
  return count;
}

static int64_t queens(uint64_t seed) { return place((1u << (13 + seed)) - 1, 0, 0, 0); }

static int64_t nbody(uint64_t seed) {
  enum { N = 200 };
  static _Thread_local struct { double x, y, z, u, v, w; } b[N];
  for (int i = 0; i < N; i++) {
    b[i].x = uniform(&seed), b[i].y = uniform(&seed), b[i].z = uniform(&seed);
    b[i].u = b[i].v = b[i].w = 0;
  }
  for (int step = 0; step < 2500; step++) {
    for (int i = 0; i < N; i++)
      for (int j = i + 1; j < N; j++) {
        double x = b[i].x - b[j].x, y = b[i].y - b[j].y, z = b[i].z - b[j].z;
        double square = x * x + y * y + z * z + 0.01, pull = 1e-5 / (square * sqrt(square));
        b[i].u -= x * pull, b[i].v -= y * pull, b[i].w -= z * pull;
        b[j].u += x * pull, b[j].v += y * pull, b[j].w += z * pull;
      }
    for (int i = 0; i < N; i++)
      b[i].x += 1e-5 * b[i].u, b[i].y += 1e-5 * b[i].v, b[i].z += 1e-5 * b[i].w;
  }
  return (int64_t)(b[0].x * 1e9);
}

static int64_t matrix(uint64_t seed) {
  int n = 699 + seed;
  double *a = malloc(8 * n * n), *b = malloc(8 * n * n), *c = calloc(n * n, 8), trace = 0;
  for (int i = 0; i < n * n; i++) a[i] = uniform(&seed), b[i] = uniform(&seed);
  for (int i = 0; i < n; i++)
    for (int k = 0; k < n; k++)
      for (int j = 0; j < n; j++) c[i * n + j] += a[i * n + k] * b[k * n + j];
  for (int i = 0; i < n; i++) trace += c[i * n + i];
  free(a), free(b), free(c);
  return (int64_t)(trace * 1e3);
}

static int64_t heat(uint64_t seed) {
  int n = 299 + seed;
  float *now = malloc(4 * n * n), *then = calloc(n * n, 4);
  for (int i = 0; i < n * n; i++) now[i] = uniform(&seed);
  for (int step = 0; step < 2000; step++) {
    for (int y = 1; y < n - 1; y++)
      for (int x = 1; x < n - 1; x++) {
        int at = y * n + x;
        then[at] = 0.2f * (now[at] + now[at - 1] + now[at + 1] + now[at - n] + now[at + n]);
      }
    float *old = now;
    now = then, then = old;
  }
  int64_t middle = (int64_t)(now[n * n / 2 + n / 2] * 1e6);
  free(now), free(then);
  return middle;
}

static int64_t option(uint64_t seed) {
  double sum = 0;
  for (int i = 0; i < 5000000; i++) {
    double radius = sqrt(-2 * log(1 - uniform(&seed)));
    double price = 100 * exp(0.03 + 0.2 * radius * cos(6.283185307179586 * uniform(&seed)));
    sum += price > 105 ? price - 105 : 0;
  }
  return (int64_t)sum;
}

static int64_t align(uint64_t seed) {
  enum { N = 10000 };
  static _Thread_local char a[N], b[N];
  static _Thread_local int row[N + 1];
  int best = 0;
  memset(row, 0, sizeof row);
  for (int i = 0; i < N; i++) a[i] = "ACGT"[next(&seed) % 4], b[i] = "ACGT"[next(&seed) % 4];
  for (int i = 0; i < N; i++)
    for (int j = 1, corner = 0; j <= N; j++) {
      int score = corner + (a[i] == b[j - 1] ? 2 : -1);
      corner = row[j];
      if (row[j] - 2 > score) score = row[j] - 2;
      if (row[j - 1] - 2 > score) score = row[j - 1] - 2;
      row[j] = score > 0 ? score : 0;
      if (score > best) best = score;
    }
  return best;
}

static int ascending(const void *a, const void *b) {
  return (*(const int *)a > *(const int *)b) - (*(const int *)a < *(const int *)b);
}

static int64_t sort(uint64_t seed) {
  int n = 1500000, *keys = malloc(4 * n);
  for (int i = 0; i < n; i++) keys[i] = next(&seed) >> 34;
  qsort(keys, n, sizeof *keys, ascending);
  int median = keys[n / 2];
  free(keys);
  return median;
}

static int64_t hashing(uint64_t seed) {
  unsigned mask = (1 << 18) - 1;
  struct entry { uint64_t key; int count; } *table = calloc(mask + 1, sizeof *table);
  int64_t pairs = 0;
  for (int i = 0; i < 15000000; i++) {
    uint64_t key = 1 + next(&seed) % 180000, mixed = key;
    unsigned at = next(&mixed) & mask;
    while (table[at].key && table[at].key != key) at = (at + 1) & mask;
    table[at].key = key;
    pairs += table[at].count++;
  }
  free(table);
  return pairs;
}

static int64_t sieve(uint64_t seed) {
  int n = 1999999 + seed;
  char *composite = malloc(n);
  int64_t primes = 0;
  for (int round = 0; round < 30; round++) {
    memset(composite, 0, n);
    for (int i = 2; i < n - round; i++)
      if (!composite[i]) {
        primes++;
        for (int j = 2 * i; j < n; j += i) composite[j] = 1;
      }
  }
  free(composite);
  return primes;
}

struct node { struct node *child[2]; unsigned key; };

static int64_t fell(struct node *tree, int depth) {
  if (!tree) return 0;
  int64_t depths = depth + fell(tree->child[0], depth + 1) + fell(tree->child[1], depth + 1);
  free(tree);
  return depths;
}

static int64_t trees(uint64_t seed) {
  int64_t depths = 0;
  for (int round = 0; round < 200; round++) {
    struct node *root = NULL;
    for (int i = 0; i < 10000; i++) {
      unsigned key = next(&seed);
      struct node **at = &root;
      while (*at) at = &(*at)->child[key > (*at)->key];
      *at = calloc(1, sizeof **at);
      (*at)->key = key;
    }
    depths += fell(root, 0);
  }
  return depths;
}

static const struct { const char *name; int64_t (*run)(uint64_t seed); } KERNELS[] = {
    {"queens", queens}, {"nbody", nbody}, {"matrix", matrix},   {"heat", heat},   {"option", option},
    {"align", align},   {"sort", sort},   {"hashing", hashing}, {"sieve", sieve}, {"trees", trees}};
