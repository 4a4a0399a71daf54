// Stands before the C library's header, and declares what program.c adds.
#pragma clang system_header
#include_next <unistd.h>
#ifndef QUARRY_UNISTD_H_
#define QUARRY_UNISTD_H_
#ifdef __cplusplus
extern "C" {
#endif
unsigned alarm(unsigned);
#ifdef __cplusplus
}
#endif
#endif
