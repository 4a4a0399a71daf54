package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proves which fields two objects agree in whenever their {@code equals} says true, or their {@code
 * compareTo} says 0. It follows each path, and knows only plain comparisons of a field with itself.
 */
final class ComparedFields {
  private static final int MAX_STEPS = 20_000;

  /** The JDK's comparisons that find two values alike only if they are equal. */
  private static final Pattern EXACT = Pattern.compile("equals|deepEquals|compare|compareTo");

  /** Stands for all the fields. */
  private static final String WHOLE = "";

  /** A field of the one object, which is 0, or of the other, which is 1. */
  private record Read(int side, String field) {}

  /** A value that shows whether the two agree in a field. */
  private record Verdict(String field, boolean isZeroIfAlike) {}

  private final JobClass.Method method;
  private final DataFlow values;
  private final Reach reach;
  private final List<Integer> path = new ArrayList<>();
  private final Set<String> proved;
  private int steps;

  private ComparedFields(JobClass.Method method, Set<String> fields, Reach reach) {
    this.method = method;
    this.reach = reach;
    values = method.values();
    proved = new HashSet<>(fields);
  }

  /** Those of the named fields that the method is proved to compare. */
  static Set<String> by(JobClass.Method method, Set<String> fields, Reach reach) {
    if (method.code().isEmpty()) {
      return Set.of();
    }
    var proof = new ComparedFields(method, fields, reach);
    proof.follow(proof.values.flow.first(), Map.of());
    return proof.proved;
  }

  /** {@code alike} has what the path so far has shown. "0x" says that the first's x is null. */
  private void follow(int at, Map<String, Boolean> alike) {
    if (steps++ > MAX_STEPS || path.contains(at)) {
      // Nothing is proved by a loop, or after one.
      proved.removeIf(field -> steps > MAX_STEPS || !alike.getOrDefault(field, false));
      return;
    }
    path.add(at);
    if (values.instruction(at) instanceof ReturnInstruction) {
      returns(operand(at, 0), alike);
    }
    List<Integer> next = values.flow.successors(at);
    for (int i = 0; i < next.size(); i++) {
      follow(next.get(i), next.size() == 2 ? afterBranch(at, i == 0, alike) : alike);
    }
    path.removeLast();
  }

  private Map<String, Boolean> afterBranch(int at, boolean jumps, Map<String, Boolean> alike) {
    String test = values.instruction(at).opcode().name();
    Map<String, Boolean> known = new HashMap<>(alike);
    boolean holds = jumps == test.matches(".*EQ|IFNULL");
    Verdict verdict = test.matches("IF(EQ|NE)") ? verdictOf(operand(at, 0)) : null;
    Read read = test.endsWith("NULL") && holds ? readOf(operand(at, 0)) : null;
    if (test.matches("IF_.CMP(EQ|NE)")) {
      String field = fieldOfBoth(at);
      // Two objects that are not one may yet be equal.
      if (field != null && (holds || test.contains("ICMP"))) {
        known.put(field, holds);
      }
    } else if (verdict != null) {
      known.put(verdict.field(), holds == verdict.isZeroIfAlike());
    } else if (read != null) {
      known.put(read.side() + read.field(), true);
      if (known.containsKey((1 - read.side()) + read.field())) {
        known.put(read.field(), true);
      }
    }
    return known;
  }

  private void returns(int result, Map<String, Boolean> alike) {
    boolean isOrder = method.name.equals("compareTo");
    Verdict verdict = verdictOf(result);
    Set<String> agreed = new HashSet<>(alike.keySet());
    agreed.removeIf(field -> !alike.getOrDefault(field, false));
    if (result >= 0
        && values.instruction(result) instanceof ConstantInstruction constant
        && constant.constantValue().equals(0) != isOrder) {
      return;
    } else if (verdict != null && verdict.isZeroIfAlike() == isOrder) {
      if (!alike.getOrDefault(verdict.field(), true)) {
        return;
      }
      agreed.add(verdict.field());
    }
    if (!agreed.contains(WHOLE)) {
      proved.retainAll(agreed);
    }
  }

  private @Nullable Verdict verdictOf(int origin) {
    String field = origin < 0 || values.operandsOf(origin).size() != 2 ? null : fieldOfBoth(origin);
    if (field == null) {
      return null;
    } else if (values.instruction(origin) instanceof InvokeInstruction call) {
      boolean isExact =
          EXACT.matcher(call.name().stringValue()).matches()
              && !field.equals(WHOLE)
              && (reach.checker.check(call) instanceof Checker.Call jdk
                  ? jdk.owner() != BigDecimal.class || call.name().equalsString("equals")
                  : call.opcode() != Opcode.INVOKESTATIC && call.name().equalsString("equals"));
      return isExact ? new Verdict(field, call.name().stringValue().startsWith("compare")) : null;
    }
    return values.instruction(origin).opcode().name().matches("LCMP|[FD]CMP.|ISUB")
        ? new Verdict(field, true)
        : null;
  }

  private @Nullable String fieldOfBoth(int at) {
    Read one = readOf(operand(at, 0));
    Read other = readOf(operand(at, 1));
    return one != null
            && other != null
            && one.side() != other.side()
            && one.field().equals(other.field())
        ? one.field()
        : null;
  }

  private @Nullable Read readOf(int origin) {
    if (origin < 0) {
      return origin < DataFlow.parameter(1) ? null : new Read(DataFlow.parameter(origin), WHOLE);
    } else if (values.operandsOf(origin).size() != 1) {
      return null;
    }
    Read holder = operand(origin, 0) < origin ? readOf(operand(origin, 0)) : null;
    Instruction instruction = values.instruction(origin);
    if (instruction instanceof InvokeInstruction call) {
      if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method getter)) {
        instruction = getter.getterOf();
      } else if (call.name().stringValue().matches("doubleToLongBits|floatToIntBits")) {
        return holder;
      }
    }
    return instruction instanceof FieldInstruction read
            && read.opcode() == Opcode.GETFIELD
            && holder != null
            && holder.field().equals(WHOLE)
        ? new Read(holder.side(), read.name().stringValue())
        : null;
  }

  /** The operand's origin on this path. */
  private int operand(int at, int index) {
    Set<Integer> origins = values.operandsOf(at).get(index);
    return origins.stream().max(Comparator.comparingInt(path::indexOf)).orElse(Integer.MIN_VALUE);
  }
}
