// An ordinary program, with a main. It counts the lines, words and bytes of the files that its
// arguments name, or else of its standard input, and also writes the totals to totals.csv.
//
//   quarry run examples/c/wordcount.c --input README.md -- README.md
#include <ctype.h>
#include <stdio.h>

static long long lines, words, bytes;

static void count(FILE *file) {
  for (int c, last = ' '; (c = getc(file)) != EOF; last = c) {
    bytes++;
    lines += c == '\n';
    words += isspace(last) && !isspace(c);
  }
}

int main(int argc, char **argv) {
  if (argc == 1) count(stdin);
  for (int i = 1; i < argc; i++) {
    FILE *file = fopen(argv[i], "r");
    if (!file) return perror(argv[i]), 1;
    count(file);
    fclose(file);
  }
  printf("%lld %lld %lld\n", lines, words, bytes);
  fprintf(fopen("totals.csv", "w"), "lines,words,bytes\n%lld,%lld,%lld\n", lines, words, bytes);
}
