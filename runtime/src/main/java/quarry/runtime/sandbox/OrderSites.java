package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lets {@link KeyOrders} see each set or map whose order a call to the JDK may show. */
final class OrderSites {
  /** A table's methods that show no order, or only give a view. {@link Texts} sees to texts. */
  private static final Pattern BLIND =
      Pattern.compile(
          "size|isEmpty|contains.*|get|getOrDefault|equals|hashCode|getClass|toString|keySet|values"
              + "|entrySet|add|addAll|put|putAll|putIfAbsent|remove|removeAll|retainAll|clear"
              + "|compute.*|merge|replace");

  /** Those that can be given a copy. */
  private static final Pattern READING =
      Pattern.compile("iterator|spliterator|stream|parallelStream|forEach|toArray|clone");

  /** The methods that do not go through an argument in its order, or that wrap it. */
  private static final Pattern BLIND_TO_ARGUMENTS =
      Pattern.compile(
          ".*\\.(containsAll|removeAll|retainAll)|java/util/Collections\\."
              + "(unmodifiable.*|synchronized.*|checked.*|new.*FromMap|addAll|disjoint|frequency)");

  private OrderSites() {}

  /** Writes what precedes the call. */
  static void writeBefore(
      InvokeInstruction call, Checker.Call jdk, CodeBuilder code, int freeSlot) {
    List<ClassDesc> types = Spill.typesOf(call);
    String name = call.name().stringValue();
    int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    List<Integer> arguments =
        BLIND_TO_ARGUMENTS.matcher(call.owner().asInternalName() + "." + name).matches()
            ? List.of()
            : IntStream.range(first, types.size())
                .filter(i -> mayBeATable(types.get(i)))
                .boxed()
                .toList();
    boolean showsReceiver =
        first == 1
            && call.opcode() != Opcode.INVOKESPECIAL
            && mayBeATable(Platform.describe(jdk.owner()))
            && !BLIND.matcher(name).matches();
    if (arguments.isEmpty() && !showsReceiver) {
      return;
    }
    ClassDesc owner = call.owner().asSymbol();
    var operands = new Spill(code, call, freeSlot);
    for (int i = 0; i < types.size(); i++) {
      operands.load(i);
      if (arguments.contains(i)) {
        Support.call(code, KeyOrders.class, "inOrder").checkcast(types.get(i));
      } else if (i == 0 && showsReceiver && mayBeATable(owner) && READING.matcher(name).matches()) {
        Support.call(code, KeyOrders.class, name.equals("iterator") ? "toIterate" : "inOrder")
            .checkcast(owner);
      } else if (i == 0 && showsReceiver) {
        Support.call(code.dup(), KeyOrders.class, "mustBeInOrder");
      }
    }
  }

  /** The JDK looks into what it takes as an {@code Object} only for its text, or to compare it. */
  private static boolean mayBeATable(ClassDesc type) {
    return !type.equals(CD_Object)
        && (Comparands.isSubtype(LinkedHashSet.class, type)
            || Comparands.isSubtype(LinkedHashMap.class, type));
  }
}
