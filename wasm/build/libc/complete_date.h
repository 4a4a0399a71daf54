// For strptime: the fields of a date that follow from those that it has read.

#define FIELD(name) (1u << offsetof(struct tm, name) / sizeof(int))

time_t timegm(struct tm *);

static unsigned field_at(const struct tm *date, const int *place) {
  size_t offset = (size_t)place - (size_t)date;
  return offset < sizeof *date ? 1u << offset / sizeof(int) : 0;
}

static void complete_date(struct tm *date, unsigned read) {
  if (!(read & (FIELD(tm_year) | FIELD(tm_mon) | FIELD(tm_mday)))) return;
  struct tm day;
  if ((read & FIELD(tm_yday)) && !(read & FIELD(tm_wday))) {
    day = (struct tm){.tm_year = date->tm_year, .tm_mday = date->tm_yday + 1};
    timegm(&day);
    if (!(read & FIELD(tm_mon))) date->tm_mon = day.tm_mon + 12 * (day.tm_year - date->tm_year);
    if (!(read & FIELD(tm_mday))) date->tm_mday = day.tm_mday;
  }
  if ((unsigned)date->tm_mon > 11) return;
  day = (struct tm){.tm_year = date->tm_year, .tm_mon = date->tm_mon, .tm_mday = 1};
  timegm(&day);
  if (!(read & FIELD(tm_wday))) date->tm_wday = (day.tm_wday + date->tm_mday + 6u) % 7;
  if (!(read & FIELD(tm_yday))) date->tm_yday = day.tm_yday + date->tm_mday - 1u;
}
