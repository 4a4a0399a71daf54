package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * One place where a method remembers a result: it looks a key up, and if that is absent works the
 * value out from the key alone, stores it, and goes on as it would have on a hit. Such a method
 * gives the same whatever earlier tasks left in the table. A variable that is set on first use has
 * no key, and nor has a list that grows on demand.
 */
final class Memo {
  /** What runs only on a miss or only on a hit. */
  final BitSet region = new BitSet();

  final JobClass.Method method;

  /** All that the region may run. */
  final CodeWalk reached;

  private final DataFlow values;
  private final Formulas formulas;
  private final Use store;
  private final boolean ofInstance;

  final MemoKey key;

  private final Set<Integer> judged = new HashSet<>();

  private Memo(Use store, JobClass.Field field, CodeWalk reached, Reach reach, boolean checked) {
    this.store = store;
    this.reached = reached;
    method = store.site().method();
    values = method.values();
    formulas = new Formulas(values, Set.of());
    ofInstance = !field.isStatic();
    key = new MemoKey(method, formulas, reach, checked);
  }

  /**
   * The memo that this write belongs to, if any.
   *
   * @param lookups the reads of the same field in the same method
   * @param walks makes new walks, for what the region runs
   */
  static @Nullable Memo match(
      Use store, List<Use> lookups, JobClass.Field field, Reach reach, Supplier<CodeWalk> walks) {
    Memo plain = match(new Memo(store, field, walks.get(), reach, false), lookups, walks);
    return plain != null
        ? plain
        : match(new Memo(store, field, walks.get(), reach, true), lookups, walks);
  }

  private static @Nullable Memo match(Memo memo, List<Use> lookups, Supplier<CodeWalk> walks) {
    Use store = memo.store;
    memo.keyOperands(store.site()).forEach(memo.key::add);
    if (store.kind() == Kind.FILL) {
      memo.region.set(store.site().at());
      memo.values.operandsOf(store.site().at()).getLast().stream()
          .filter(made -> made >= 0)
          .forEach(memo.region::set);
    } else if (!memo.findRegion(lookups)) {
      return null;
    }
    memo.region.stream().forEach(at -> memo.reached.visit(new Site(memo.method, at), false));
    return memo.region.stream().allMatch(memo::needsOnlyTheKey)
            && !memo.key.ignoresFieldOf(memo.reached, walks)
        ? memo
        : null;
  }

  boolean covers(Site site) {
    return site.method() == method && region.get(site.at());
  }

  boolean hasKey() {
    return !keyOf(store.site()).isEmpty();
  }

  /** Whether this lookup or store, in any table, is of the memo's own key. */
  boolean hasKeyOf(Site site) {
    return site.method() == method && keyOf(site).equals(keyOf(store.site()));
  }

  private List<Integer> keyOf(Site site) {
    return keyOperands(site).stream().map(formulas::of).toList();
  }

  private List<Set<Integer>> keyOperands(Site site) {
    List<Set<Integer>> operands = values.operandsOf(site.at());
    List<Set<Integer>> keys = new ArrayList<>();
    Instruction instruction = site.instruction();
    if (instruction instanceof ArrayLoadInstruction
        || instruction instanceof ArrayStoreInstruction) {
      operands.getFirst().stream()
          .filter(row ->
              row >= 0 && row < site.at() && values.instruction(row).opcode() == Opcode.AALOAD)
          .forEach(row -> keys.addAll(keyOperands(new Site(method, row))));
      keys.add(operands.get(1));
    } else if (instruction instanceof InvokeInstruction && operands.size() > 1 && !grows()) {
      keys.add(operands.get(1));
    }
    return keys;
  }

  boolean grows() {
    return store.called().equals("add");
  }

  private boolean findRegion(List<Use> lookups) {
    Set<Integer> found =
        lookups.stream()
            .filter(use -> grows() ? use.called().equals("size") : hasKeyOf(use.site()))
            .map(use -> use.site().at())
            .collect(Collectors.toSet());
    Set<Integer> stored = values.operandsOf(store.site().at()).getLast();
    if (!grows() && dependsOn(stored, found, new HashSet<>())) {
      return false;
    }
    for (int test = store.site().at(); test >= 0; test--) {
      if (values.flow.code.get(test) instanceof BranchInstruction
          && values.operandsOf(test).stream().anyMatch(o -> dependsOn(o, found, new HashSet<>()))
          && (grows() || comparesWithConstants(test, found))
          && splitsAt(test, found, stored)) {
        return true;
      }
    }
    return false;
  }

  private boolean comparesWithConstants(int at, Set<Integer> found) {
    return values.operandsOf(at).stream()
        .flatMap(Set::stream)
        .allMatch(origin ->
            found.contains(origin)
                || (origin >= 0 && origin < at && comparesWithConstants(origin, found)));
  }

  private boolean splitsAt(int test, Set<Integer> found, Set<Integer> stored) {
    List<BitSet> sides = values.flow.successors(test).stream().map(s -> after(s, test)).toList();
    int missSide = sides.getFirst().get(store.site().at()) ? 0 : 1;
    BitSet miss = (BitSet) sides.get(missSide).clone();
    BitSet hit = (BitSet) sides.get(1 - missSide).clone();
    miss.andNot(hit);
    hit.andNot(sides.get(missSide));
    region.clear();
    region.or(miss);
    if (!miss.get(store.site().at()) || grows()) {
      return miss.get(store.site().at());
    }
    region.or(hit);
    // A second table may hold the value, while the first says whether it is there.
    Set<Integer> remembered = new HashSet<>(found);
    remembered.addAll(stored);
    for (int at : region.stream().toArray()) {
      var site = new Site(method, at);
      if (site.instruction() instanceof ArrayLoadInstruction && hit.get(at) && hasKeyOf(site)) {
        remembered.add(at);
      } else if (site.instruction() instanceof ArrayStoreInstruction && hasKeyOf(site)) {
        remembered.addAll(values.operandsOf(at).getLast());
      }
    }
    Set<Integer> alike = new HashSet<>(remembered);
    region.stream().filter(at -> formulas.of(at) == formulas.of(stored)).forEach(alike::add);
    var results = new Formulas(values, alike);
    Set<Integer> onHit = new HashSet<>(remembered);
    onHit.removeIf(origin ->
        origin < 0 || miss.get(origin) || (stored.contains(origin) && !found.contains(origin)));
    miss.and(after(store.site().at(), test));
    return results(hit, results).equals(results(miss, results))
        && region.stream()
            .allMatch(at -> leavesOnlyAs(at, remembered.contains(at) ? onHit : Set.of()));
  }

  private Set<Integer> results(BitSet side, Formulas results) {
    return side.stream()
        .filter(at -> values.instruction(at) instanceof ReturnInstruction)
        .boxed()
        .flatMap(at -> values.operandsOf(at).stream())
        .map(results::of)
        .collect(Collectors.toSet());
  }

  /** Whether code after the region takes this value only where it could take one of the others. */
  private boolean leavesOnlyAs(int origin, Set<Integer> others) {
    return values.usersOf(origin).stream()
        .allMatch(user ->
            region.get(user.at())
                || !Collections.disjoint(values.operandsOf(user.at()).get(user.index()), others));
  }

  /** What can run from {@code start} on, until the test is made again. */
  private BitSet after(int start, int test) {
    var seen = new BitSet();
    var open = new ArrayDeque<>(List.of(start));
    while (!open.isEmpty()) {
      int at = open.pop();
      if (at != test && at < values.flow.code.size() && !seen.get(at)) {
        seen.set(at);
        open.addAll(values.flow.successors(at));
      }
    }
    return seen;
  }

  private boolean dependsOn(Set<Integer> origins, Set<Integer> sought, Set<Integer> seen) {
    return origins.stream()
        .anyMatch(origin ->
            sought.contains(origin)
                || (seen.add(origin)
                    && values.operandsOf(origin).stream()
                        .anyMatch(o -> dependsOn(o, sought, seen))));
  }

  private boolean needsOnlyTheKey(int at) {
    return key.determines(at)
        || values.operandsOf(at).stream().flatMap(Set::stream).allMatch(o -> followsFromKey(o, at));
  }

  private boolean followsFromKey(int origin, int user) {
    if (key.determines(origin)) {
      return true;
    } else if (origin < 0) {
      return origin == DataFlow.parameter(0)
          && !method.is(AccessFlag.STATIC)
          && (ofInstance
              || (values.instruction(user) instanceof InvokeInstruction && !readsOwnFields()));
    }
    Instruction maker = values.instruction(origin);
    return region.get(origin)
        || maker instanceof ConstantInstruction
        || !judged.add(origin)
        || switch (maker.opcode()) {
          case NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY, IINC -> false;
          default -> needsOnlyTheKey(origin);
        };
  }

  /** Whether the region may read a field of the method's object that is no part of the key. */
  private boolean readsOwnFields() {
    return method.owner.instanceFields().stream()
        .map(reached::accessesOf)
        .anyMatch(sites ->
            !sites.isEmpty()
                && sites.stream().noneMatch(s -> s.method() == method && key.determines(s.at())));
  }
}
