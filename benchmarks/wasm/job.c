// Runs each kernel five times, and prints before and after, for compare.py to time.
#include <quarry.h>

#include "kernels.h"

quarry_step quarry_main(int argc, char **argv) {
  for (int k = 0; k < 10; k++)
    for (int round = 0; round < 5; round++) {
      puts("start");
      printf("%s %lld\n", KERNELS[k].name, (long long)KERNELS[k].run(argc));
    }
  // The thread must still be there when the last line is read.
  return quarry_done(quarry_int(queens(argc)));
}
