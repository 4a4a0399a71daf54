#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(int c, char **v) {
  setenv("TZ", c > 1 ? "UTC0" : "EST5", 1);
  printf("%ld\n", (long)mktime(&(struct tm){.tm_year = 124, .tm_mday = 1}));
}
