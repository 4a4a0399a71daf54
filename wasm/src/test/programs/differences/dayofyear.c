#define _GNU_SOURCE
#include <stdio.h>
#include <time.h>
int main(int c, char **v) {
  struct tm day = {0};
  if (!(c > 1 ? strptime("2024-03-05", "%Y-%m-%d", &day) : strptime("2024-065", "%Y-%j", &day))) return 1;
  printf("month %d, day %d\n", day.tm_mon + 1, day.tm_mday);
}
