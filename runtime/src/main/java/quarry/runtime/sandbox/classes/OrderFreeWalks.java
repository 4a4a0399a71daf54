package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Knows the loops and streams that only add up integers, and so give the same in any order. */
final class OrderFreeWalks {
  private static final Pattern COMBINES = Pattern.compile("[IL](ADD|MUL|AND|OR|XOR)|IINC");
  private static final Pattern CHANGES = Pattern.compile("PUT.*|.ASTORE|ATHROW|NEW");
  private static final Pattern ONLY_READS =
      Pattern.compile(
          "java/lang/(Math|StrictMath|Integer|Long|Double|Character|Boolean)\\..*"
              + "|java/lang/String.(length|charAt|equals)"
              + "|java/util/[\\w$]+\\.(get|getOrDefault|getKey|getValue|contains|containsKey|size|isEmpty)");
  private static final Pattern STAGES = Pattern.compile("map|mapToInt|mapToLong|filter");
  private static final Pattern ENDS =
      Pattern.compile(".*(Int|Long)Stream.(sum|min|max)|.*Stream.(count|\\w+Match)");

  private final Reach reach;
  private final Map<JobClass.Method, Boolean> pure = new HashMap<>();

  OrderFreeWalks(Reach reach) {
    this.reach = reach;
  }

  boolean isFreeStream(JobClass.Method method, int stream) {
    DataFlow values = method.values();
    return values.usersOf(stream).stream()
        .allMatch(use ->
            use.at() > stream
                && use.index() == 0
                && values.instruction(use.at()) instanceof InvokeInstruction call
                && values.operandsOf(use.at()).stream()
                    .skip(1)
                    .flatMap(Set::stream)
                    .allMatch(it -> it >= 0 && isPureLambda(values.instruction(it)))
                && (ENDS.matcher(nameOf(call)).matches()
                    || (STAGES.matcher(call.name()).matches() && isFreeStream(method, use.at()))));
  }

  /** Takes the origin of an iterator. */
  boolean isFreeLoop(JobClass.Method method, int iterator) {
    DataFlow values = method.values();
    List<DataFlow.Operand> uses = values.usersOf(iterator);
    if (uses.size() != 2
        || values.flow.hasHandlers()
        || !calls(values.instruction(uses.get(0).at()), "java/util/Iterator.hasNext")
        || !calls(values.instruction(uses.get(1).at()), "java/util/Iterator.next")) {
      return false;
    }
    // As javac writes it: load, hasNext, branch, load, next.
    int test = uses.get(0).at() + 1;
    if (uses.get(1).at() != test + 2
        || !(method.code().get(test) instanceof BranchInstruction exit)) {
      return false;
    }
    int end = values.flow.indexOf(exit.target());
    return end > test
        && IntStream.range(test + 1, end)
            .allMatch(at ->
                !(method.code().get(at) instanceof Instruction it)
                    || ((at == test + 2 || isPure(it))
                        && staysInTheLoop(values, at, test - 2, end)
                        && onlyAccumulates(values, at, test, end)));
  }

  /** Nor may it choose or copy a value, by which the last element could have the last word. */
  private static boolean staysInTheLoop(DataFlow values, int at, int head, int end) {
    List<Integer> next = values.flow.successors(at);
    Object before = values.flow.code.get(at - 1);
    return !next.isEmpty()
        && next.stream()
            .allMatch(to -> to == head || (to > at && to < end && !values.flow.isGoto(at)))
        && !(values.instruction(at) instanceof StoreInstruction
            && (before instanceof LoadInstruction || before instanceof StackInstruction));
  }

  /**
   * A value that outlasts its turn must be a sum or the like, which nothing else in the loop reads.
   */
  private static boolean onlyAccumulates(DataFlow values, int at, int start, int end) {
    List<Integer> users = values.usersOf(at).stream().map(DataFlow.Operand::at).toList();
    Instruction made = values.instruction(at);
    boolean combines =
        COMBINES.matcher(made.opcode().name()).matches()
            || calls(made, "java/lang/Math.min")
            || calls(made, "java/lang/Math.max");
    // A use that may get a value from before the loop may also get one from an earlier turn.
    boolean isOfOneTurn =
        values.usersOf(at).stream()
            .flatMap(use -> values.operandsOf(use.at()).get(use.index()).stream())
            .allMatch(origin -> origin > start && origin < end);
    return (isOfOneTurn && users.stream().allMatch(user -> user > at && user < end))
        || (combines && users.stream().filter(user -> user < end).toList().equals(List.of(at)));
  }

  private boolean isPureLambda(Instruction made) {
    return reach.checker.check(made) instanceof Checker.OwnCall(JobClass.Method factory)
        && factory.name.equals(Lambdas.FACTORY)
        && factory.owner.methods.values().stream()
            .filter(it -> it.isVirtual() && !Checker.isHashOrText(it.name, it.type))
            .allMatch(this::isPure);
  }

  private boolean isPure(JobClass.Method method) {
    if (pure.putIfAbsent(method, false) == null && reach.classes.isAuthors(method.owner.name)) {
      pure.put(
          method,
          method.code().stream().allMatch(it -> !(it instanceof Instruction each) || isPure(each)));
    }
    return pure.getOrDefault(method, false);
  }

  private boolean isPure(Instruction instruction) {
    if (!(instruction instanceof InvokeInstruction call)) {
      return !CHANGES.matcher(instruction.opcode().name()).matches();
    }
    return reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
        ? (!callee.isVirtual() || callee.owner.is(AccessFlag.FINAL)) && isPure(callee)
        : ONLY_READS.matcher(nameOf(call)).matches();
  }

  private static boolean calls(Instruction instruction, String name) {
    return instruction instanceof InvokeInstruction call && nameOf(call).equals(name);
  }

  private static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name();
  }
}
