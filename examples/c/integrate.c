// Integrates x sin(x²) from 0 to a limit by adaptive Simpson's rule. The function swings ever
// faster, so the tree is lopsided. The exact answer is (1 - cos(limit²)) / 2.
//   quarry run examples/c/integrate.c -- 200 1e-6
#include <float.h>
#include <math.h>
#include <quarry.h>

typedef struct {
  double from, to, tolerance;
} Interval;

enum { RADIANS_IN_ONE_TASK = 500, RADIANS_IN_ONE_RULE = 20, MAX_HALVINGS = 16 };

static double f(double x) { return x * sin(x * x); }

static double refine(double a, double b, double fa, double fm, double fb, double tolerance,
                     int halvings) {
  double m = (a + b) / 2, fl = f((a + m) / 2), fr = f((m + b) / 2);
  double coarse = (b - a) / 6 * (fa + 4 * fm + fb);
  double fine = (b - a) / 12 * (fa + 4 * fl + 2 * fm + 4 * fr + fb);
  // No finer mesh helps once the difference is down to the rounding of x².
  double goal = fmax(15 * tolerance, (b - a) * b * b * b * DBL_EPSILON);
  // Early on, the samples may all fall at one phase and agree by chance.
  if (halvings == MAX_HALVINGS || (halvings >= 3 && fabs(fine - coarse) <= goal))
    return fine + (fine - coarse) / 15;
  return refine(a, m, fa, fl, fm, tolerance / 2, halvings + 1) +
         refine(m, b, fm, fr, fb, tolerance / 2, halvings + 1);
}

static double area(double a, double b, double tolerance) {
  double m = (a + b) / 2;
  if (b * b - a * a < RADIANS_IN_ONE_RULE) return refine(a, b, f(a), f(m), f(b), tolerance, 0);
  return area(a, m, tolerance / 2) + area(m, b, tolerance / 2);
}

static quarry_step add(quarry_value halves) {
  double sum = quarry_as_real(quarry_at(halves, 0)) + quarry_as_real(quarry_at(halves, 1));
  return quarry_done(quarry_real(sum));
}

static quarry_step integrate(const Interval *it) {
  if (it->to * it->to - it->from * it->from < RADIANS_IN_ONE_TASK)
    return quarry_done(quarry_real(area(it->from, it->to, it->tolerance)));
  double middle = (it->from + it->to) / 2;
  quarry_spawn(integrate, &(Interval){it->from, middle, it->tolerance / 2});
  quarry_spawn(integrate, &(Interval){middle, it->to, it->tolerance / 2});
  return quarry_then(quarry_all(), add);
}

quarry_step quarry_main(int argc, char **argv) {
  Interval whole = {0, argc > 1 ? atof(argv[1]) : 200, argc > 2 ? atof(argv[2]) : 1e-6};
  if (!(whole.to > 0 && whole.to <= 1e6 && whole.tolerance > 0))
    quarry_fail("the limit must be in (0, 1e6], and the tolerance above 0");
  return quarry_forward(integrate, &whole);
}
