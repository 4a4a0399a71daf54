// Compares two long doubles. The compiler's own library gives these a result of 64 bits on this
// target, where its callers expect 32.
typedef unsigned __int128 Bits;

static const Bits SIGN = (Bits)1 << 127;
static const Bits INFINITE = (Bits)0x7FFF << 112;

static Bits bits_of(long double number) { return __builtin_bit_cast(Bits, number); }

int __unordtf2(long double a, long double b) {
  return (bits_of(a) & ~SIGN) > INFINITE || (bits_of(b) & ~SIGN) > INFINITE;
}

static __int128 rank(long double number) {
  Bits bits = bits_of(number);
  return bits & SIGN ? -(__int128)(bits & ~SIGN) : (__int128)bits;
}

static int compare(long double a, long double b, int if_unordered) {
  return __unordtf2(a, b) ? if_unordered : (rank(a) > rank(b)) - (rank(a) < rank(b));
}

int __eqtf2(long double a, long double b) { return compare(a, b, 1); }
int __netf2(long double a, long double b) { return compare(a, b, 1); }
int __lttf2(long double a, long double b) { return compare(a, b, 1); }
int __letf2(long double a, long double b) { return compare(a, b, 1); }
int __gttf2(long double a, long double b) { return compare(a, b, -1); }
int __getf2(long double a, long double b) { return compare(a, b, -1); }
