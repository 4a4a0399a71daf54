package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  /** What runs only on a miss. */
  final BitSet miss = new BitSet();

  final JobClass.Method method;
  final Use store;

  /** All that a miss or a hit may run. */
  final CodeWalk reached;

  final MemoKey key;

  /** See {@link MemoKey#sortsCoarsely}. */
  boolean sortsCoarsely;

  /** Whether it fills an empty collection, all at once. */
  final boolean fillsOnce;

  /** For a list that grows: the call of {@code size} at which its loop's variable starts, or -1. */
  int length = -1;

  /** What runs only on a miss or only on a hit. */
  private final BitSet region = new BitSet();

  private final Reach reach;
  private final DataFlow values;
  private final Formulas formulas;
  private final MemoInputs inputs;

  /** The branch between hit and miss, or the call of {@code computeIfAbsent}. */
  private int test;

  private Memo(
      Use store,
      CodeWalk reached,
      Reach reach,
      CodeWalk tasks,
      MemoKey.Proof proof,
      boolean fillsOnce) {
    this.fillsOnce = fillsOnce;
    this.store = store;
    this.reached = reached;
    this.reach = reach;
    method = store.site().method();
    values = method.values();
    formulas = new Formulas(values, Set.of());
    key = new MemoKey(method, formulas, reach, proof);
    inputs = new MemoInputs(method, region, key, reach, tasks);
  }

  /**
   * The memo that this write belongs to, if any.
   *
   * @param lookups the reads of the same field in the same method
   * @param walks makes new walks, for what the region runs
   */
  static @Nullable Memo match(
      Use store,
      List<Use> lookups,
      JobClass.Field field,
      Reach reach,
      CodeWalk tasks,
      Supplier<CodeWalk> walks) {
    boolean fillsOnce =
        field.isStatic()
            && store.kind() != Kind.ASSIGN
            && store.kind() != Kind.FILL
            && lookups.stream().anyMatch(use -> isBehind(use, store));
    for (MemoKey.Proof proof :
        List.of(MemoKey.Proof.WHOLE, MemoKey.Proof.BUT_RANGES, MemoKey.Proof.BUT_CHANGES)) {
      var memo = new Memo(store, walks.get(), reach, tasks, proof, fillsOnce);
      if (memo.matches(field, lookups) && !memo.key.ignoresFieldOf(memo.reached, walks)) {
        memo.sortsCoarsely = memo.key.sortsCoarsely(memo.reached, walks);
        return memo;
      }
    }
    return null;
  }

  /** Whether the store is on the true side alone of a test of {@code isEmpty}. */
  private static boolean isBehind(Use lookup, Use store) {
    if (!lookup.called().equals("isEmpty")) {
      return false;
    }
    Flow flow = store.site().method().values().flow;
    int test = flow.following(lookup.site().at());
    Opcode opcode = ((Instruction) flow.code.get(test)).opcode();
    return (opcode == Opcode.IFEQ || opcode == Opcode.IFNE)
        && !flow.reachable(flow.first(), test).get(store.site().at())
        && !flow.reachable(flow.successors(test).get(opcode == Opcode.IFEQ ? 0 : 1), test)
            .get(store.site().at());
  }

  private boolean matches(JobClass.Field field, List<Use> lookups) {

    if (store.kind() == Kind.FILL) {
      test = store.site().at();
      miss.set(test);
      values.operandsOf(test).getLast().stream().filter(made -> made >= 0).forEach(miss::set);
      region.or(miss);
    } else if (!findRegion(lookups)) {
      return false;
    }
    keyOperands(store.site()).forEach(operand -> key.addKey(operand, test));
    if (!field.isStatic()) {
      key.addHolder(holderOf(store.site().at()));
    }
    if (grows()) {
      int step = followLength(lookups);
      // Such a variable would show where the loop began, which depends on earlier tasks.
      if (CarriedLocals.writesIn(values.flow, miss, test).anyMatch(at -> at != step)) {
        return false;
      }
    }
    if (!inputs.followFromKey(test, grows())) {
      return false;
    }
    Stream.concat(sitesIn(region), sitesIn(inputs.early))
        .forEach(site -> reached.visit(site, false));
    return !(fillsOnce && reached.covers(method));
  }

  /**
   * Finds the loop's variable, if it starts at the list's size and rises with each element.
   *
   * @return the instruction that raises it, or -1
   */
  private int followLength(List<Use> lookups) {
    for (Set<Integer> index : values.operandsOf(test)) {
      int size = index.size() == 2 ? Collections.min(index) : -1;
      int step = size < 0 ? -1 : Collections.max(index);
      if (lookups.stream().anyMatch(use -> use.site().at() == size && use.called().equals("size"))
          && values.instruction(step) instanceof IncrementInstruction increment
          && increment.constant() == 1
          && runsOnceATurn(step)
          && runsOnceATurn(store.site().at())
          && sitesIn(miss)
                  .filter(site ->
                      Formulas.describe(site.instruction())
                          .equals(Formulas.describe(store.site().instruction())))
                  .count()
              == 1
          && after(values.flow.following(size), test).stream()
              .allMatch(at -> !(values.instruction(at) instanceof InvokeInstruction))
          && values.usersOf(size).stream()
              .allMatch(user -> values.operandsOf(user.at()).get(user.index()).equals(index))
          && index.stream()
              .flatMap(origin -> values.usersOf(origin).stream())
              .allMatch(user -> user.at() == test || miss.get(user.at()))) {
        length = size;
        key.addHolder(index);
        return step;
      }
    }
    return -1;
  }

  private boolean runsOnceATurn(int at) {
    return miss.get(at)
        && after(start().at(), at).stream().allMatch(miss::get)
        && !after(values.flow.following(at), test).get(at);
  }

  /** The object in whose field that instruction finds its table. It is a part of the key. */
  private Set<Integer> holderOf(int at) {
    List<Set<Integer>> operands = values.operandsOf(at);
    Opcode opcode = values.instruction(at).opcode();
    if (opcode == Opcode.GETFIELD || opcode == Opcode.PUTFIELD) {
      return operands.getFirst();
    }
    int table =
        operands.isEmpty() || operands.getFirst().size() != 1
            ? -1
            : operands.getFirst().iterator().next();
    return table >= 0 && table < at ? holderOf(table) : Set.of();
  }

  boolean isInMiss(Site site) {
    return site.method() == method && miss.get(site.at());
  }

  /** Whether that handler's {@code try} begins within the miss. */
  boolean catchesAt(Label handler) {
    return method.code().stream()
        .anyMatch(it ->
            it instanceof ExceptionCatch clause
                && clause.handler().equals(handler)
                && miss.get(values.flow.indexOf(clause.tryStart())));
  }

  /** The instructions that work the value out. */
  Stream<Site> work() {
    return Stream.concat(sitesIn(miss), sitesIn(inputs.early));
  }

  /** The calls among those that run on a hit too. */
  Stream<Site> earlyCalls() {
    return sitesIn(inputs.early).filter(site -> site.instruction() instanceof InvokeInstruction);
  }

  /** Where hit and miss part. */
  Site test() {
    return new Site(method, test);
  }

  /** The miss's first instruction, or the call that may run it. */
  Site start() {
    int first = values.flow.successors(test).stream().filter(miss::get).findFirst().orElse(test);
    return new Site(method, first);
  }

  /** What the miss may yet do after that instruction. */
  Stream<Site> missAfter(Site site) {
    BitSet rest = after(values.flow.following(site.at()), test);
    rest.and(miss);
    return sitesIn(rest);
  }

  void visitMiss(CodeWalk walk) {
    work().forEach(site -> walk.visit(site, false));
  }

  boolean callsOnHit() {
    return sitesIn(region)
        .anyMatch(site ->
            !isInMiss(site) && reach.checker.check(site.instruction()) instanceof Checker.OwnCall);
  }

  /** Whether the two give one key the same value, so that it does not matter which comes first. */
  boolean worksLike(Memo other) {
    return (method == other.method && miss.equals(other.miss)) || recipe().equals(other.recipe());
  }

  private List<Object> recipe() {
    return Recipe.of(this, keyOperands(store.site()), reach);
  }

  /** Whether this lookup of the memo's key gives nothing away about whether the key was there. */
  boolean hides(Site lookup) {
    int at = lookup.at();
    if (lookup.method() != method || region.get(at)) {
      return lookup.method() == method;
    }
    return at > test ? followsTest(at) : onlyLeadsToTest(at);
  }

  /** Whether that read of the field serves only to tell a hit from a miss. */
  boolean testsWith(Site read) {
    return read.method() == method && read.at() < test && onlyLeadsToTest(read.at());
  }

  /** Whether that branch is the test of a list that grows, or only spares it the loop. */
  boolean decidesOnMiss(int branch) {
    return values.flow.successors(branch).stream()
                .filter(side -> after(side, branch).get(store.site().at()))
                .count()
            == 1
        && (branch == test || GrowingLists.onlySkips(values, branch, miss));
  }

  /** Any way to it that goes round the test must be chosen by the key alone. */
  private boolean followsTest(int lookup) {
    Flow flow = values.flow;
    BitSet untested = after(flow.first(), test);
    return !untested.get(lookup)
        || untested.stream()
            .filter(at -> flow.successors(at).size() > 1 && after(at, lookup).get(test))
            .filter(at ->
                flow.successors(at).stream()
                    .anyMatch(side -> after(side, test).get(lookup) && !after(side, at).get(test)))
            .allMatch(at ->
                values.operandsOf(at).stream()
                    .allMatch(o -> key.determines(o) || key.numbers.isFixed(o)));
  }

  /** Code after a miss may take the value only from a variable that the miss sets anew. */
  private boolean onlyLeadsToTest(int origin) {
    Set<Integer> stored = values.operandsOf(store.site().at()).getLast();
    BitSet untested = after(values.flow.following(origin), test);
    return values.usersOf(origin).stream()
        .allMatch(user ->
            user.at() == test
                || region.get(user.at())
                || ((user.at() > origin && user.at() < test)
                    ? (!values.usersOf(user.at()).isEmpty() && onlyLeadsToTest(user.at()))
                    : !untested.get(user.at())
                        && values.operandsOf(user.at()).get(user.index()).stream()
                            .anyMatch(o ->
                                o != origin && (stored.contains(o) || (o >= 0 && miss.get(o))))));
  }

  private Stream<Site> sitesIn(BitSet instructions) {
    return instructions.stream().mapToObj(at -> new Site(method, at));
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
    } else if (instruction instanceof InvokeInstruction
        && operands.size() > 1
        && !grows()
        && !fillsOnce) {
      operands.getFirst().stream()
          .map(row -> new Site(method, row))
          .filter(row -> row.at() >= 0 && row.at() < site.at() && MemoRows.fetchesRow(row, reach))
          .forEach(row -> keys.addAll(keyOperands(row)));
      keys.add(operands.get(1));
    }
    return keys;
  }

  boolean grows() {
    return store.called().equals("add") && !fillsOnce;
  }

  private boolean findRegion(List<Use> lookups) {
    Set<Integer> found =
        lookups.stream()
            .filter(use ->
                fillsOnce
                    ? isBehind(use, store)
                    : grows() ? use.called().equals("size") : hasKeyOf(use.site()))
            .map(use -> use.site().at())
            .collect(Collectors.toSet());
    Set<Integer> stored = values.operandsOf(store.site().at()).getLast();
    int at = store.site().at();
    // A list that gains one element a call would show how many calls there were.
    if (grows()
        ? !after(values.flow.following(at), -1).get(at)
        : dependsOn(stored, found, new HashSet<>())) {
      return false;
    }
    // A list's own loop is the nearest test. Any other memo may make its test twice.
    for (int i = 0; i < at; i++) {
      test = grows() ? at - 1 - i : i;
      if (values.flow.code.get(test) instanceof BranchInstruction
          && values.operandsOf(test).stream().anyMatch(o -> dependsOn(o, found, new HashSet<>()))
          && (grows()
              ? GrowingLists.loopsBack(store.site(), test)
                  && GrowingLists.asksIfShort(
                      store.site(), test, o -> dependsOn(o, found, new HashSet<>()))
              : comparesWithConstants(test, found))
          && splitsAt(found)) {
        return true;
      }
    }
    return false;
  }

  private boolean comparesWithConstants(int at, Set<Integer> found) {
    return values.operandsOf(at).stream().allMatch(operand -> isConstantBut(found, operand, at));
  }

  /** A lookup's default counts too. A choice of constants might be the caller's. */
  private boolean isConstantBut(Set<Integer> found, Set<Integer> operand, int user) {
    return (operand.size() == 1 || found.containsAll(operand))
        && operand.stream()
            .allMatch(origin ->
                found.contains(origin)
                    ? values.operandsOf(origin).stream()
                        .skip(2)
                        .allMatch(otherwise -> isConstantBut(Set.of(), otherwise, origin))
                    : origin >= 0 && origin < user && comparesWithConstants(origin, found));
  }

  private boolean splitsAt(Set<Integer> found) {
    List<BitSet> sides = values.flow.successors(test).stream().map(s -> after(s, test)).toList();
    int missSide = sides.getFirst().get(store.site().at()) ? 0 : 1;
    miss.clear();
    miss.or(sides.get(missSide));
    BitSet hit = (BitSet) sides.get(1 - missSide).clone();
    miss.andNot(hit);
    hit.andNot(sides.get(missSide));
    region.clear();
    region.or(miss);
    if (grows()) {
      // A goal such as n + 1 is worked out in each turn, and goes into no item.
      miss.stream()
          .filter(at -> values.instruction(at) instanceof OperatorInstruction)
          .filter(at -> values.usersOf(at).stream().allMatch(user -> user.at() == test))
          .filter(at -> !dependsOn(Set.of(at), found, new HashSet<>()))
          .forEach(region::clear);
    }
    if (!miss.get(store.site().at()) || grows()) {
      return miss.get(store.site().at());
    }
    region.or(hit);
    var aftermath = new Aftermath(this, entries(found), reach);
    if (asksAgainUntested(found) || !aftermath.isAlike()) {
      return false;
    }
    Marks.ruleOut(aftermath.marks(), store.site(), key.checks);
    return true;
  }

  /** A way into the miss that goes round the test may bring a known entry along. */
  private boolean asksAgainUntested(Set<Integer> found) {
    return after(values.flow.first(), test).intersects(miss)
        && miss.stream()
            .filter(at -> values.flow.successors(at).size() > 1)
            .anyMatch(at -> dependsOn(Set.of(at), found, new HashSet<>()));
  }

  /**
   * The instructions on the key's entries in the tables that the miss writes. A second table may
   * hold the value, while the first says whether it is there.
   */
  private Map<Integer, String> entries(Set<Integer> found) {
    Map<Integer, String> entries = new TreeMap<>();
    if (!fillsOnce) {
      Flow flow = values.flow;
      for (int at = flow.first(); at < flow.code.size(); at = flow.following(at)) {
        String table = tableOf(new Site(method, at));
        if (table != null) {
          entries.put(at, table);
        }
      }
      String own = entries.computeIfAbsent(store.site().at(), _ -> "own");
      found.forEach(lookup -> entries.put(lookup, own));
      Set<String> written =
          miss.stream()
              .filter(at -> entries.containsKey(at) && Acts.stores(values.instruction(at)))
              .mapToObj(entries::get)
              .collect(Collectors.toSet());
      entries.values().removeIf(table -> !table.equals(own) && !written.contains(table));
    }
    return entries;
  }

  /** Names the table, or the memo's own variable, if the instruction is on the key's entry. */
  private @Nullable String tableOf(Site site) {
    List<Set<Integer>> operands = values.operandsOf(site.at());
    String named = Formulas.describe(site.instruction());
    if (store.kind() == Kind.ASSIGN) {
      return !named.equals(Formulas.describe(store.site().instruction()))
          ? null
          : site.instruction().opcode().name().endsWith("STATIC")
              ? named
              : named + formulas.of(operands.getFirst());
    }
    boolean mayBeEntry =
        !(site.instruction() instanceof InvokeInstruction call)
            || (call.opcode() != Opcode.INVOKESTATIC
                && (Acts.stores(call)
                    || call.name().stringValue().matches("get|getOrDefault|containsKey")));
    return mayBeEntry
            && hasKey()
            && hasKeyOf(site)
            && operands.getFirst().stream().allMatch(this::isKept)
        ? "table " + formulas.of(operands.getFirst())
        : null;
  }

  /** Whether the table comes from a field. */
  private boolean isKept(int table) {
    return table >= 0
        && (values.instruction(table) instanceof FieldInstruction
            || (!values.operandsOf(table).isEmpty()
                && values.operandsOf(table).getFirst().stream()
                    .allMatch(outer -> outer < table && isKept(outer))));
  }

  /** What can run from {@code start} on, until {@code stop} does. */
  private BitSet after(int start, int stop) {
    return values.flow.reachable(start, stop);
  }

  private boolean dependsOn(Set<Integer> origins, Set<Integer> sought, Set<Integer> seen) {
    return origins.stream()
        .anyMatch(origin ->
            sought.contains(origin)
                || (seen.add(origin)
                    && values.operandsOf(origin).stream()
                        .anyMatch(o -> dependsOn(o, sought, seen))));
  }
}
