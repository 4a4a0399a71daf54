#include <stdio.h>
#include <time.h>
int main(int c, char **v) {
  time_t when = 1720000000;
  printf("%d\n", (c > 1 ? gmtime(&when) : localtime(&when))->tm_hour);
}
