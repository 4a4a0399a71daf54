// The numbers that Linux gives: 11, 10 and 10 bits from three steps of C's sample generator.
#include <stdlib.h>

static unsigned draw(unsigned *seed, int bits) {
  *seed = *seed * 1103515245 + 12345;
  return *seed >> 16 & ((1 << bits) - 1);
}

int rand_r(unsigned *seed) {
  unsigned high = draw(seed, 11), middle = draw(seed, 10);
  return high << 20 | middle << 10 | draw(seed, 10);
}
