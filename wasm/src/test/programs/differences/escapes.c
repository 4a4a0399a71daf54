#include <regex.h>
#include <stdio.h>
int main(void) {
  const char *patterns[] = {"\\d+", "\\D", "\\t", "\\n", "\\x41", "\\w+", "\\s\\S", "\\bd", "(a|d)\\1", "([0-9])x\\1", "(a)\\2", "é.", "[é]+"};
  for (int i = 0; i < sizeof patterns / sizeof *patterns; i++) {
    regex_t pattern;
    regmatch_t found = {-1, -1};
    int is_refused = regcomp(&pattern, patterns[i], REG_EXTENDED) != 0;
    if (!is_refused) regexec(&pattern, "A12\tadd 4x41 tnD é!\n", 1, &found, 0);
    printf("%s: %d, %d to %d\n", patterns[i], is_refused, (int)found.rm_so, (int)found.rm_eo);
  }
}
