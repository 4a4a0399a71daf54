#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static void show(const struct tm *date) {
  char text[99];
  strftime(text, sizeof text, "%F %T %z %Z %s", date);
  puts(text);
}

int main(void) {
  const char *zones[] = {"UTC", "GMT", "UTC0", "EST5", "IST-5:30", "ABC+11"};
  for (int i = 0; i < sizeof zones / sizeof *zones; i++) {
    setenv("TZ", zones[i], 1);
    time_t when = 1720000000;
    show(localtime(&when));
    show(gmtime(&when));
    for (int summer = -1; summer < 2; summer++) {
      struct tm date = {.tm_year = 124, .tm_mday = 40, .tm_isdst = summer};
      mktime(&date);
      show(&date);
    }
  }
  const char *reads[][2] = {{"2023-365", "%Y-%j"}, {"060 24", "%j %y"}, {"100", "%j"}, {"2024-03", "%Y-%m"}, {"2024", "%Y"},
                            {"Mon 5 Mar 2024", "%a %d %b %Y"}, {"2024-02-30", "%F"}, {"03/05/24", "%D"}, {"12:30", "%R"}};
  for (int i = 0; i < sizeof reads / sizeof *reads; i++) {
    struct tm date = {0};
    strptime(reads[i][0], reads[i][1], &date);
    printf("%s: %d %d %d, %d %d\n", reads[i][0], date.tm_year, date.tm_mon, date.tm_mday, date.tm_wday, date.tm_yday);
  }
}
