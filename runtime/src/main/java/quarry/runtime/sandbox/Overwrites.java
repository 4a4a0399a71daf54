package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reports the calls that replace a collection's elements in place. The JDK counts no such change,
 * so nothing else shows one that has been undone. See {@link Meter#watchWrites}.
 */
public final class Overwrites {
  /** Each writes to its first operand. */
  private static final Pattern CALLS =
      Pattern.compile(
          "java/util/(\\w*(List|ListIterator|Vector|Stack|Map|Entry|Map\\$\\w+)"
              + "\\.(set|setValue|put|putAll|replace|replaceAll|merge|compute|computeIfPresent|sort)"
              + "|Collections\\.(swap|reverse|rotate|shuffle|fill|copy|sort))");

  private Overwrites() {}

  /** Writes what precedes the call. */
  static void writeBefore(InvokeInstruction call, CodeBuilder code, int freeSlot) {
    if (CALLS.matcher(call.owner().asInternalName() + "." + call.name().stringValue()).matches()) {
      var operands = new Spill(code, call, freeSlot);
      Support.call(operands.load(0), Overwrites.class, "writing");
      operands.reload();
    }
  }

  /** For rewritten code: the task is about to write to the object. */
  public static void writing(@Nullable Object target) {
    var watcher = Meter.current().writeWatcher;
    if (watcher != null && target != null) {
      watcher.accept(target);
    }
  }
}
