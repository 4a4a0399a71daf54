package quarry.runtime.sandbox;

import java.util.regex.Pattern;

/**
 * Commons Math's caches that are too roundabout for {@link Memo}, and that tasks may leave changed:
 * its rules of quadrature, polynomials, Stirling numbers and tables for derivatives. Each entry is
 * worked out exactly from its key, and callers get numbers or copies. {@code DfpField}'s constants
 * are left out, since they depend on the highest precision that was asked for so far.
 */
final class KnownCaches {
  private static final String LIBRARY = "org.apache.commons.math3.";
  private static final String DERIVATIVES = LIBRARY + "analysis.differentiation.DSCompiler";
  private static final Pattern FIELDS =
      Pattern.compile(
          Pattern.quote(LIBRARY)
              + "(analysis\\.integration\\.IterativeLegendreGaussIntegrator\\.FACTORY"
              + "|analysis\\.polynomials\\.PolynomialsUtils\\.\\w+_COEFFICIENTS"
              + "|util\\.CombinatoricsUtils\\.STIRLING_S2)");

  private KnownCaches() {}

  static boolean includes(JobClass.Field field, CodeWalk tasks) {
    return FIELDS.matcher(field.id()).matches()
        || (field.id().equals(DERIVATIVES + ".compilers") && !getsItsArrays(field.owner(), tasks));
  }

  private static boolean getsItsArrays(JobClass compiler, CodeWalk tasks) {
    return compiler.methods.values().stream()
        .filter(method -> method.type.returnType().isArray())
        .flatMap(method -> tasks.callersOf(method).stream())
        .anyMatch(call -> !call.method().owner.displayName().startsWith(LIBRARY));
  }
}
