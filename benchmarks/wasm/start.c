// A chain of empty tasks, to time their start:  quarry run start.c -- 100000
// QUARRY_CFLAGS=-DTABLE_MIB=16 gives each a table of that size to start from. It is of zeros that
// could change, unless the flags also have -DKIND=const or -DKIND=_Thread_local.
#include <quarry.h>

#ifndef TABLE_MIB
#define TABLE_MIB 0
#endif
#ifndef KIND
#define KIND
#endif

__attribute__((weak)) KIND char table[1 + (TABLE_MIB << 20)] = {0};

static quarry_step link(const int *left) {
  return *left ? quarry_forward(link, &(int){*left - 1}) : quarry_done(quarry_int(table[*left]));
}

quarry_step quarry_main(int argc, char **argv) { return link(&(int){atoi(argv[1])}); }
