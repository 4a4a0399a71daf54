// Prints each kernel's name, checksum and best CPU time of five, in milliseconds.
#include <stdio.h>
#include <time.h>

#include "kernels.h"

int main(int argc, char **argv) {
  for (int k = 0; k < 10; k++) {
    double best = INFINITY;
    long long sum = 0;
    for (int round = 0; round < 5; round++) {
      clock_t start = clock();
      sum = KERNELS[k].run(argc);
      best = fmin(best, 1e3 * (clock() - start) / CLOCKS_PER_SEC);
    }
    printf("%s %lld %.1f\n", KERNELS[k].name, sum, best);
  }
}
