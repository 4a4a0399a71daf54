// See fenv.h.
#include <fenv.h>

static int raised;

int feclearexcept(int flags) { return raised &= ~flags, 0; }
int feraiseexcept(int flags) { return raised |= flags, 0; }
int fetestexcept(int flags) { return raised & flags; }
int fegetround(void) { return FE_TONEAREST; }
