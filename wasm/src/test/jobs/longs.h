// Makes compute a job, or a native program.
#ifdef __wasm__
#include <quarry.h>
quarry_step quarry_main(int argc, char **argv) { return quarry_done(quarry_int(compute(argv[1], argc - 1))); }
#else
#include <stdio.h>
int main(int argc, char **argv) { printf("%lld", (long long)compute(argv[1], argc - 1)); }
#endif
