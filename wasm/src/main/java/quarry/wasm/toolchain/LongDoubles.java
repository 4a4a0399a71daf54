package quarry.wasm.toolchain;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Refusal;

/** Refuses C and C++ that would silently keep fewer digits than a native build does. */
final class LongDoubles {
  /** The C library computes these in {@code double}. */
  private static final Pattern STUB =
      Pattern.compile(
          "call [^@\n]* @(?:llvm\\.)?(c(?:sqrt|exp|pow|log|a?(?:sin|cos|tan)h?)|pow|exp|expm1|log(?:2|10|1p)?|[tl]gamma|erfc?|a?(?:sin|cos)h|tanh)(?:l|\\.f128)\\(");

  private LongDoubles() {}

  static void refuseCalledIn(String llvm) throws Refusal {
    Matcher call = STUB.matcher(llvm);
    if (call.find()) {
      throw new Refusal(
          "in a job, %1$sl has only the digits and the range of a double: give %1$s doubles"
              .formatted(call.group(1)));
    }
  }
}
