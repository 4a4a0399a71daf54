// printf, scanf, numbers from text, dates, mathematical errors and options.
#define _GNU_SOURCE
#include <errno.h>
#include <getopt.h>
#include <limits.h>
#include <math.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

#include "dice.h"

static const long integers[] = {0, 1, -1, 7, 255, -70000, INT_MAX, INT_MIN, 123456789012, LONG_MAX, LONG_MIN};
static const double reals[] = {0, -0.0, 0.5, 1, 2.5, -1, -95.55, 1e-5, 1000, -1000, 123456.789, 1e22, 3.2e-310, 1e308, INFINITY};
static const char *texts[] = {"0", "12", "-7", " +3", "0x1f", "017", "1.5", "1.5cm", "5eV", "1e5", ".5", "3.2e-310", "1e-50", "1e999",
                              "123456789012", "99999999999999999999", "abc", "", "inf", "2,5", "1.5.5", "\t8\n"};

static void print(void) {
  static const char *flags[] = {"", "", "-", "+", " ", "0", "#", "'", "-+", "0#"}, *widths[] = {"", "", "1", "12"},
                    *precisions[] = {"", "", ".", ".0", ".3", ".17"}, *sizes[] = {"", "h", "hh", "l", "ll", "L", "q", "z", "j", "t"};
  char format[40] = "[%";
  strcat(format, ONE_OF(flags)), strcat(format, ONE_OF(widths)), strcat(format, ONE_OF(precisions));
  char *end = format + strlen(format);
  int kind = roll(8), count;
  if (kind < 3) {
    end = stpcpy(end, ONE_OF(sizes));
    sprintf(end, "%c]", "diuxXo"[roll(6)]);
    count = printf(format, ONE_OF(integers));
  } else if (kind < 6) {
    sprintf(end, "%c]", "feEgG"[roll(5)]);
    count = printf(format, ONE_OF(reals));
  } else if (kind == 6) {
    strcpy(end, "s]");
    count = printf(format, roll(5) ? ONE_OF(texts) : NULL);
  } else {
    strcpy(format, "[%12p]");
    count = printf(format, (void *)ONE_OF(integers));
  }
  printf(" %s %d\n", format, count);
}

static void scan(void) {
  static const char *formats[] = {"%d", "%i", "%u", "%x", "%hd", "%ld", "%lld", "%Ld", "%qd", "%lu", "%zu",
                                  "%f", "%lf", "%le", "%5s", "%c", "%5[0-9]", "%*d"};
  const char *text = ONE_OF(texts), *format = ONE_OF(formats);
  char whole[20], *end;
  long target = 0;
  int used = -1;
  sprintf(whole, "%s%%n", format);
  int count = format[1] == '*' ? sscanf(text, whole, &used) : sscanf(text, whole, &target, &used);
  printf("sscanf '%s' %s: %d %lx %d\n", text, format, count, target, used);
  errno = 0;
  target = strtol(text, &end, roll(2) ? 10 : 0);
  printf("strtol %ld %td %d\n", target, end - text, !errno);
  errno = 0;
  double real = strtod(text, &end);
  printf("strtod %.17g %td %d\n", real, end - text, !errno);
}

static void date(void) {
  static const char *formats[] = {"%F", "%Y-%m-%d %H:%M:%S", "%d/%m/%y", "%F %T", "%b %e %Y", "%A %d %B %Y", "%D %R"};
  const char *format = ONE_OF(formats);
  time_t time = roll(2000000000);
  char text[99];
  struct tm read = {0};
  strftime(text, sizeof text, format, gmtime(&time));
  int is_read = !!strptime(text, format, &read);
  printf("%s: %d, %d %d %d %d, %d %d\n", text, is_read, read.tm_year, read.tm_mon, read.tm_mday, read.tm_hour, read.tm_wday, read.tm_yday);
}

static void compute(void) {
  static double (*const functions[])(double) = {exp, log, log10, log1p, sqrt, acos, acosh, atanh, cosh, sinh, exp2, expm1};
  double x = ONE_OF(reals), y = ONE_OF(reals);
  unsigned which = roll(COUNT(functions) + 2);
  errno = 0;
  double result = which < COUNT(functions) ? functions[which](x) : which % 2 ? pow(x, y) : exp(x);
  int error = errno;
  printf("function %d of %g, %g: %.12g %d %d\n", which, x, y, fabs(result), error == EDOM, error == ERANGE);
  unsigned seed = roll(1000);
  printf("rand_r %d\n", rand_r(&seed));
}

static void parse(void) {
  static int flag;
  static const char *orders[] = {"ab:c::", ":ab:c::", "+ab:c::", "-ab:c::"};
  static char *words[] = {"-a", "-b", "-ab", "-b7", "-c", "-c5", "-z", "-", "--", "x", "y", "1.5", "--all", "--al", "--all=1",
                          "--size", "--size=3", "--si", "--flag", "--no", "-all", "-si", "--also"};
  static const struct option longs[] = {{"all", 0, 0, 'A'}, {"also", 2, 0, 'O'}, {"size", 1, 0, 'S'}, {"flag", 0, &flag, 9}, {0}};
  char *argv[9] = {"program"};
  int argc = 1 + roll(8), kind = roll(3), index = -1;
  const char *order = ONE_OF(orders);
  for (int i = 1; i < argc; i++) printf("%s ", argv[i] = ONE_OF(words));
  printf("by %d with %s\n", kind, order);
  optind = flag = 0;
  for (int it = 0; it != -1;) {
    it = kind ? (kind == 1 ? getopt_long : getopt_long_only)(argc, argv, order, longs, &index) : getopt(argc, argv, order);
    printf("%d %s %d %d %d %d\n", it, optarg, optind, it == '?' || it == ':' ? optopt : 0, index, flag);
  }
  for (int i = 1; i < argc; i++) puts(argv[i]);
}

int main(int argc, char **argv) {
  static void (*const kinds[])(void) = {print, print, print, scan, scan, date, compute, parse};
  dice = atoi(argv[1]);
  for (int i = 0; i < 2000; i++) ONE_OF(kinds)();
}
