package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quarry.runtime.sandbox.DataFlow.Operand;

/**
 * Decides whether all that a {@link Memo}'s region takes from the rest of its method is the key's.
 */
final class MemoInputs {
  /** The instructions outside the region that work its inputs out. */
  final BitSet early = new BitSet();

  private final JobClass.Method method;
  private final DataFlow values;
  private final BitSet region;
  private final MemoKey key;
  private final Reach reach;
  private final CodeWalk tasks;
  private final Set<Site> followed = new HashSet<>();
  private int test;
  private boolean repeats;

  MemoInputs(JobClass.Method method, BitSet region, MemoKey key, Reach reach, CodeWalk tasks) {
    this.method = method;
    this.region = region;
    this.key = key;
    this.reach = reach;
    this.tasks = tasks;
    values = method.values();
  }

  /**
   * {@code memoTest} is the instruction that tells a hit from a miss. The region of a list that
   * grows is a loop, with a turn for each miss.
   */
  boolean followFromKey(int memoTest, boolean isLoop) {
    repeats = isLoop;
    test = memoTest;
    return region.stream().allMatch(this::needsOnlyTheKey);
  }

  private boolean needsOnlyTheKey(int at) {
    return key.determines(at)
        || IntStream.range(0, values.operandsOf(at).size())
            .allMatch(index -> followsFromKey(new Operand(at, index)));
  }

  private boolean followsFromKey(Operand operand) {
    Set<Integer> origins = values.operandsOf(operand.at()).get(operand.index());
    Set<Integer> outside =
        origins.stream().filter(o -> o < 0 || !region.get(o)).collect(Collectors.toSet());
    // The function of computeIfAbsent is all of its region, and is chosen outside.
    boolean isChosenOutside = (operand.at() == test ? origins : outside).size() > 1;
    return key.determines(origins)
        || key.determinesAsOne(values.merges.entering(origins, region))
        || (outside.stream().allMatch(origin -> followsFromKey(origin, operand))
            && (!isChosenOutside || isChosenByKey(origins, operand.at())));
  }

  private boolean followsFromKey(int origin, Operand user) {
    if (key.determines(origin)) {
      return true;
    } else if (origin < 0) {
      return origin == DataFlow.parameter(0)
          && !method.is(AccessFlag.STATIC)
          && (isStateless(method.owner) || !showsItsObject(method, user));
    }
    Instruction maker = values.instruction(origin);
    return maker instanceof ConstantInstruction
        || (maker.opcode() != Opcode.IINC && isEarlyWork(origin) && isFilledFromKey(origin));
  }

  private boolean isEarlyWork(int at) {
    if (at == test || region.get(at) || early.get(at)) {
      return true;
    }
    early.set(at);
    return needsOnlyTheKey(at);
  }

  /**
   * A new object, or what a call gives, may be changed before the region takes it, or show
   * afterwards whether there was a miss.
   */
  private boolean isFilledFromKey(int origin) {
    ClassDesc type = method.castTypeOf(origin);
    Instruction maker = values.instruction(origin);
    boolean mayChange =
        maker instanceof InvokeInstruction
            ? type.isArray() || StaticTypes.mayBeMutable(type, reach.classes)
            : maker.opcode().name().contains("NEW");
    if (mayChange && repeats && mayChangeBetweenTurns(origin)) {
      return false;
    }
    Flow flow = values.flow;
    return !mayChange
        || values.usersOf(origin).stream()
            .map(Operand::at)
            .filter(at -> at != test && !region.get(at))
            .allMatch(at -> !flow.reachable(origin, at).get(test) && isEarlyWork(at));
  }

  /** A lambda has only what it captures. */
  private boolean mayHaveState(int origin) {
    if (origin >= 0
        && values.instruction(origin) instanceof InvokeInstruction call
        && call.name().equalsString(Lambdas.FACTORY)) {
      return values.operandsOf(origin).stream()
          .flatMap(Set::stream)
          .anyMatch(it -> it >= origin || mayHaveState(it));
    }
    return MemoKey.mayChange(method, origin, reach.classes);
  }

  private boolean mayChangeBetweenTurns(int origin) {
    return mayHaveState(origin)
        && values.usersOf(origin).stream()
            .filter(user -> region.get(user.at()))
            .map(user -> values.instruction(user.at()).opcode())
            .anyMatch(use -> !use.name().matches("[BCSILFD]ALOAD|ARRAYLENGTH"));
  }

  /** Whether each branch that decides which of those origins the user gets needs only the key. */
  private boolean isChosenByKey(Set<Integer> origins, int user) {
    Flow flow = values.flow;
    for (int at = flow.first(); at < flow.code.size(); at = flow.following(at)) {
      int branch = at;
      List<Integer> sides = flow.successors(branch);
      if (sides.size() > 1
          && sides.stream()
                  .filter(side -> flow.reachable(side, -1).get(user))
                  .map(side -> flow.reachable(side, branch))
                  .map(side -> origins.stream().filter(o -> o >= 0 && side.get(o)).toList())
                  .distinct()
                  .count()
              > 1
          && !isEarlyWork(branch)) {
        return false;
      }
    }
    return true;
  }

  /** Whether all of its objects behave alike. */
  private boolean isStateless(JobClass type) {
    return !reach.classes.isEnum(type)
        && reach.classes.ancestry(type).own().stream().allMatch(t -> t.instanceFields().isEmpty())
        && !reach.hasSubclasses(type);
  }

  /** Whether this use of the method's own object may learn more of it than the key says. */
  private boolean showsItsObject(JobClass.Method in, Operand user) {
    Instruction instruction = in.values().instruction(user.at());
    Checker.Use use = reach.checker.check(instruction);
    if (instruction.opcode() == Opcode.GETFIELD) {
      return !isInKey((FieldInstruction) instruction);
    } else if (use instanceof Checker.OwnField(JobClass.Field field)
        && field.owner().name.contains(Lambdas.NAME_PART)) {
      return tasks.accessesOf(field).stream()
          .anyMatch(read -> read.instruction().opcode() == Opcode.GETFIELD && showsItsObject(read));
    } else if (use instanceof Checker.OwnCall) {
      List<JobClass.Method> targets = tasks.targetsOf((InvokeInstruction) instruction);
      return (targets.size() > 1 && user.index() == 0)
          || targets.stream()
              .anyMatch(callee ->
                  showsItsObject(
                      new Site(callee, DataFlow.parameter(callee.slotOfOperand(user.index())))));
    }
    // A method reference checks its receiver for null.
    return !(instruction instanceof InvokeInstruction call
        && call.name().equalsString("requireNonNull")
        && in.values().usersOf(user.at()).isEmpty());
  }

  /** The site's index is the value's origin. */
  private boolean showsItsObject(Site value) {
    return followed.add(value)
        && !value.method().code().isEmpty()
        && value.method().values().usersOf(value.at()).stream()
            .anyMatch(user -> showsItsObject(value.method(), user));
  }

  private boolean isInKey(FieldInstruction read) {
    return values.usersOf(DataFlow.parameter(0)).stream()
        .anyMatch(user ->
            values.instruction(user.at()) instanceof FieldInstruction own
                && own.name().equals(read.name())
                && key.determines(user.at()));
  }
}
