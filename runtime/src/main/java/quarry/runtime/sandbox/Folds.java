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
 * they sum, count, find a least or greatest number, or ask whether there is any. What the turns
 * themselves do is not read here. {@link Turns} watches that as they run.
 */
final class Folds {
  /**
   * @param variables the local variables from before the loop that its body takes objects from
   * @param checked see {@link Accumulator#checked}
   * @param isTidy see {@link TidyTurns}
   * @param mayWrite false if its turns are {@link WriteFree}
   * @param stops the instructions by which it may stop early, all with one result
   */
  record Loop(
      List<Integer> variables,
      BitSet checked,
      boolean isTidy,
      boolean mayWrite,
      List<Integer> stops) {}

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

  /** For the call that makes a stream. Null if that is no such stream. */
  static @Nullable Loop streamAt(Site stream, TidyTurns tidy, Reach reach) {
    DataFlow values = stream.method().values();
    boolean isTidy = true;
    boolean mayWrite = false;
    int at = stream.at();
    do {
      List<DataFlow.Operand> users = values.usersOf(at);
      if (users.size() != 1 || users.getFirst().index() != 0 || users.getFirst().at() <= at) {
        return null;
      }
      at = users.getFirst().at();
      isTidy &= tidy.areLikelyAt(at);
      mayWrite |=
          values.operandsOf(at).stream()
              .skip(1)
              .anyMatch(origins ->
                  origins.isEmpty()
                      || origins.stream()
                          .anyMatch(it ->
                              it < 0 || !WriteFree.isSuchALambda(values.instruction(it), reach)));
    } while (STAGE.matcher(nameOf(values.instruction(at))).matches());
    String end = nameOf(values.instruction(at));
    List<Integer> stops = isTidy && end.endsWith("Match1") ? List.of(at) : List.of();
    return END.matcher(end).matches()
        ? new Loop(List.of(), new BitSet(), isTidy, mayWrite, stops)
        : null;
  }

  /** For the call of {@code iterator} in {@code for (x : table)}. Null if that is no such loop. */
  static @Nullable Loop loopAt(Site iterator, TidyTurns tidy, Reach reach) {
    Flow flow = iterator.method().values().flow;
    int store = flow.following(iterator.at());
    int head = flow.following(store);
    int test = flow.following(flow.following(head));
    if (!isForEach(iterator, head, test)) {
      return null;
    }
    int start = flow.following(test);
    int exit = flow.successors(test).getFirst();
    BitSet body = flow.reachable(start, head);
    body.andNot(flow.reachable(exit, head));
    List<Integer> variables = variablesOf(body, store, flow);
    boolean catches =
        flow.heads().stream()
            .anyMatch(at -> flow.isHandler(at) && flow.reachable(at, iterator.at()).get(head));
    // A constructor's own object cannot be passed anywhere until it has called the superclass's.
    if (catches
        || body.nextSetBit(0) != start
        || (iterator.method().name.equals("<init>") && variables.contains(0))) {
      return null;
    }
    int[] writes = CarriedLocals.writesIn(flow, body, test).toArray();
    List<Integer> stops = Stops.in(body, head, flow);
    boolean isTidy = body.length() <= exit && tidy.areLikelyIn(body, flow.following(start));
    boolean mayWrite =
        body.stream()
            .anyMatch(at -> at != flow.following(start) && !WriteFree.holds(flow.code, at, reach));
    var checked = new BitSet();
    if (Stops.setAFlag(stops, writes, exit, flow)) {
      return new Loop(variables, checked, isTidy, mayWrite, isTidy ? stops : List.of());
    }
    DataFlow stack = DataFlow.ofStack(iterator.method());
    for (int write : writes) {
      var accumulator = new Accumulator(stack, body, Accumulator.slotOf(stack.instruction(write)));
      if (!accumulator.commutes()) {
        return null;
      }
      checked.or(accumulator.checked);
    }
    isTidy &= Stops.returnOneConstant(stops, iterator.method().values());
    return new Loop(variables, checked, isTidy, mayWrite, isTidy ? stops : List.of());
  }

  private static List<Integer> variablesOf(BitSet body, int beforeTheLoop, Flow flow) {
    return body.stream()
        .mapToObj(at -> (Instruction) flow.code.get(at))
        .filter(it -> it instanceof LoadInstruction load && load.typeKind() == TypeKind.REFERENCE)
        .map(Accumulator::slotOf)
        .distinct()
        .filter(slot -> CarriedLocals.isRead(flow, slot, List.of(beforeTheLoop)))
        .toList();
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
