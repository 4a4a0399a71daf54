// What a program with a main finds on Linux, and WASI's C library lacks or has otherwise.
// This compiles as C and as C++.
#pragma clang diagnostic ignored "-Weverything"
#define _BSD_SOURCE 1
#include <errno.h>
#include <stddef.h>
#include <sys/resource.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>
#include <wasi/api.h>

__attribute__((import_module("quarry"), import_name("abort"), noreturn))
void quarry_abort_(const char *text, size_t size);
#define quarry_fail(text) quarry_abort_(text, strlen(text))
#define QUARRY_PROGRAM_
#include <quarry.h>

#include "quarry-failures.h"

#ifdef __cplusplus
extern "C" {
#endif

// The program may have a function of its own with the same name.
#define WEAK __attribute__((weak))

// ---- Random numbers. A program is one task, so a generator needs no seed.

// The lagged sums that rand and random give on Linux, so that a seed means the same here.
static uint32_t lags[31];
static int lag = -1;

static long draw(void) {
  uint32_t sum = lags[(lag + 3) % 31] += lags[lag];
  lag = (lag + 1) % 31;
  return sum >> 1;
}

static void seed_with(unsigned seed) {
  lags[lag = 0] = seed ? seed : 1;
  for (int i = 1; i < 31; i++) {
    int64_t next = 16807LL * (int32_t)lags[i - 1] % INT32_MAX;
    lags[i] = next < 0 ? next + INT32_MAX : next;
  }
  for (int i = 0; i < 310; i++) draw();
}

static long seeded_draw(void) {
  if (lag < 0) seed_with(1);
  return draw();
}

WEAK void srand(unsigned seed) { seed_with(seed); }
WEAK void srandom(unsigned seed) { seed_with(seed); }
WEAK int rand(void) { return seeded_draw(); }
WEAK long random(void) { return seeded_draw(); }
WEAK char *initstate(unsigned seed, char *state, size_t size) {
  quarry_fail("a program cannot call initstate: seed with srandom");
}

// ---- CPU time, which the worker reckons from the instructions that have run.

WEAK clock_t clock(void) {
  __wasi_timestamp_t nanoseconds = 0;
  __wasi_clock_time_get(__WASI_CLOCKID_PROCESS_CPUTIME_ID, 1, &nanoseconds);
  return nanoseconds / 1000;
}

WEAK int getrusage(int who, struct rusage *usage) {
  clock_t now = who == RUSAGE_SELF ? clock() : 0;
  memset(usage, 0, sizeof *usage);
  usage->ru_utime.tv_sec = now / CLOCKS_PER_SEC;
  usage->ru_utime.tv_usec = now % CLOCKS_PER_SEC;
  return 0;
}

WEAK int getrlimit(int resource, struct rlimit *limit) {
  limit->rlim_cur = limit->rlim_max = RLIM_INFINITY;
  return 0;
}

WEAK int setrlimit(int resource, const struct rlimit *limit) {
  errno = EPERM;
  return -1;
}

// ---- The one thread ends with the program.

int __cxa_atexit(void (*destructor)(void *), void *object, void *module);
int __cxa_thread_atexit(void (*destructor)(void *), void *object, void *module) {
  return __cxa_atexit(destructor, object, module);
}

// ---- What many programs can reach, and few runs do.

WEAK int system(const char *command) { quarry_fail("a program cannot start another (system)"); }
WEAK FILE *popen(const char *command, const char *mode) {
  quarry_fail("a program cannot start another (popen)");
}
WEAK int pclose(FILE *pipe) { return -1; }
WEAK unsigned alarm(unsigned seconds) {
  if (seconds) quarry_fail("a program cannot set an alarm");
  return 0;
}

WEAK FILE *tmpfile(void) {
  FILE *file = fopen(".quarry-tmpfile", "w+x");
  remove(".quarry-tmpfile");
  return file;
}

// A program is compiled without its handlers, so an exception ends it.
void *__cxa_allocate_exception(size_t size) { return quarry_allocate_(size); }
void __cxa_free_exception(void *exception) {}
void __cxa_rethrow(void) { __builtin_trap(); }
void __cxa_throw(void *exception, void *type, void *(*destructor)(void *)) {
  const char *name = ((const char **)type)[1];
  fail_at("the program throws a C++ exception, which a job cannot catch (", name, ")", "");
}

#ifdef __cplusplus
}
#endif
