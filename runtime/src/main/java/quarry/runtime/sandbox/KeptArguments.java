package quarry.runtime.sandbox;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Finds the arguments that a constructor always leaves as they are, each in a field of its own. */
final class KeptArguments {
  private static final Set<Integer> SELF = Set.of(DataFlow.parameter(0));

  private KeptArguments() {}

  /** The fields, by the index of their arguments. */
  static Map<Integer, JobClass.Field> of(JobClass.Method constructor, Reach reach) {
    DataFlow values = constructor.values();
    Map<Integer, JobClass.Field> kept = new TreeMap<>();
    for (int i = 1; i < constructor.operandCount(); i++) {
      int argument = DataFlow.parameter(constructor.slotOfOperand(i));
      for (DataFlow.Operand user : values.usersOf(argument)) {
        if (reach.checker.check(values.instruction(user.at()))
                instanceof Checker.OwnField(JobClass.Field field)
            && values.operandsOf(user.at()).equals(List.of(SELF, Set.of(argument)))
            && alwaysRuns(values, user.at())
            && isTheOnlyStore(new Site(constructor, user.at()), field, reach)) {
          kept.put(i - 1, field);
        }
      }
    }
    return kept;
  }

  private static boolean alwaysRuns(DataFlow values, int at) {
    return !values.flow.hasHandlers()
        && values.flow.reachable(values.flow.first(), at).stream()
            .noneMatch(before -> values.instruction(before) instanceof ReturnInstruction);
  }

  /** Unless the field is final, what is given the object afterwards may store to it too. */
  private static boolean isTheOnlyStore(Site store, JobClass.Field field, Reach reach) {
    DataFlow values = store.method().values();
    IntStream later = values.flow.reachable(values.flow.following(store.at()), -1).stream();
    return later.noneMatch(at ->
        reach.checker.check(values.instruction(at))
                instanceof Checker.OwnField(JobClass.Field other)
            ? other.equals(field) && values.instruction(at).opcode() == Opcode.PUTFIELD
            : !field.is(AccessFlag.FINAL)
                && reach.isWrittenAfterConstruction(field.id())
                && reach.checker.check(values.instruction(at)) instanceof Checker.OwnCall);
  }
}
