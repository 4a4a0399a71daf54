#include <regex.h>
#include <stdio.h>
static int matches(const char *text, const char *whole, int flags) {
  regex_t pattern;
  return !regcomp(&pattern, text, REG_EXTENDED | flags) && !regexec(&pattern, whole, 0, NULL, 0);
}
int main(int c, char **v) {
  printf("%d\n", matches("([a-z]+) \\1", c > 1 ? "the the" : "The the", REG_ICASE));
  printf("%d\n", matches("(x)?\\1y", c > 1 ? "xxy" : "y", 0));
}
