// What the edited sources of the C library use. Each of its files is compiled with this.

// Fails the task or the program. Quarry's build of a job defines it.
_Noreturn void quarry_refuse_(const char *why);

// The error that Linux reports for the result of a mathematical function, or 0.
#define QUARRY_MATH_ERROR_(result, x, y, may_underflow) \
  (__builtin_isnan(result) ? (__builtin_isnan(x) || __builtin_isnan(y) ? 0 : EDOM) \
   : !__builtin_isfinite(x) || !__builtin_isfinite(y) ? 0 \
   : __builtin_isinf(result) || (may_underflow && result == 0 && x != 0) ? ERANGE : 0)

// As mbtowc, but in the C locale any byte is a character.
#define QUARRY_CHARACTER_OR_BYTE_(to, from, most) \
  (MB_CUR_MAX == 1 && *(from) & 128 ? (*(to) = 0xdf00 | (unsigned char)*(from), 1) : mbtowc(to, from, most))
