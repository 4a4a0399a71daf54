package quarry.wasm.toolchain;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Refusal;

/** Refuses C and C++ that would silently keep fewer digits than a native build does. */
final class NarrowNumbers {
  /** Clang's warnings about code that is right only where a {@code long} has 64 bits. */
  private static final Pattern NEEDS_LONGER_LONGS =
      Pattern.compile(
          "(?m)^.* warning: (format specifies type %1$s but the argument has type %2$s|format specifies type %2$s but the argument has type %1$s|implicit conversion from %2$s to %1$s changes value|implicit conversion of out of range value from .* to %1$s|overflow in expression.* type 'long').*"
              .formatted(".*'(unsigned )?long( \\*)?'\\)?", ".*long long( \\*)?'\\)?"));

  /** Natively this prints small numbers rightly. Here it shifts the arguments that follow. */
  private static final Pattern NARROW_FORMAT =
      Pattern.compile(
          "(?m)^.* warning: format specifies type '(unsigned )?int' but the argument has type .*long long'.*");

  /** The C library computes these in {@code double}. */
  private static final Pattern STUB =
      Pattern.compile(
          "call [^@\n]* @(?:llvm\\.)?(c(?:sqrt|exp|pow|log|a?(?:sin|cos|tan)h?)|pow|exp|expm1|log(?:2|10|1p)?|[tl]gamma|erfc?|a?(?:sin|cos)h|tanh)(?:l|\\.f128)\\(");

  private NarrowNumbers() {}

  static void refuseWarnedOf(String said) throws Refusal {
    Matcher warning = NEEDS_LONGER_LONGS.matcher(said);
    if (warning.find()) {
      throw new Refusal(
          "a long has 32 bits in a job, so use int64_t, and %lld in formats:\n" + warning.group());
    } else if (warning.usePattern(NARROW_FORMAT).find(0)) {
      throw new Refusal("print a 64-bit number with %lld or %llu:\n" + warning.group());
    }
  }

  static void refuseCalledIn(String llvm) throws Refusal {
    Matcher call = STUB.matcher(llvm);
    if (call.find()) {
      throw new Refusal(
          "in a job, %1$sl has only the digits and the range of a double: give %1$s doubles"
              .formatted(call.group(1)));
    }
  }
}
