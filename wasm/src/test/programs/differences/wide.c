#include <locale.h>
#include <stdio.h>
#include <stdlib.h>
int main(int c, char **v) {
  setlocale(LC_ALL, c > 1 ? "C.UTF-8" : "");
  printf("%ld %ld %d\n", (long)mbstowcs(NULL, "é", 0), (long)mbstowcs(NULL, "e", 0), mblen("é", 2));
}
