package quarry.runtime.sandbox;

import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Finds what a loop leaves in local variables for its next turn, or for the code after it. */
final class CarriedLocals {
  private CarriedLocals() {}

  /** The instructions that write such a variable, in the body or in the loop's condition. */
  static IntStream writesIn(Flow flow, BitSet body, int test) {
    int head = body.stream().flatMap(at -> successors(flow, at)).reduce(test, Math::min);
    BitSet turn = (BitSet) body.clone();
    turn.set(head, test + 1);
    List<Integer> ends =
        turn.stream()
            .flatMap(at -> successors(flow, at))
            .filter(next -> next == head || !turn.get(next))
            .boxed()
            .toList();
    return turn.stream()
        .filter(at ->
            switch (flow.code.get(at)) {
              case StoreInstruction store -> isRead(flow, store.slot(), ends);
              case IncrementInstruction increment -> isRead(flow, increment.slot(), ends);
              default -> false;
            });
  }

  private static IntStream successors(Flow flow, int at) {
    return flow.successors(at).stream().mapToInt(next -> next);
  }

  /** Whether some way from those instructions reads the variable before it writes it. */
  static boolean isRead(Flow flow, int slot, List<Integer> starts) {
    List<ExceptionCatch> handlers =
        flow.code.stream()
            .filter(ExceptionCatch.class::isInstance)
            .map(ExceptionCatch.class::cast)
            .toList();
    var seen = new BitSet();
    var open = new ArrayDeque<>(starts);
    while (!open.isEmpty()) {
      int at = open.pop();
      if (at >= flow.code.size() || seen.get(at)) {
        continue;
      }
      seen.set(at);
      switch (flow.code.get(at)) {
        case LoadInstruction load when load.slot() == slot -> {
          return true;
        }
        case IncrementInstruction increment when increment.slot() == slot -> {
          return true;
        }
        case StoreInstruction store when store.slot() == slot -> {}
        default -> open.addAll(flow.successors(at));
      }
      handlers.stream()
          .filter(it -> flow.indexOf(it.tryStart()) <= at && at < flow.indexOf(it.tryEnd()))
          .forEach(it -> open.add(flow.indexOf(it.handler())));
    }
    return false;
  }
}
