package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the loops and streams that gather what their turns give in a way that ignores the order:
 * they sum, count, or find a least or greatest number. What the turns themselves do is not read
 * here. {@link Turns} watches that as they run.
 */
final class Folds {
  /**
   * @param variables the local variables from before the loop that its body takes objects from
   * @param checked see {@link Accumulator#checked}
   */
  record Loop(List<Integer> variables, BitSet checked) {}

  /** By its interface, name and number of arguments. */
  private static final Pattern STAGE =
      Pattern.compile("java/util/stream/\\w*Stream\\.((filter|map\\w*)1|(boxed|as\\w+Stream)0)");

  private static final Pattern END =
      Pattern.compile(
          "java/util/stream/(\\w*Stream\\.(count0|(min|max)0|(any|all|none)Match1)|(Int|Long)Stream\\.sum0)");

  private Folds() {}

  /** Whether the call may be one by which such a stream gets a function. */
  static boolean takesAFunction(InvokeInstruction call) {
    return call.typeSymbol().parameterCount() == 1
        && (STAGE.matcher(nameOf(call)).matches() || END.matcher(nameOf(call)).matches());
  }

  /** For the call that makes a stream. */
  static boolean isStream(DataFlow values, int stream) {
    List<DataFlow.Operand> users = values.usersOf(stream);
    if (users.size() != 1 || users.getFirst().index() != 0 || users.getFirst().at() <= stream) {
      return false;
    }
    int next = users.getFirst().at();
    String name = nameOf(values.instruction(next));
    return END.matcher(name).matches() || (STAGE.matcher(name).matches() && isStream(values, next));
  }

  /** For the call of {@code iterator} in {@code for (x : table)}. Null if that is no such loop. */
  static @Nullable Loop loopAt(Site iterator) {
    Flow flow = iterator.method().values().flow;
    int store = flow.following(iterator.at());
    int head = flow.following(store);
    int test = flow.following(flow.following(head));
    if (!isForEach(iterator, head, test)) {
      return null;
    }
    BitSet body = flow.reachable(flow.following(test), head);
    boolean breaksOut = body.nextSetBit(0) < test || body.get(flow.successors(test).getFirst());
    boolean catches =
        flow.heads().stream()
            .anyMatch(at -> flow.isHandler(at) && flow.reachable(at, iterator.at()).get(head));
    if (breaksOut || catches) {
      return null;
    }
    DataFlow stack = DataFlow.ofStack(iterator.method());
    List<Accumulator> carried =
        CarriedLocals.writesIn(flow, body, test)
            .map(at -> Accumulator.slotOf(stack.instruction(at)))
            .distinct()
            .mapToObj(slot -> new Accumulator(stack, body, slot))
            .toList();
    List<Integer> variables =
        body.stream()
            .mapToObj(stack::instruction)
            .filter(
                it -> it instanceof LoadInstruction load && load.typeKind() == TypeKind.REFERENCE)
            .map(Accumulator::slotOf)
            .distinct()
            .filter(slot -> CarriedLocals.isRead(flow, slot, List.of(store)))
            .toList();
    // A constructor's own object cannot be passed anywhere until it has called the superclass's.
    if (!carried.stream().allMatch(Accumulator::commutes)
        || (iterator.method().name.equals("<init>") && variables.contains(0))) {
      return null;
    }
    var checked = new BitSet();
    carried.forEach(accumulator -> checked.or(accumulator.checked));
    return new Loop(variables, checked);
  }

  /** Whether each turn begins by taking one element, and nothing else uses the iterator. */
  private static boolean isForEach(Site iterator, int head, int test) {
    DataFlow values = iterator.method().values();
    Flow flow = values.flow;
    int hasNext = flow.following(head);
    int next = flow.following(flow.following(test));
    return next < flow.code.size()
        && values.instruction(flow.following(iterator.at())) instanceof StoreInstruction
        && nameOf(values.instruction(hasNext)).equals("java/util/Iterator.hasNext0")
        && values.instruction(test).opcode() == Opcode.IFEQ
        && nameOf(values.instruction(next)).equals("java/util/Iterator.next0")
        && IntStream.rangeClosed(head + 1, next).allMatch(at -> flow.jumpersTo(at).isEmpty())
        && values.usersOf(iterator.at()).size() == 2
        && IntStream.of(hasNext, next)
            .allMatch(at -> values.operandsOf(at).equals(List.of(Set.of(iterator.at()))));
  }

  private static String nameOf(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        ? call.owner().asInternalName() + "." + call.name() + call.typeSymbol().parameterCount()
        : "";
  }
}
