package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports what a call may pass to {@code equals}, since an array, a deque or the like then shows
 * which object it is. See {@link Meter#comparisonWatcher}.
 */
public final class Compared {
  private Compared() {}

  /** Writes what precedes the call. */
  static void writeBefore(Site site, Reach reach, CodeBuilder code, int freeSlot) {
    var call = (InvokeInstruction) site.instruction();
    List<Integer> compared = Equalities.operandsCompared(call, reach);
    if (Equalities.comparesUnseen(site, reach)) {
      writeBeforeStream(call, site.place(), code, freeSlot);
    } else if (!compared.isEmpty()) {
      var operands = new Spill(code, call, freeSlot);
      for (int operand : compared) {
        if (call.name().stringValue().matches("add(All)?")) {
          operands.load(0);
        } else {
          code.aconst_null();
        }
        operands.load(operand).ldc(site.place());
        boolean isOne = operands.types.get(operand).equals(ConstantDescs.CD_Object);
        Support.call(
            code,
            Compared.class,
            call.name().equalsString("deepEquals") ? "deeply" : isOne ? "one" : "each");
      }
      operands.reload();
    }
  }

  /** A stream's elements are seen as they pass, and a collector's keys as they are made. */
  private static void writeBeforeStream(
      InvokeInstruction call, String place, CodeBuilder code, int freeSlot) {
    if (call.name().equalsString("distinct")) {
      if (call.opcode() != Opcode.INVOKESPECIAL) {
        Support.call(code.ldc(place), Compared.class, "elements");
      }
    } else if (Equalities.takesKeyFunction(call)) {
      var operands = new Spill(code, call, freeSlot);
      Support.call(operands.load(0).ldc(place), Compared.class, "keys");
      IntStream.range(1, operands.types.size()).forEach(operands::load);
    }
  }

  /** Writes what follows the call. */
  static void writeAfter(Site site, Reach reach, CodeBuilder code) {
    if (site.instruction() instanceof InvokeInstruction call
        && call.opcode() == Opcode.INVOKESTATIC
        && !Equalities.takesKeyFunction(call)
        && Equalities.comparesUnseen(site, reach)
        && reach.checker.check(call) instanceof Checker.Call) {
      Support.call(code.ldc(site.place()), Compared.class, "collected");
    }
  }

  /** For rewritten code: the stream, with a look at each element. */
  public static @Nullable Stream<?> elements(@Nullable Stream<?> stream, String place) {
    if (stream == null
        || Meter.current().comparisonWatcher == null
        || stream instanceof JobObject
        || stream instanceof JobRecord) {
      unseen(place);
      return stream;
    }
    return stream.peek(element -> one(null, element, place));
  }

  /** For rewritten code: the function, with a look at each result. */
  public static @Nullable Function<Object, ?> keys(
      @Nullable Function<Object, ?> key, String place) {
    return key == null || Meter.current().comparisonWatcher == null
        ? key
        : element -> seen(key.apply(element), place);
  }

  /** For rewritten code: the collector, with a look at each element. */
  public static Collector<Object, ?, ?> collected(Collector<Object, ?, ?> collector, String place) {
    return Meter.current().comparisonWatcher == null
        ? collector
        : Collectors.mapping(element -> seen(element, place), collector);
  }

  private static Object seen(Object object, String place) {
    one(null, object, place);
    return object;
  }

  /** The JDK may compare objects that no operand holds. */
  private static void unseen(String place) {
    var watcher = Meter.current().comparisonWatcher;
    if (watcher != null) {
      watcher.accept(null, place);
    }
  }

  /** For rewritten code: {@code into} is what the object is added to, if anything. */
  public static void one(@Nullable Object into, @Nullable Object object, String place) {
    Meter meter = Meter.current();
    var watcher = meter.comparisonWatcher;
    if (watcher != null && !(into instanceof List || into instanceof Queue)) {
      KeyClasses classes = meter.statics.keyClasses;
      classes.forEachPart(
          object,
          false,
          part -> {
            if (classes.equalsOnlyItself(part)) {
              watcher.accept(part, place);
            } else if (part instanceof JobObject
                && (part instanceof Collection || part instanceof Map)) {
              watcher.accept(null, place);
            }
          });
    }
  }

  /** For rewritten code: the same for what {@code deepEquals} finds in arrays. */
  public static void deeply(@Nullable Object into, @Nullable Object object, String place) {
    Meter meter = Meter.current();
    if (meter.comparisonWatcher != null && object instanceof Object[] elements) {
      int depth = meter.enter(1);
      Arrays.stream(elements).forEach(element -> deeply(into, element, place));
      meter.leave(depth);
    } else if (object != null && !object.getClass().isArray()) {
      one(into, object, place);
    }
  }

  /** For rewritten code: the same for each element or key. */
  public static void each(@Nullable Object into, @Nullable Object all, String place) {
    if (Meter.current().comparisonWatcher == null
        || into instanceof List
        || into instanceof Queue) {
      return;
    }
    switch (all) {
      case null -> {}
      case JobObject _ -> unseen(place);
      case Map<?, ?> map -> each(into, map.keySet(), place);
      case Collection<?> elements -> elements.forEach(element -> one(into, element, place));
      case Object[] elements -> each(into, Arrays.asList(elements), place);
      default -> one(into, all, place);
    }
  }
}
