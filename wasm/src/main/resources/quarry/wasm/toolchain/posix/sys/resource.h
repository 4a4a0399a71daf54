// Stands before the C library's header, and declares what program.c adds.
#pragma clang system_header
#include_next <sys/resource.h>
#ifndef QUARRY_SYS_RESOURCE_H_
#define QUARRY_SYS_RESOURCE_H_
#ifdef __cplusplus
extern "C" {
#endif
typedef unsigned long long rlim_t;
struct rlimit {
  rlim_t rlim_cur, rlim_max;
};
#define RLIM_INFINITY (~0ULL)
#define RLIMIT_CPU 0
#define RLIMIT_DATA 2
#define RLIMIT_STACK 3
#define RLIMIT_AS 9
int getrlimit(int, struct rlimit *);
int setrlimit(int, const struct rlimit *);
#ifdef __cplusplus
}
#endif
#endif
