#define _GNU_SOURCE
#include <stdio.h>
#include <time.h>
int main(int c, char **v) {
  struct tm date = {0};
  strptime(c > 1 ? "03 PM" : "PM 03", c > 1 ? "%I %p" : "%p %I", &date);
  printf("%d\n", date.tm_hour);
}
