// Stands before the C library's header, and declares what program.c adds.
#pragma clang system_header
#include_next <stdio.h>
#ifndef QUARRY_STDIO_H_
#define QUARRY_STDIO_H_
#ifdef __cplusplus
extern "C" {
#endif
FILE *popen(const char *, const char *);
int pclose(FILE *);
#ifdef __cplusplus
}
#endif
#endif
