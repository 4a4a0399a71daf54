#include <regex.h>
#include <stdio.h>
int main(int c, char **v) {
  regex_t pattern;
  if (regcomp(&pattern, c > 1 ? "(ACG)(ACG)+" : "(ACG)\\1+", REG_EXTENDED)) return 1;
  puts(regexec(&pattern, "TTACGACGACG", 0, NULL, 0) ? "no repeat" : "repeat");
}
