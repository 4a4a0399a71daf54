#include <math.h>
#include <stdio.h>
int main(int c, char **v) { printf("%d\n", isinf(c > 1 ? -log(c - 2.0) : log(c - 1.0))); }
