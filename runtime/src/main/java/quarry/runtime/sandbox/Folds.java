package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Proves that a loop or a stream over a memo's key gives the same in any order: it only sums,
 * counts, or finds a least or greatest number, and no turn can leave anything else for the next.
 * Whatever it does not know counts as showing the order.
 */
final class Folds {
  private static final Pattern COMMUTING =
      Pattern.compile(
          "[IL](ADD|MUL|AND|OR|XOR)|java/lang/Math (min|max)\\(.*|java/math/BigInteger (add|multiply|min|max)\\(.*");

  /** By its interface, name and number of arguments. */
  private static final Pattern STAGE =
      Pattern.compile("\\w*Stream\\.((filter|map\\w*)1|(boxed|as\\w+Stream)0)");

  private static final Pattern END =
      Pattern.compile(
          "\\w*Stream\\.(count0|(min|max)0|(any|all|none)Match1)|(Int|Long)Stream\\.sum0");

  private static final int MAX_NESTING = 3;

  private final JobClass.Method method;
  private final DataFlow values;
  private final Flow flow;
  private final Reach reach;

  /** Whether the value with that origin is a part of the key, which is watched for changes. */
  private final IntPredicate isKeys;

  private Folds(Site site, Reach reach, IntPredicate isKeys) {
    method = site.method();
    values = method.values();
    flow = values.flow;
    this.reach = reach;
    // Removing from a copy of the key leaves something for the next turn.
    Set<Integer> table = nameOf(site.at()).endsWith(".removeIf1") ? Set.of() : tableOf(site.at());
    this.isKeys = isKeys.or(table::contains);
  }

  /** For a call on a set or map. */
  static boolean hideTheOrder(Site site, Reach reach, IntPredicate isKeys) {
    var call = (InvokeInstruction) site.instruction();
    List<Set<Integer>> operands = site.method().values().operandsOf(site.at());
    if (call.opcode() == Opcode.INVOKESTATIC || operands.isEmpty()) {
      return false;
    }
    var folds = new Folds(site, reach, isKeys);
    return switch (call.name().stringValue() + operands.size()) {
      case "stream1" -> folds.streamCommutes(site.at());
      case "iterator1" -> folds.loopCommutes(site.at());
      case "removeIf2" -> operands.getLast().stream().allMatch(folds::isStatelessLambda);
      default -> false;
    };
  }

  /** The origins of what the call goes through, or of the map whose view that is. */
  private Set<Integer> tableOf(int at) {
    Set<Integer> origins = values.operandsOf(at).getFirst();
    int view = origins.size() == 1 ? origins.iterator().next() : -1;
    return view >= 0 && view < at && nameOf(view).matches("\\w*Map\\.(keySet|values|entrySet)0")
        ? tableOf(view)
        : origins;
  }

  private String nameOf(int at) {
    return values.instruction(at) instanceof InvokeInstruction call
            && reach.checker.check(call) instanceof Checker.Call
        ? call.owner().asSymbol().displayName()
            + "."
            + call.name()
            + call.typeSymbol().parameterCount()
        : "";
  }

  private boolean streamCommutes(int stream) {
    List<DataFlow.Operand> users = values.usersOf(stream);
    if (users.size() != 1 || users.getFirst().index() != 0 || users.getFirst().at() < stream) {
      return false;
    }
    int next = users.getFirst().at();
    return values.operandsOf(next).stream()
            .skip(1)
            .flatMap(Set::stream)
            .allMatch(this::isStatelessLambda)
        && (END.matcher(nameOf(next)).matches()
            || (STAGE.matcher(nameOf(next)).matches() && streamCommutes(next)));
  }

  private boolean isStatelessLambda(int origin) {
    return origin >= 0
        && values.instruction(origin) instanceof InvokeInstruction maker
        && maker.name().equalsString(Lambdas.FACTORY)
        && values.operandsOf(origin).stream().flatMap(Set::stream).allMatch(this::carriesNothing);
  }

  /** Whether no turn can leave anything in that object. A miss may change no static one. */
  private boolean carriesNothing(int origin) {
    return !MemoKey.mayChange(method, origin, reach.classes)
        || isKeys.test(origin)
        || isFixed(method.castTypeOf(origin), MAX_NESTING)
        || (origin >= 0 && values.instruction(origin).opcode() == Opcode.GETSTATIC);
  }

  private boolean isFixed(ClassDesc type, int depth) {
    if (type.isArray() || !StaticTypes.mayBeMutable(type, reach.classes)) {
      return !type.isArray();
    }
    JobClass own = reach.classes.find(Platform.internalName(type));
    return own != null
        && depth > 0
        && own.superName.matches("java/lang/(Object|Record)")
        && !own.is(AccessFlag.INTERFACE)
        && reach.present().stream().noneMatch(it -> it.superName.equals(own.name))
        && own.instanceFields().stream()
            .allMatch(it -> it.is(AccessFlag.FINAL) && isFixed(it.type(), depth - 1));
  }

  /** For {@code for (x : table)}, whose test follows the call at once. */
  private boolean loopCommutes(int iterator) {
    int head = flow.following(flow.following(iterator));
    int hasNext = flow.following(head);
    int test = flow.following(hasNext);
    if (test >= flow.code.size()
        || !nameOf(hasNext).equals("Iterator.hasNext0")
        || values.instruction(test).opcode() != Opcode.IFEQ
        || !values.operandsOf(hasNext).equals(List.of(Set.of(iterator)))
        || values.usersOf(iterator).size() != 2) {
      return false;
    }
    int start = flow.following(test);
    int exit = flow.successors(test).getFirst();
    BitSet body = flow.reachable(start, head);
    return nameOf(flow.following(start)).equals("Iterator.next0")
        && values.operandsOf(flow.following(start)).equals(List.of(Set.of(iterator)))
        && body.stream().allMatch(at -> at > test && at < exit)
        && IntStream.range(head, exit).noneMatch(at -> flow.isInATry(at) || flow.isHandler(at))
        && returnsAtMostOneConstant(body)
        && body.stream().noneMatch(at -> values.instruction(at).opcode() == Opcode.ATHROW)
        && body.stream().allMatch(at -> at == flow.following(start) || takesNoState(at, body))
        && CarriedLocals.writesIn(flow, body, test)
            .boxed()
            .collect(Collectors.groupingBy(this::slotOf))
            .entrySet()
            .stream()
            .allMatch(variable -> accumulates(variable, body));
  }

  private boolean returnsAtMostOneConstant(BitSet body) {
    List<Integer> results =
        body.stream()
            .filter(at -> values.instruction(at) instanceof ReturnInstruction)
            .boxed()
            .flatMap(at -> values.operandsOf(at).stream().flatMap(Set::stream))
            .toList();
    return results.stream()
            .allMatch(it -> it >= 0 && values.instruction(it) instanceof ConstantInstruction)
        && results.stream().map(it -> Formulas.describe(values.instruction(it))).distinct().count()
            <= 1;
  }

  /** Of what was made before the loop and could change, it only reads numbers. */
  private boolean takesNoState(int at, BitSet body) {
    Instruction user = values.instruction(at);
    return (user instanceof ArrayLoadInstruction && user.opcode() != Opcode.AALOAD)
        || user.opcode() == Opcode.ARRAYLENGTH
        || nameOf(at).matches(".*\\.(contains(Key)?1|(size|isEmpty)0)")
        || values.operandsOf(at).stream()
            .flatMap(Set::stream)
            .allMatch(origin -> (origin >= 0 && body.get(origin)) || carriesNothing(origin));
  }

  private int slotOf(int at) {
    return switch (values.instruction(at)) {
      case IncrementInstruction increment -> increment.slot();
      case StoreInstruction store -> store.slot();
      case LoadInstruction load -> load.slot();
      default -> -1;
    };
  }

  /** Whether one statement writes the variable, and nothing else in the loop reads it. */
  private boolean accumulates(Map.Entry<Integer, List<Integer>> variable, BitSet body) {
    int store = variable.getValue().getFirst();
    int[] loads =
        body.stream()
            .filter(at ->
                values.instruction(at) instanceof LoadInstruction load
                    && load.slot() == variable.getKey())
            .toArray();
    if (variable.getValue().size() != 1) {
      return false;
    } else if (values.instruction(store) instanceof IncrementInstruction) {
      return loads.length == 0;
    }
    int last = preceding(store);
    List<DataFlow.Operand> users =
        values.usersOf(last).stream().filter(user -> body.get(user.at())).toList();
    return loads.length == 1
        && flow.jumpersTo(store).isEmpty()
        && (COMMUTING.matcher(Formulas.describe(values.instruction(last))).matches()
            ? users.size() == 1
                && users.getFirst().at() == last
                && alwaysFeeds(loads[0], last, body)
            : keepsTheBest(store, loads[0]));
  }

  /** Whether the value goes straight to the operation, with no other in its place on any path. */
  private boolean alwaysFeeds(int load, int operation, BitSet body) {
    return load < operation
        && !flow.reachable(body.nextSetBit(0), load).get(operation)
        && IntStream.range(load, operation)
            .noneMatch(at -> flow.code.get(at) instanceof StoreInstruction);
  }

  /** As in {@code if (cost < best) best = cost;}. */
  private boolean keepsTheBest(int store, int load) {
    int candidate = preceding(store);
    int branch = preceding(candidate);
    int second = preceding(branch);
    if (values.instruction(second).opcode().name().matches(".CMP.?")) {
      second = preceding(second);
    } else if (!values.instruction(branch).opcode().name().startsWith("IF_ICMP")) {
      return false;
    }
    int first = preceding(second);
    int other = load == first ? second : first;
    return values.instruction(branch) instanceof BranchInstruction test
        && test.opcode().name().matches("IF.*[LG][TE]")
        && (load == first || load == second)
        && values.instruction(other) instanceof LoadInstruction
        && values.instruction(candidate) instanceof LoadInstruction
        && slotOf(other) == slotOf(candidate)
        && IntStream.rangeClosed(first + 1, store).allMatch(at -> flow.jumpersTo(at).isEmpty())
        && flow.successors(branch).getFirst() == flow.following(store);
  }

  private int preceding(int at) {
    int before = at - 1;
    while (before > 0 && !(flow.code.get(before) instanceof Instruction)) {
      before--;
    }
    return Math.max(before, flow.first());
  }
}
