// Each program here draws its calls from the seed in its first argument, and prints their results.
#include <stdint.h>
#include <stdlib.h>

static uint64_t dice;

static unsigned roll(unsigned sides) {
  dice = dice * 6364136223846793005u + 1442695040888963407u;
  return (dice >> 33) % sides;
}

#define COUNT(array) (sizeof(array) / sizeof *(array))
#define ONE_OF(array) array[roll(COUNT(array))]
