package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/** What the instructions of a memo's method do, apart from giving a value. */
final class Acts {
  private final JobClass.Method method;
  private final DataFlow values;
  private final Reach reach;

  Acts(JobClass.Method method, Reach reach) {
    this.method = method;
    this.reach = reach;
    values = method.values();
  }

  /** Whether it stores to a field, an array or a table. */
  static boolean stores(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        ? call.name().stringValue().matches("put|putIfAbsent|set|add")
        : instruction instanceof ArrayStoreInstruction
            || instruction.opcode().name().startsWith("PUT");
  }

  /** Whether it is there for what it does, and not for what it gives. */
  private boolean isForItsEffect(int at) {
    Instruction instruction = values.instruction(at);
    return instruction instanceof InvokeInstruction call
        ? values.usersOf(at).isEmpty()
            && !call.name().equalsString("<init>")
            && !Conversions.isBox(call.owner().asSymbol())
        : stores(instruction) && !listsOut(at);
  }

  /** Whether it gives a new array one of the elements that are listed in braces. */
  boolean listsOut(int at) {
    return values.instruction(at) instanceof ArrayStoreInstruction
        && values.operandsOf(at).getFirst().stream()
            .allMatch(array ->
                array >= 0
                    && values.instruction(array).opcode().name().endsWith("NEWARRAY")
                    && values.instruction(values.flow.following(array)).opcode() == Opcode.DUP
                    && values.usersOf(array).stream()
                        .filter(user -> user.at() <= at)
                        .allMatch(user ->
                            user.index() == 0
                                && values.instruction(user.at()) instanceof ArrayStoreInstruction));
  }

  /** Whether it is a call that may change what it is given, as {@code queue.poll()} does. */
  boolean mayChangeAnOperand(int at) {
    return values.instruction(at) instanceof InvokeInstruction call
        && !call.name().equalsString("<init>")
        && takesAnObject(at, _ -> true)
        && !(reach.checker.check(call) instanceof Checker.Call
            ? onlyReads(call)
            : WriteFree.holds(method.code(), at, reach));
  }

  static boolean onlyReads(InvokeInstruction call) {
    String name = Formulas.describe(call);
    return name.matches("java/util/(Collections (max|min|empty)|Optional\\w* empty).*")
        || (Writes.onlyReads(call.name().stringValue()) && !name.startsWith("java/util/function/"));
  }

  /** Whether it may change something, and gives nothing that a result is made of. */
  boolean mainlyChanges(int at) {
    return isForItsEffect(at) || (onlyDecides(at) && mayChangeAnOperand(at));
  }

  private boolean onlyDecides(int at) {
    return values.usersOf(at).stream()
        .allMatch(user -> values.instruction(user.at()) instanceof BranchInstruction);
  }

  /**
   * Whether the object may be of any other use than for that call, which the array of a {@code
   * printf} is not.
   */
  boolean outlives(int origin, int call) {
    return !values.instruction(origin).opcode().name().endsWith("NEWARRAY")
        || values.usersOf(origin).stream()
            .anyMatch(user -> user.at() != call && !listsOut(user.at()));
  }

  /** Whether it takes an object that may change, from one of those origins. */
  boolean takesAnObject(int at, IntPredicate origins) {
    return values.operandsOf(at).stream()
        .flatMap(Set::stream)
        .anyMatch(
            origin -> origins.test(origin) && MemoKey.mayChange(method, origin, reach.classes));
  }

  /** Whether it throws, or calls a check of the job's own that may. */
  boolean mayObject(int at) {
    return onlyDecides(at) && leadsToAThrow(values.instruction(at), new HashSet<>());
  }

  private boolean leadsToAThrow(Instruction instruction, Set<JobClass.Method> entered) {
    return instruction.opcode() == Opcode.ATHROW
        || (reach.checker.check(instruction) instanceof Checker.OwnCall(JobClass.Method callee)
            && entered.add(callee)
            && callee.code().stream()
                .anyMatch(it -> it instanceof Instruction inner && leadsToAThrow(inner, entered)));
  }
}
