package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reports each call that may change one of the JDK's collections, builders or the like, since
 * nothing else shows a change that has been undone. See {@link Meter#watchWrites}.
 */
public final class Overwrites {
  private static final List<Class<?>> CHANGEABLE =
      List.of(
          Collection.class,
          Map.class,
          Map.Entry.class,
          Iterator.class,
          BitSet.class,
          Appendable.class,
          ByteBuffer.class,
          Random.class);

  /** Those of {@link Collections} that write to their first argument. */
  private static final Pattern HELPERS =
      Pattern.compile("swap|reverse|rotate|shuffle|fill|copy|sort|addAll|replaceAll");

  private Overwrites() {}

  /** Writes what precedes the call. */
  static void writeBefore(Site site, Checker.Call jdk, CodeBuilder code, int freeSlot) {
    boolean isConcatenating =
        site.method().name.startsWith(Desugar.HELPER)
            && site.method().type.returnType().equals(ConstantDescs.CD_String)
            && site.method().values().operandsOf(site.at()).stream()
                .limit(1)
                .flatMap(Set::stream)
                .allMatch(origin -> origin >= 0);
    if (!isConcatenating && mayWrite((InvokeInstruction) site.instruction(), jdk.owner())) {
      writeReport(site, code, freeSlot);
    }
  }

  /** Reports the instruction's first operand. */
  static void writeReport(Site site, CodeBuilder code, int freeSlot) {
    var operands = new Spill(code, site.instruction(), freeSlot);
    Support.call(operands.load(0), Overwrites.class, "writing");
    operands.reload();
  }

  static boolean mayWrite(InvokeInstruction call, Class<?> owner) {
    String name = call.name().stringValue();
    if (call.opcode() == Opcode.INVOKESTATIC) {
      return owner == Collections.class && HELPERS.matcher(name).matches();
    }
    return (CHANGEABLE.stream().anyMatch(type -> type.isAssignableFrom(owner))
            || owner.getPackageName().endsWith(".atomic"))
        && !Writes.onlyReads(name)
        && !name.matches("<init>|next|previous|forEach(Remaining)?|toArray");
  }

  /** For rewritten code: the task is about to write to the object. */
  public static void writing(@Nullable Object target) {
    var watcher = Meter.current().writeWatcher;
    if (watcher != null && target != null) {
      watcher.accept(target);
    }
  }
}
