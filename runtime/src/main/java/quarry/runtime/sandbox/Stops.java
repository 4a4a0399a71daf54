package quarry.runtime.sandbox;

import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Tells whether a loop that stops early gives one result, whichever of its turns does so. */
final class Stops {
  private Stops() {}

  /** The body's returns, and its jumps to anywhere outside it but the loop's head. */
  static List<Integer> in(BitSet body, int head, Flow flow) {
    return body.stream()
        .filter(at ->
            flow.code.get(at) instanceof ReturnInstruction
                || flow.successors(at).stream().anyMatch(next -> next != head && !body.get(next)))
        .boxed()
        .toList();
  }

  /** As in {@code return true;}. */
  static boolean returnOneConstant(List<Integer> stops, DataFlow values) {
    List<Integer> results =
        stops.stream().flatMap(at -> values.operandsOf(at).stream()).flatMap(Set::stream).toList();
    return stops.stream().allMatch(at -> values.instruction(at) instanceof ReturnInstruction)
        && results.stream()
            .allMatch(it -> it >= 0 && values.instruction(it) instanceof ConstantInstruction)
        && results.stream().map(it -> Formulas.describe(values.instruction(it))).distinct().count()
            <= 1;
  }

  /** As in {@code found = true; break;}, if that is the only stop and the only lasting write. */
  static boolean setAFlag(List<Integer> stops, int[] writes, int exit, Flow flow) {
    if (stops.size() != 1 || writes.length != 1) {
      return false;
    }
    int jump = stops.getFirst();
    int store = writes[0];
    return flow.isGoto(jump)
        && flow.successors(jump).getFirst() == exit
        && flow.following(store) == jump
        && flow.code.get(store) instanceof StoreInstruction
        && flow.code.get(flow.preceding(store)) instanceof ConstantInstruction
        && flow.jumpersTo(store).isEmpty()
        && flow.jumpersTo(jump).isEmpty();
  }
}
