#include <stdio.h>
#include <time.h>
int main(int c, char **v) {
  char text[64];
  strftime(text, sizeof text, c > 1 ? "%F" : "%F %Z", &(struct tm){.tm_year = 124, .tm_mday = 1});
  printf("%.10s\n", text);
}
