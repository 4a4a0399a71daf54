// The local time zone: UTC, or a fixed offset that the program has put into TZ, such as EST5.
#include <ctype.h>
#include <stdlib.h>
#include <string.h>

#include "time_impl.h"

const char __utc[] = "GMT";

static int read_number(const char **text) {
  int number = 0;
  for (int digits = 0; digits < 2 && isdigit(**text); digits++) number = 10 * number + *(*text)++ - '0';
  return number;
}

// Gives the zone's name, and its seconds east of UTC.
static const char *local_zone(int *offset) {
  static char *name;
  const char *zone = getenv("TZ");
  *offset = 0;
  if (!zone || !*zone || !strcmp(zone, "UTC") || !strcmp(zone, "Etc/UTC")) return "UTC";
  if (!strcmp(zone, "GMT")) return __utc;
  size_t letters = 0;
  while (isalpha(zone[letters])) letters++;
  const char *rest = zone + letters;
  int sign = *rest == '-' ? 1 : -1;
  rest += *rest == '-' || *rest == '+';
  int has_hours = isdigit(*rest), hours = read_number(&rest), minutes = 0;
  if (*rest == ':') rest++, minutes = read_number(&rest);
  if (letters < 3 || !has_hours || hours > 24 || minutes > 59 || *rest)
    quarry_refuse_("TZ may only be UTC or a fixed offset, such as EST5: a job has no table of time zones");
  *offset = sign * (3600 * hours + 60 * minutes);
  // Earlier dates still point to the old name.
  if (!name || strlen(name) != letters || memcmp(name, zone, letters)) name = strndup(zone, letters);
  return name;
}

void __secs_to_zone(long long time, int is_local, int *is_summer, int *offset, long *in_summer, const char **name) {
  *name = local_zone(offset);
  *is_summer = 0;
  if (in_summer) *in_summer = *offset + 3600;
}

// A date that the program has filled in may have no zone.
const char *__tm_to_tzname(const struct tm *date) {
  return date->__tm_zone ? date->__tm_zone : local_zone(&(int){0});
}
