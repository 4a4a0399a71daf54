// The calls of stdio on one file, in every mode.
#include <stdio.h>
#include <string.h>

#include "dice.h"

static void call(FILE *file, int may_read, int may_write, int *has_written) {
  static const int origins[] = {SEEK_SET, SEEK_CUR, SEEK_END};
  static char text[6000];
  int size = 1 + roll(roll(8) ? 30 : 5000), letter = roll(9) ? 'a' + roll(26) : '\n', kind = roll(9);
  if (kind < 3 && may_write) {
    if (kind) printf("fwrite %zu\n", fwrite(memset(text, letter, size), 1, size, file));
    else printf("fprintf %d\n", fprintf(file, "%d\n", size));
    *has_written = 1;
  } else if (kind >= 3 && kind < 6 && may_read) {
    // Without this, glibc's own results depend on its buffer.
    if (*has_written) fflush(file), *has_written = 0;
    if (kind == 3) printf("fread %zu\n", fread(text, 1, size, file));
    else if (kind == 4) printf("fgets %zu\n", fgets(text, size + 1, file) ? strlen(text) : -1);
    else if ((letter = fgetc(file)) != EOF && roll(2)) printf("again %d\n", (ungetc(letter, file), fgetc(file)));
    printf("%d, at the end %d\n", kind == 5 ? letter : 0, feof(file));
    clearerr(file);
  } else if (kind == 6) {
    int by = (int)roll(40) - 10;
    printf("fseek %d\n", fseek(file, by, ONE_OF(origins)));
  } else if (kind == 7) {
    printf("ftell %ld\n", ftell(file));
  }
}

int main(int argc, char **argv) {
  static const char *modes[] = {"r", "w", "a", "r+", "w+", "a+", "ab", "wx"};
  dice = atoi(argv[1]);
  for (int i = 0; i < 200; i++) {
    char name[] = {'a' + roll(20), 0};
    const char *mode = ONE_OF(modes);
    FILE *file = fopen(name, mode);
    printf("fopen %s %s: %ld\n", name, mode, file ? ftell(file) : -1);
    if (!file) continue;
    for (int left = roll(30), has_written = 0; left--;)
      call(file, *mode == 'r' || mode[1] == '+', *mode != 'r' || mode[1] == '+', &has_written);
    fclose(file);
  }
}
