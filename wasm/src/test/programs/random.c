#include <stdio.h>
#include <stdlib.h>
#include <time.h>

int main(void) {
  printf("%d ", rand());
  printf("%ld %.17g\n", random(), drand48());
  unsigned seeds[] = {0, 42, 2147483647, 4000000000};
  for (int i = 0; i < 4; i++) {
    srand(seeds[i]);
    for (int n = 0; n < 40; n++) printf("%d ", rand());
  }
  clock_t start = clock();
  while (clock() - start < CLOCKS_PER_SEC / 100) {}
  puts("the clock has moved");
}
