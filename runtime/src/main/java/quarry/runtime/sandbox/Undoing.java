package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells backtracking from scratch space, where both begin with a store: backtracking reads, and
 * then ends by storing a fixed value. It is only a guess at the discipline that tasks will pass.
 */
final class Undoing {
  /** How many levels of helpers a store may lie in. */
  private static final int HELPERS = 3;

  /** A store, or a call that leads to it. */
  private record Store(Site site, Source value, @Nullable Source index, boolean isFill) {
    Store asCalledBy(Site call) {
      JobClass.Method helper = site.method();
      return new Store(
          call,
          value.passedBy(call, helper),
          index == null ? null : index.passedBy(call, helper),
          isFill);
    }

    /** Whether it goes through the array from element to element. */
    boolean sweeps() {
      return index == null ? isFill : index.counts();
    }
  }

  /** Where a value comes from. The origin is null if it has several, as a loop's counter has. */
  private record Source(JobClass.Method method, @Nullable Integer origin, boolean counts) {
    static Source of(Site site, int operand) {
      List<Set<Integer>> all = site.method().values().operandsOf(site.at());
      Set<Integer> origins = operand >= 0 && operand < all.size() ? all.get(operand) : Set.of();
      boolean counts =
          origins.size() == 2
              && origins.stream()
                  .anyMatch(at ->
                      at >= 0 && site.method().code().get(at) instanceof IncrementInstruction);
      return new Source(
          site.method(), origins.size() == 1 ? origins.iterator().next() : null, counts);
    }

    @Nullable Instruction maker() {
      return origin == null || origin < 0 ? null : method.values().instruction(origin);
    }

    Source passedBy(Site call, JobClass.Method helper) {
      return IntStream.range(0, method == helper ? helper.operandCount() : 0)
          .filter(i -> origin != null && origin == DataFlow.parameter(helper.slotOfOperand(i)))
          .mapToObj(i -> of(call, i))
          .findFirst()
          .orElse(this);
    }
  }

  private final CodeWalk tasks;
  private final List<Site> reads;
  private final List<Store> stores = new ArrayList<>();

  /** The sites are those that use one array, or one field of objects. */
  Undoing(CodeWalk tasks, List<Site> writes, List<Site> reads) {
    this.tasks = tasks;
    this.reads = reads;
    writes.forEach(site -> stores.addAll(withCalls(site)));
  }

  /** What gives the value with which that store, the first of all, seems to be undone. */
  Optional<Instruction> valueThatUndoes(Site first) {
    for (Store change : withCalls(first)) {
      List<Store> later =
          stores.stream()
              .filter(store -> store.site().method() == change.site().method())
              .filter(store -> store.site().at() > change.site().at())
              .toList();
      int end = later.stream().mapToInt(store -> store.site().at()).max().orElse(-1);
      List<Store> last = later.stream().filter(store -> store.site().at() == end).toList();
      if (last.stream().allMatch(undo -> undoes(first, change, undo))
          && later.stream()
              .anyMatch(undo -> mayMeet(change, undo) && undoes(first, change, undo))) {
        return Optional.ofNullable(last.getFirst().value().maker());
      }
    }
    return Optional.empty();
  }

  private List<Store> withCalls(Site site) {
    int operands = site.method().values().operandsOf(site.at()).size();
    Source index = site.instruction() instanceof ArrayStoreInstruction ? Source.of(site, 1) : null;
    List<Store> all =
        new ArrayList<>(
            List.of(
                new Store(
                    site,
                    Source.of(site, operands - 1),
                    index,
                    site.instruction() instanceof InvokeInstruction)));
    Set<Site> calls = new HashSet<>();
    for (int level = 0, from = 0; level < HELPERS; level++) {
      List<Store> inner = List.copyOf(all.subList(from, all.size()));
      from = all.size();
      for (Store store : inner) {
        tasks.callersOf(store.site().method()).stream()
            .filter(calls::add)
            .forEach(call -> all.add(store.asCalledBy(call)));
      }
    }
    return all;
  }

  private boolean undoes(Site first, Store change, Store undo) {
    Instruction value = undo.value().maker();
    if (!(value instanceof ConstantInstruction
        || value instanceof FieldInstruction
        || value instanceof ArrayLoadInstruction)) {
      return false;
    }
    // Scratch space is filled, read, and then marked here and there.
    if (change.sweeps()
        && !undo.sweeps()
        && !(clearsBeside(first, undo) && isInALoop(undo.site()))) {
      return false;
    }
    Site site = undo.site();
    BitSet loop = loopAround(site, change.site());
    // A sieve or a search stores in a loop that reads, after it has set everything before the loop.
    return reads.stream().noneMatch(read -> read.method() == site.method() && loop.get(read.at()))
        && (isReadBetween(first, site) || callsAFunctionBetween(change.site(), site));
  }

  /** Whether it stores zero, with no helper, in the method of the first store. */
  private static boolean clearsBeside(Site first, Store undo) {
    return undo.site().method() == first.method()
        && undo.site().instruction() instanceof ArrayStoreInstruction
        && undo.value().maker() instanceof ConstantInstruction constant
        && (!(constant.constantValue() instanceof Number number) || number.doubleValue() == 0);
  }

  private static boolean isInALoop(Site site) {
    Flow flow = site.method().values().flow;
    return flow.reachable(flow.following(site.at()), -1).get(site.at());
  }

  /** The cycles through the site that do not pass the other. */
  private static BitSet loopAround(Site site, Site other) {
    Flow flow = site.method().values().flow;
    BitSet ahead = flow.reachable(flow.following(site.at()), other.at());
    var loop = new BitSet();
    for (int head : flow.heads().stream().toArray()) {
      for (int back : flow.jumpersTo(head)) {
        if (other.at() < head && head <= site.at() && site.at() < back && ahead.get(back)) {
          loop.set(head, back);
        }
      }
    }
    return loop;
  }

  private static boolean mayMeet(Store change, Store undo) {
    Source index = change.index();
    Source other = undo.index();
    if (index == null || other == null || !loopAround(undo.site(), change.site()).isEmpty()) {
      return true;
    } else if (index.maker() instanceof ConstantInstruction fixed) {
      return other.maker() instanceof ConstantInstruction too
          && too.constantValue().equals(fixed.constantValue());
    }
    // Two pushes on a stack go to two places.
    return !(index.equals(other) && index.maker() instanceof FieldInstruction);
  }

  private boolean isReadBetween(Site first, Site undo) {
    return reads.stream()
        .mapToInt(tasks::orderOf)
        .anyMatch(read -> read > tasks.orderOf(first) && read < tasks.orderOf(undo));
  }

  private static boolean callsAFunctionBetween(Site change, Site undo) {
    return change.method().code().subList(change.at(), undo.at()).stream()
        .anyMatch(element ->
            element instanceof InvokeInstruction call
                && call.owner().asInternalName().startsWith("java/util/function/"));
  }
}
