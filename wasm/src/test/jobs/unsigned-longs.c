// As longs.cpp, in a source that writes unsigned long.
#include <stdint.h>
#include <string.h>

static int64_t compute(const char *name, int one) {
  int64_t large = 5000000000 * one;
  unsigned long n = 3000000000u * one;
#define CASE(label) if (!strcmp(name, label))
  CASE("unsigned-sum") { n += n; return n; }
  CASE("unsigned-hash") { n = 5381; while (*name) n = n * 33 + *name++; return n % 1000; }
  CASE("unsigned-shift") { n <<= one; return n; }
  CASE("unsigned-increment") { n = UINT32_MAX * one; n++; return n; }
  CASE("unsigned-difference") { n -= 3000000005u; return n; }
  CASE("unsigned-narrowing") { n = large; return n; }
  CASE("unsigned-cast") return (unsigned long)large;
  CASE("cast-in-c") return 1 + (long)(large + 1);
  CASE("unsigned-negative") { n = -one; return n; }
  CASE("unsigned-to-long") { long it = n; return it; }
  CASE("unsigned-fits") return n + 1000000000 + (1UL << (30 + one) >> 31) + (n ^ 0xEDB88320UL) % 7;
  CASE("other-casts-in-c") return (long)(int)large + (int64_t)(uint32_t)large;
  CASE("unsigned-countdown") { int rounds = 0; for (n = 5 * one; n--;) rounds++; return rounds; }
  CASE("unsigned-beside-sizes") { size_t h = 17; while (*name) h = h * 31 + *name++; return h & 0xFFFF; }
  return -1;
}

#include "longs.h"
