package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Terms.Sort;

/**
 * Proves that a {@link Memo}'s method cannot tell a miss from a later hit. It follows every way
 * through the miss, and then the hit that would find what that way has stored. Both must leave at
 * one place with the same values. A way that stores nothing is taken again by every later call.
 */
final class Aftermath {
  private static final int MAX_STEPS = 50_000;
  private static final int MAX_EXACT_ARRIVALS = 32;

  /** The place of a return, whose frame is only the result. */
  private static final int RETURNED = -1;

  private final Memo memo;
  private final DataFlow values;
  private final Flow flow;
  private final WayValues made;
  private final Terms terms;
  private final int test;
  private final int locals;
  private final String entry;
  private final boolean missJumps;
  private final BitSet afterHit;
  private final BitSet afterMiss;

  /** The branches that ask what another asks too. */
  private final Set<Integer> repeated;

  private final Way start;
  private final int condition;

  /** Terms from this one on were made after the test. */
  private final int firstMade;

  private final Map<List<Integer>, Boolean> live = new HashMap<>();
  private final Set<Integer> marks = new TreeSet<>();

  /** What the ways leave in the entry, if another miss may find that. */
  private final Set<Integer> left = new HashSet<>();

  private final Map<Integer, Integer> arrivals = new HashMap<>();
  private int steps;

  /** {@code entries} are as for {@link WayValues}. */
  Aftermath(Memo memo, Map<Integer, String> entries, Reach reach) {
    this.memo = memo;
    values = memo.method.values();
    flow = values.flow;
    made = new WayValues(memo.test(), reach, entries);
    terms = made.terms;
    test = memo.test().at();
    locals = memo.method.operands().firstFreeSlot();
    entry = entries.getOrDefault(memo.store.site().at(), "");
    start = made.beginningAt(memo.start().at());
    missJumps = flow.successors(test).getFirst() == start.at;
    afterMiss = flow.reachable(start.at, test);
    afterHit = flow.reachable(flow.successors(test).get(missJumps ? 1 : 0), test);
    repeated = repeatedBranches();
    List<Integer> tested = new ArrayList<>();
    for (Set<Integer> operand : values.operandsOf(test)) {
      tested.add(made.madeEarlier(operand, "tested " + tested.size(), start));
    }
    condition = made.make(test, tested, start);
    firstMade = terms.count();
  }

  private Set<Integer> repeatedBranches() {
    var formulas = new Formulas(values, Set.of());
    return IntStream.concat(memo.miss.stream(), afterHit.stream().filter(at -> !afterMiss.get(at)))
        .filter(at -> flow.successors(at).size() == 2)
        .boxed()
        .collect(
            Collectors.groupingBy(at -> values.operandsOf(at).stream().map(formulas::of).toList()))
        .values()
        .stream()
        .filter(alike -> alike.size() > 1)
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  boolean isAlike() {
    Way miss = start.goingOnAt(start.at);
    miss.facts.put(condition, made.jumpsIf(test) == missJumps);
    miss.hasStored = memo.fillsOnce;
    return follow(miss, true, end -> !end.hasStored || isLikeItsHit(end))
        && Collections.disjoint(marks, left);
  }

  private boolean isLikeItsHit(Way miss) {
    Map<Integer, Integer> stored = new HashMap<>();
    start.entries.forEach((name, old) -> stored.put(old, miss.entries.getOrDefault(name, old)));
    int again = terms.replace(condition, stored, _ -> false);
    boolean missesAgain = again == terms.flag(made.jumpsIf(test) == missJumps);
    boolean hits = !missesAgain && terms.is(again, Sort.CONSTANT);
    // A second miss must do what the first did.
    if (!hits) {
      left.add(miss.entries.getOrDefault(entry, -1));
    }
    liveSlots(miss).forEach(slot -> miss.used.addAll(terms.oldsIn(miss.frame.get(slot))));
    if (missesAgain && miss.used.equals(Set.of(entry))) {
      return returnsAtOnceLike(finding(stored, start.at, miss), miss);
    }
    if (!hits
        && miss.used.stream()
            .anyMatch(name ->
                name.equals(entry)
                    || !terms.is(miss.entries.getOrDefault(name, 0), Sort.CONSTANT))) {
      return false;
    }
    Way hit = finding(stored, flow.successors(test).get(missJumps ? 1 : 0), miss);
    return missesAgain || follow(hit, false, end -> endsLike(end, miss));
  }

  /** A later call, which finds what that miss has stored. */
  private Way finding(Map<Integer, Integer> stored, int at, Way miss) {
    Way later = start.goingOnAt(at);
    later.replaceValues(value -> terms.replace(value, stored, _ -> false));
    later.memory = miss.settled;
    later.settled = miss.settled;
    later.facts.putAll(miss.facts);
    return later;
  }

  /** A second test may find the hit, as in {@code if (memo[n] == LOSS) return false}. */
  private boolean returnsAtOnceLike(Way later, Way miss) {
    if (later.at == RETURNED) {
      return !later.hasStored && endsLike(later, miss);
    }
    int at = later.at;
    List<Way> next = step(later, false);
    return next.size() == 1
        && (next.getFirst().at > at || next.getFirst().at == RETURNED)
        && !made.acts.mainlyChanges(at)
        && returnsAtOnceLike(next.getFirst(), miss);
  }

  private boolean endsLike(Way hit, Way miss) {
    return hit.at == miss.at
        && hit.frame.size() == miss.frame.size()
        && liveSlots(hit)
            .allMatch(
                slot -> terms.match(hit.frame.get(slot), miss.frame.get(slot), afterHit::get));
  }

  /**
   * Whether every way from there has an end that is good. {@link Misses} sees to a miss's throw.
   */
  private boolean follow(Way first, boolean isMiss, Predicate<Way> isGood) {
    Deque<Way> open = new ArrayDeque<>(List.of(first));
    Set<List<?>> seen = new HashSet<>();
    int firstOwn = isMiss ? firstMade : terms.count();
    while (!open.isEmpty()) {
      Way way = open.pop();
      if (++steps > MAX_STEPS || (!isMiss && showsAHit(way))) {
        return false;
      } else if (way.at == RETURNED || hasLeft(way.at, isMiss ? afterHit : afterMiss)) {
        if (!isGood.test(way)) {
          return false;
        }
      } else if (!(isMiss ? isJoin(way.at) : flow.isHead(way.at) && !afterMiss.get(way.at))
          || seen.add(forgetting(way, term -> term >= firstOwn && isMade(term)).state())) {
        open.addAll(isMiss ? caught(way) : List.of());
        open.addAll(step(way.goingOnAt(way.at), isMiss));
      }
    }
    return true;
  }

  /** What only moves values about is followed further, since javac shares such code. */
  private boolean hasLeft(int at, BitSet otherSide) {
    Instruction next = values.instruction(at);
    return at == test
        || (otherSide.get(at)
            && !(next instanceof ConstantInstruction
                || next instanceof LoadInstruction
                || next instanceof StoreInstruction
                || next instanceof ReturnInstruction
                || flow.isGoto(at)));
  }

  /**
   * Whether the hit's next instruction does what no value shows: it throws, or changes its result.
   */
  private boolean showsAHit(Way hit) {
    int at = hit.at;
    if (at == RETURNED || afterMiss.get(at) || made.isEntry(at)) {
      return false;
    }
    boolean unboxesNull =
        values.instruction(at) instanceof InvokeInstruction call
            && call.typeSymbol().parameterCount() == 0
            && call.opcode() != Opcode.INVOKESTATIC
            && hit.frame.getLast() == terms.constant(ConstantDescs.NULL);
    return unboxesNull
        || made.acts.mayObject(at)
        || (made.acts.mainlyChanges(at)
            && made.acts.takesAnObject(at, it -> isMadeByTheHit(it) && made.acts.outlives(it, at)));
  }

  private boolean isMadeByTheHit(int origin) {
    return origin >= 0
        && afterHit.get(origin)
        && !afterMiss.get(origin)
        && !made.isEntry(origin)
        && values.instruction(origin).opcode() != Opcode.GETSTATIC;
  }

  private List<Way> step(Way way, boolean isMiss) {
    int at = way.at;
    Instruction instruction = values.instruction(at);
    List<Integer> taken = new ArrayList<>();
    int[] result = {-1};
    Effects.Maker<Integer> maker =
        (_, operands) -> {
          taken.addAll(operands);
          result[0] = made.make(at, operands, way);
          return result[0];
        };
    if (!new Effects<>(true, maker).apply(instruction, at, way.frame)) {
      return List.of();
    }
    Boolean outcome = instruction instanceof BranchInstruction ? outcomeOf(result[0], way) : null;
    if (outcome == null
        && instruction instanceof BranchInstruction
        && seeksMark(at, result[0], isMiss ? start : way)) {
      outcome = false;
    }
    // The test may be made twice, and what LCMP gives counts where it is used.
    if (outcome == null
        && instruction.opcode() != Opcode.LCMP
        && (result[0] >= firstMade || made.isEntry(at))) {
      taken.forEach(operand -> way.used.addAll(terms.oldsIn(operand)));
    }
    if (result[0] >= 0) {
      made.affect(at, result[0], way, isMiss);
    }
    List<Integer> next = flow.successors(at);
    if (instruction instanceof ReturnInstruction) {
      way.frame.clear();
      way.frame.addAll(taken);
      next = List.of(RETURNED);
    } else if (instruction instanceof BranchInstruction && next.size() == 2) {
      return outcome != null
          ? List.of(way.goingOnAt(sideOf(at, outcome)))
          : List.of(assuming(way, result[0], taken, true), assuming(way, result[0], taken, false));
    }
    return next.stream().distinct().map(way::goingOnAt).toList();
  }

  /** Notes a test such as {@code if (memo[n] == BUSY) throw}, for {@link Marks} to rule out. */
  private boolean seeksMark(int branch, int tested, Way holder) {
    Integer mark = terms.markSought(tested, holder.entries.getOrDefault(entry, -1));
    boolean seeks =
        mark != null
            && flow.reachable(sideOf(branch, true), -1).stream()
                .noneMatch(at -> values.instruction(at) instanceof ReturnInstruction);
    if (seeks) {
      marks.add(mark);
    }
    return seeks;
  }

  /** The marks of entries under way, which no finished value may equal. */
  List<Object> marks() {
    return marks.stream().map(terms::valueOf).toList();
  }

  private @Nullable Boolean outcomeOf(int tested, Way way) {
    return terms.is(tested, Sort.CONSTANT)
        ? Boolean.valueOf(tested == terms.flag(true))
        : way.facts.get(tested);
  }

  private int sideOf(int branch, boolean outcome) {
    return flow.successors(branch).get(outcome == made.jumpsIf(branch) ? 0 : 1);
  }

  private Way assuming(Way way, int tested, List<Integer> operands, boolean outcome) {
    Way side = way.goingOnAt(sideOf(way.at, outcome));
    int flag = operands.getFirst();
    if (values.instruction(way.at).opcode().name().matches("IFEQ|IFNE")
        && isMade(flag)
        && terms.is(flag, Sort.FLAG)) {
      side.replaceValues(value -> value == flag ? terms.flag(!outcome) : value);
    }
    // Only these can decide another branch, and each other fact would double the ways.
    if (repeated.contains(way.at)
        || (way.hasStored && terms.contains(tested, way.entries.getOrDefault(entry, -1)))) {
      side.facts.put(tested, outcome);
    }
    return side;
  }

  /** The ways into the miss's own handlers, if the next instruction throws. */
  private List<Way> caught(Way way) {
    Instruction next = values.instruction(way.at);
    boolean takesTheValue =
        way.frame.size() > locals && way.frame.getLast().equals(way.entries.get(entry));
    boolean mayThrow =
        next instanceof InvokeInstruction call
            ? !Conversions.isBox(call.owner().asSymbol()) || !takesTheValue
            : next.opcode().name().matches("ATHROW|[IL](DIV|REM)|.A(LOAD|STORE)|.*ARRAY.*|...FIELD")
                || (next.opcode() == Opcode.CHECKCAST && !takesTheValue);
    List<Way> ways = new ArrayList<>();
    for (Object element :
        mayThrow && flow.hasHandlers() && !made.isEntry(way.at) ? flow.code : List.of()) {
      if (element instanceof ExceptionCatch clause
          && memo.miss.get(flow.indexOf(clause.tryStart()))
          && flow.indexOf(clause.tryStart()) <= way.at
          && way.at < flow.indexOf(clause.tryEnd())) {
        Way handling = way.goingOnAt(flow.indexOf(clause.handler()));
        handling.frame.subList(locals, handling.frame.size()).clear();
        handling.frame.add(terms.unknown("thrown", Sort.OTHER));
        ways.add(handling);
      }
    }
    return ways;
  }

  private boolean isJoin(int at) {
    return flow.isHandler(at) || flow.isHead(at) || (!afterHit.get(at) && isEnteredTwice(at));
  }

  private boolean isEnteredTwice(int at) {
    int before = flow.preceding(at);
    return flow.jumpersTo(at).size() + (flow.successors(before).contains(at) ? 1 : 0) > 1;
  }

  /** Keeps of what the way has made only which values are equal, so that the ways are few. */
  private Way forgetting(Way way, IntPredicate isOwn) {
    for (int slot = 0; slot < locals; slot++) {
      if (!isLive(slot, way.at)) {
        way.frame.set(slot, terms.flag(false));
      }
    }
    if (arrivals.merge(way.at, 1, Integer::sum) > MAX_EXACT_ARRIVALS && !afterHit.get(way.at)) {
      forgetConstants(way);
    }
    Map<Integer, Integer> names = new HashMap<>();
    way.replaceValues(value ->
        isOwn.test(value)
            ? names.computeIfAbsent(
                value,
                _ -> {
                  Sort sort = terms.is(value, Sort.FLAG) ? Sort.FLAG : Sort.OTHER;
                  return terms.unknown(List.of(way.at, names.size()), sort);
                })
            : value);
    Map<Integer, Boolean> facts = Map.copyOf(way.facts);
    way.facts.clear();
    facts.forEach((fact, holds) -> way.facts.put(terms.replace(fact, names, isOwn), holds));
    way.facts.remove(-1);
    return way;
  }

  /** Each flag and each fact doubles the ways. */
  private void forgetConstants(Way way) {
    way.facts.keySet().removeIf(fact -> fact != condition);
    for (int slot = 0; slot < locals; slot++) {
      int value = way.frame.get(slot);
      boolean isFlag = value == terms.flag(true) || value == terms.flag(false);
      if (terms.is(value, Sort.CONSTANT) && isLive(slot, way.at) && !isLiveAfterwards(slot)) {
        way.frame.set(slot, terms.unknown("constant " + slot, isFlag ? Sort.FLAG : Sort.OTHER));
      }
    }
  }

  private boolean isLiveAfterwards(int slot) {
    return isLive(slot, flow.successors(test).get(missJumps ? 1 : 0));
  }

  private boolean isMade(int term) {
    return term >= firstMade && !terms.is(term, Sort.CONSTANT);
  }

  private IntStream liveSlots(Way end) {
    return IntStream.range(0, end.frame.size())
        .filter(slot -> end.at == RETURNED || isLive(slot, end.at));
  }

  /** The stack always is. */
  private boolean isLive(int slot, int at) {
    return slot >= locals
        || live.computeIfAbsent(
            List.of(slot, at), _ -> CarriedLocals.isRead(flow, slot, List.of(at)));
  }
}
