// Stands before the C library's bits/stdint.h. It gives the fast integers the 64 bits that they have
// on Linux, so that a total in one does not wrap here alone.
#pragma clang system_header
#define int_fast16_t quarry_int_fast16_
#define int_fast32_t quarry_int_fast32_
#define uint_fast16_t quarry_uint_fast16_
#define uint_fast32_t quarry_uint_fast32_
#include_next <bits/stdint.h>
#undef int_fast16_t
#undef int_fast32_t
#undef uint_fast16_t
#undef uint_fast32_t
typedef int64_t int_fast16_t, int_fast32_t;
typedef uint64_t uint_fast16_t, uint_fast32_t;

#define INT_FAST16_MIN INT64_MIN
#define INT_FAST32_MIN INT64_MIN
#define INT_FAST16_MAX INT64_MAX
#define INT_FAST32_MAX INT64_MAX
#define UINT_FAST16_MAX UINT64_MAX
#define UINT_FAST32_MAX UINT64_MAX
