#include <locale.h>
#include <stdio.h>
#include <stdlib.h>
int main(int c, char **v) {
  setlocale(LC_ALL, c > 1 ? "C.UTF-8" : "");
  printf("%ld\n", (long)mbstowcs(NULL, "é", 0));
}
