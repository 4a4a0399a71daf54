package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Lets {@link KeyOrders} see each set or map whose order a call may show, or hand on. */
final class OrderSites {
  /** A table's methods that show no order, or only give a view. {@link Texts} sees to texts. */
  private static final Pattern BLIND =
      Pattern.compile(
          "size|isEmpty|contains.*|(get|remove)(?!First|Last|If).*|equals|hashCode|toString|keySet"
              + "|values|\\w*[eE]ntrySet|add(All|To)?|put(All|IfAbsent)?|retainAll|clear|compute.*"
              + "|merge.*|replace");

  /** The methods that do not go through an argument in its order, or that wrap it. */
  private static final Pattern BLIND_TO_ARGUMENTS =
      Pattern.compile(
          ".*\\.(containsAll|removeAll|retainAll)|java/util/Collections\\."
              + "(unmodifiable.*|synchronized.*|checked.*|new.*FromMap|addAll|disjoint|frequency)");

  /** These fill their receiver from their argument. */
  private static final Pattern FILLING =
      Pattern.compile("(<init>|addAll|putAll)\\(Ljava/util/(Collection|Map);\\)[VZ]");

  /** These give a copy of their one operand. */
  private static final Pattern COPYING =
      Pattern.compile("java/util/(Set|Map)\\.copyOf|java/util/\\w*(Set|Map)\\.clone");

  private OrderSites() {}

  /** Writes the call, which {@code itself} does, with what goes before and after it. */
  static void write(
      Site site,
      Reach reach,
      IntPredicate isKeys,
      CodeBuilder code,
      int freeSlot,
      Runnable itself) {
    if (!(site.instruction() instanceof InvokeInstruction call)) {
      itself.run();
      return;
    }
    Checker.Use use = reach.checker.check(call);
    boolean isAuthors = reach.classes.isAuthors(site.method().owner.name);
    if (use instanceof Checker.Call
        && FILLING.matcher(call.name().stringValue() + call.type()).matches()
        && call.opcode() != Opcode.INVOKESTATIC) {
      code.dup2();
      itself.run();
      if (call.type().stringValue().endsWith("Z")) {
        code.dup_x2().pop();
      }
      Support.call(code, KeyOrders.class, "copied");
    } else if (use instanceof Checker.Call && COPYING.matcher(nameOf(call)).matches()) {
      code.dup();
      itself.run();
      Support.call(code.dup_x1().swap(), KeyOrders.class, "copied");
    } else {
      List<Integer> shown = operandsShown(call, use, isAuthors, reach);
      if (!shown.isEmpty() && !Folds.hideTheOrder(site, reach, isKeys)) {
        var operands = new Spill(code, call, freeSlot);
        shown.forEach(i ->
            Support.call(
                operands.load(i),
                KeyOrders.class,
                isAuthors ? "goingThrough" : "libraryGoingThrough"));
        operands.reload();
      }
      itself.run();
    }
  }

  private static List<Integer> operandsShown(
      InvokeInstruction call, Checker.Use use, boolean isAuthors, Reach reach) {
    List<ClassDesc> types = Spill.typesOf(call);
    int first = call.opcode() == Opcode.INVOKESTATIC ? 0 : 1;
    boolean isOnATable =
        switch (use) {
          case Checker.Call jdk -> mayBeATable(Platform.describe(jdk.owner()));
          case Checker.OwnCall(JobClass.Method callee) ->
              isAuthors
                  && !reach.classes.isAuthors(callee.owner.name)
                  && reach.classes.ancestry(callee.owner).platform().stream()
                      .anyMatch(
                          it -> Set.class.isAssignableFrom(it) || Map.class.isAssignableFrom(it));
          default -> false;
        };
    boolean showsReceiver =
        isOnATable
            && call.opcode() != Opcode.INVOKESPECIAL
            && !BLIND.matcher(call.name().stringValue()).matches();
    boolean showsArguments =
        use instanceof Checker.Call && !BLIND_TO_ARGUMENTS.matcher(nameOf(call)).matches();
    return IntStream.range(0, types.size())
        .filter(i -> i < first ? showsReceiver : showsArguments && mayBeATable(types.get(i)))
        .boxed()
        .toList();
  }

  private static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name();
  }

  /** The JDK looks into what it takes as an {@code Object} only for its text, or to compare it. */
  private static boolean mayBeATable(ClassDesc type) {
    return !type.equals(CD_Object)
        && (Comparands.isSubtype(LinkedHashSet.class, type)
            || Comparands.isSubtype(LinkedHashMap.class, type));
  }
}
