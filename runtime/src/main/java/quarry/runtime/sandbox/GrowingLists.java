package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps a static list that grows on demand from showing how far earlier tasks have taken it. */
public final class GrowingLists {
  private GrowingLists() {}

  /** Whether every way on from the store leads back to that test, so that no exit shows a miss. */
  static boolean loopsBack(Site store, int test) {
    DataFlow values = store.method().values();
    return values.flow.reachable(values.flow.following(store.at()), test).stream()
        .mapToObj(values::instruction)
        .noneMatch(it -> it instanceof ReturnInstruction || it.opcode() == Opcode.ATHROW);
  }

  /** Whether that test leads to the store while the list is shorter than something else. */
  static boolean asksIfShort(Site store, int test, Predicate<Set<Integer>> isSize) {
    DataFlow values = store.method().values();
    String opcode = values.instruction(test).opcode().name();
    List<Set<Integer>> sides = values.operandsOf(test);
    int compared = sides.size() == 1 ? Collections.min(sides.getFirst()) : -1;
    if (compared >= 0 && values.instruction(compared).opcode().name().matches(".CMP.?|.SUB")) {
      sides = values.operandsOf(compared);
    }
    boolean jumpsToStore =
        values.flow.reachable(values.flow.successors(test).getFirst(), test).get(store.at());
    int shorter = opcode.matches(".*L[TE]") == jumpsToStore ? 0 : 1;
    return opcode.matches("IF(_ICMP)?[LG][TE]")
        && sides.size() == 2
        && isSize.test(sides.get(shorter))
        && !isSize.test(sides.get(1 - shorter));
  }

  /** Whether the two sides of a branch on the size differ in nothing but that loop. */
  static boolean onlySkips(DataFlow values, int branch, BitSet loop) {
    List<BitSet> sides =
        values.flow.successors(branch).stream()
            .map(it -> values.flow.reachable(it, branch))
            .toList();
    BitSet apart = (BitSet) sides.getFirst().clone();
    apart.xor(sides.getLast());
    var formulas = new Formulas(values, Set.of());
    return sides.stream().map(side -> results(values, side, formulas)).distinct().count() == 1
        && apart.stream()
            .filter(at -> !loop.get(at))
            .allMatch(at ->
                hasNoEffect(values.instruction(at))
                    && values.usersOf(at).stream().allMatch(user -> apart.get(user.at())));
  }

  private static Set<Integer> results(DataFlow values, BitSet side, Formulas formulas) {
    return side.stream()
        .filter(at -> values.instruction(at) instanceof ReturnInstruction)
        .boxed()
        .flatMap(at -> values.operandsOf(at).stream())
        .map(formulas::of)
        .collect(Collectors.toSet());
  }

  private static boolean hasNoEffect(Instruction instruction) {
    return instruction instanceof InvokeInstruction call
        ? call.name().equalsString(Lambdas.FACTORY)
            || (call.owner().asInternalName().startsWith("java/")
                && (Writes.onlyReads(call.name().stringValue())
                    || call.name().equalsString("ensureCapacity")))
        : !(instruction instanceof ArrayStoreInstruction
            || instruction.opcode().name().matches("PUT.*|ATHROW"));
  }

  /** For rewritten code: precedes a {@code get}, which a longer list would answer. */
  public static void reading(@Nullable Object list, int index) {
    if (list instanceof List<?> known && index >= known.size() && !Statics.isInitialising()) {
      Statics.own(Meter.current())
          .blame(
              Guards.here()
                  + " reads a static list beyond where this task has filled it"
                  + OwnStatics.ADVICE);
    }
  }
}
