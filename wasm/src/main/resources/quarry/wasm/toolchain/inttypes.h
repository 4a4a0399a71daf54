// Stands before the C library's, and fits its formats to the fast integers of bits/stdint.h.
#pragma clang system_header
#include_next <inttypes.h>
#define PRIdFAST16 PRId64
#define PRIdFAST32 PRId64
#define PRIiFAST16 PRIi64
#define PRIiFAST32 PRIi64
#define PRIoFAST16 PRIo64
#define PRIoFAST32 PRIo64
#define PRIuFAST16 PRIu64
#define PRIuFAST32 PRIu64
#define PRIxFAST16 PRIx64
#define PRIxFAST32 PRIx64
#define PRIXFAST16 PRIX64
#define PRIXFAST32 PRIX64
#define SCNdFAST16 SCNd64
#define SCNdFAST32 SCNd64
#define SCNiFAST16 SCNi64
#define SCNiFAST32 SCNi64
#define SCNoFAST16 SCNo64
#define SCNoFAST32 SCNo64
#define SCNuFAST16 SCNu64
#define SCNuFAST32 SCNu64
#define SCNxFAST16 SCNx64
#define SCNxFAST32 SCNx64
