// A chain of empty tasks, to time their start:  quarry run start.c -- 100000
// QUARRY_CFLAGS=-DTABLE_MIB=16 gives each a table of that size to start from.
#include <quarry.h>

#ifndef TABLE_MIB
#define TABLE_MIB 0
#endif

static volatile char table[1 + (TABLE_MIB << 20)];

static quarry_step link(const int *left) {
  return *left ? quarry_forward(link, &(int){*left - 1}) : quarry_done(quarry_int(table[*left]));
}

quarry_step quarry_main(int argc, char **argv) { return link(&(int){atoi(argv[1])}); }
