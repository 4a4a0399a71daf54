// A plain program, with the arguments of probe.c. It uses every part of a program's value.
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = (a * 1000003 + b + 1) * 0x2545F4914F6CDD1Du & INT64_MAX;
  return x ^ (x >> 31);
}

int main(int argc, char **argv) {
  if (argc != 5) return 64;
  uint64_t seed = strtoull(argv[2], NULL, 10), sum = 0;
  int lines = atoi(argv[3]);
  volatile uint64_t spent = seed;
  for (int64_t i = 0; i < atoi(argv[4]) * 300000LL; i++) spent = mix(spent, i);
  FILE *in = strcmp(argv[1], "main-input") ? NULL : fopen("data.bin", "rb");
  for (int byte; in && (byte = getc(in)) != EOF;) sum += byte;
  FILE *out = fopen("lines.txt", "w");
  for (int i = 0; i < lines; i++) fprintf(out, "%" PRIu64 "\n", mix(seed, i));
  printf("%" PRIu64 "\n", sum);
  fprintf(stderr, "%s\n", argv[1]);
  return seed % 3;
}
