package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * Reads a map of maps as one table with a key of several parts, where each row comes from {@code
 * computeIfAbsent(part, _ -> new HashMap<>())} and is used only to look up and to store.
 */
final class MemoRows {
  private static final int MAX_BRIDGES = 3;

  private MemoRows() {}

  /**
   * Puts the uses of the rows in place of the calls that fetch them. Gives whether there were any.
   */
  static boolean flatten(List<Use> uses, Reach reach) {
    boolean found = false;
    for (int i = 0; i < uses.size(); i++) {
      Site row = uses.get(i).site();
      if (uses.get(i).direct() && uses.get(i).kind() == Kind.FILL && fetchesRow(row, reach)) {
        Set<Site> users =
            row.method().values().usersOf(row.at()).stream()
                .map(user -> new Site(row.method(), user.at()))
                .collect(Collectors.toSet());
        uses.remove(i--);
        uses.replaceAll(use ->
            users.contains(use.site())
                ? new Use(use.site(), use.operand(), use.kind(), true)
                : use);
        found = true;
      }
    }
    return found;
  }

  static boolean fetchesRow(Site site, Reach reach) {
    JobClass.Method method = site.method();
    DataFlow values = method.values();
    List<Set<Integer>> operands = values.operandsOf(site.at());
    return site.instruction() instanceof InvokeInstruction call
        && call.name().equalsString("computeIfAbsent")
        && operands.size() == 3
        && operands.get(1).stream()
            .noneMatch(part -> MemoKey.mayChange(method, part, reach.classes))
        && operands.get(2).stream()
            .allMatch(
                function -> function >= 0 && makesEmptyMap(values.instruction(function), reach, 0))
        && values.usersOf(site.at()).stream()
            .allMatch(user ->
                user.index() == 0
                    && values.operandsOf(user.at()).getFirst().size() == 1
                    && values.instruction(user.at()) instanceof InvokeInstruction use
                    && use.name()
                        .stringValue()
                        .matches("get|getOrDefault|containsKey|put|computeIfAbsent"));
  }

  /** Whether it calls or makes a function that does nothing but that. */
  private static boolean makesEmptyMap(Instruction call, Reach reach, int nesting) {
    if (nesting == MAX_BRIDGES
        || !(reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee))) {
      return false;
    }
    JobClass.Method body =
        callee.name.equals(Lambdas.FACTORY)
            ? callee.owner.methods.get("apply(Ljava/lang/Object;)Ljava/lang/Object;")
            : callee;
    List<Instruction> acts =
        body == null
            ? List.of()
            : body.code().stream()
                .filter(it ->
                    it instanceof InvokeInstruction
                        || it instanceof FieldInstruction
                        || it instanceof BranchInstruction)
                .map(Instruction.class::cast)
                .toList();
    return acts.size() == 1
        && (Formulas.describe(acts.getFirst()).equals("java/util/HashMap <init>()V")
            || makesEmptyMap(acts.getFirst(), reach, nesting + 1));
  }
}
