#include <fenv.h>
#include <stdio.h>
int main(int c, char **v) {
  volatile double by = c - 1, ratio;
  feclearexcept(FE_ALL_EXCEPT);
  ratio = 1 / by;
  puts(fetestexcept(FE_ALL_EXCEPT) ? "invalid" : "fine");
}
