// The argument names a computation.
#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <numeric>
#include <sstream>
#include <string>
#include <sys/types.h>
#include <unordered_map>
#include <vector>

typedef long Count;
#define AS_LONG(x) ((long)(x))
#define TWICE(x) (2 * (x))

// `one` is 1, which the compiler cannot know.
static int64_t compute(const char *name, int one) {
  int64_t large = 5000000000 * one;
  uint32_t high = 3000000000u * one;
  std::string digits = std::to_string(large);
  size_t size = 100000 * one;
  long n = 0;
#define CASE(label) if (!strcmp(name, label))
  CASE("sum") { for (int i = one; i <= 100000; i++) n += i; return n; }
  CASE("product") return (long)one * 100000 * 100000;
  CASE("difference") return -2000000000L * one - 2000000000L;
  CASE("increment") { n = INT32_MAX * one; return ++n; }
  CASE("negation") { n = INT32_MIN * one; return -n; }
  CASE("quotient") { n = INT32_MIN * one; return n / -one; }
  CASE("far-shift") return 1L << (39 + one);
  CASE("shift") return 100000L * one << 20;
  CASE("sign-shift") return 1L << (30 + one);
  CASE("constant-shift") return 1L << 31;
  CASE("narrowing") { n = large; return n; }
  CASE("wide-sum") { n += large; return n; }
  CASE("cast") return (long)large;
  CASE("static-cast") return static_cast<long int>(large);
  CASE("alias-cast") return Count(large);
  CASE("cast-in-a-macro") return AS_LONG(large);
  CASE("cast-in-an-argument") return TWICE((Count)large / 2);
  CASE("real") return (long)(5e9 * one);
  CASE("unsigned") { n = high; return n; }
  CASE("plus-unsigned") { n += high; return n; }
  CASE("times-unsigned") { n = 100000; n *= 100000u * one; return n; }
  CASE("plus-sizes") { for (int i = 0; i < 50000; i++) n += size; return n; }
  CASE("sizes") return size * size;
  CASE("sizes-as-real") return (double)(size * size);
  CASE("sizes-below-zero") return size - 100001;
  CASE("accumulate") { std::vector<long> all(3, 1000000000); return std::accumulate(all.begin(), all.end(), 0L); }
  CASE("atol") return atol(digits.c_str());
  CASE("strtol") return strtol(digits.c_str(), nullptr, 10);
  CASE("strtoul") return strtoul(digits.c_str(), nullptr, 10);
  CASE("stol") return std::stol(digits);
  CASE("sscanf") { sscanf(("7 % " + digits).c_str(), "%*d %% %ld", &n); return n; }
  CASE("stream") { std::istringstream(digits) >> n; return n; }
  CASE("lround") return lround(5e9 * one);
  CASE("labs") return labs(large);
  CASE("in-a-library") { std::vector<std::pair<long, int>> all; all.emplace_back(large, 1); return all[0].first; }
  CASE("atomic") { std::atomic<long> total(large); total += high; return total; }
  CASE("constant") { const long budget = 8L << 30; return budget; }
  CASE("over-unsigned") { n = -60; return n / (high / 1000000000); }
  CASE("same-types") return std::is_same<int64_t, long>() + 2 * std::is_same<time_t, long>() + 4 * std::is_same<off_t, long>() + 8 * std::is_same<uint_fast16_t, size_t>();
  CASE("fits") { n = 2000000000L * one; return (n + 147483647) / -one - 1 + (3 + (-3L * one << 4 >> 4)); }
  CASE("fitting-casts") return (long)(large / 3) + (long)(-2.5 * one) - (int)large + (0x7FFFFFFFL >> 30);
  CASE("fitting-texts") { sscanf((digits + " -5").c_str(), "%lld %ld", (long long *)&large, &n); return large + n + atol("-2147483648"); }
  CASE("negative-plus-size") { n = -200000; n += size; return n; }
  CASE("size-difference") { n = size - 100005; return n; }
  CASE("hash") { uint32_t h = 2166136261u; for (char c : digits) h = (h ^ c) * 16777619u + (h << 13); return h; }
  CASE("wide-hash") { uint64_t h = 5381; for (char c : digits) h = h * 0x100000001B3 + c; return h >> 1; }
  CASE("size-hash") { size_t h = 17; for (char c : digits) h ^= c + 0x9e3779b9 + (h << 6), h *= 31, h += digits.size() + 1; return h & 0xFFFF; }
  CASE("other-cast-in-a-macro") return TWICE((int)large / 2 + 0 * (int)sizeof(long));
  CASE("countdown") { for (size_t i = size; i-- > 0;) n++; return n; }
  CASE("offset") { int back = -one; return digits[digits.size() + back] + digits.substr(digits.find('x') + 1).size(); }
  CASE("size-plus-char") { signed char back = -one; return size + back; }
  CASE("containers") { std::unordered_map<long, std::string> all; for (long i = 0; i < 999; i++) all[i * 2000003] = digits; return all.size(); }
  CASE("sorting") { std::vector<long> all(999); std::iota(all.begin(), all.end(), -500); std::sort(all.rbegin(), all.rend()); return all[0]; }
  return -1;
}

#include "longs.h"
