package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Proves that an {@code equals} or a {@code compareTo} finds an object alike with its copy, so that
 * its {@code ==} only spares work. It follows the method as it would run on such twins, and takes
 * both ways wherever it does not know which. Their parts' own comparisons are taken to find so too.
 */
final class Reflexive {
  /** Of an {@code int}. Only its sign matters. */
  private static final Set<Integer> ANY = Set.of(-1, 0, 1);

  private static final int MAX_NESTING = 3;

  /** An instruction, and what the last test for null on the way there has found. */
  private record Step(int at, Set<Integer> tested, boolean wasNull) {}

  private final JobClass.Method method;
  private final DataFlow values;
  private final Reach reach;
  private final Set<Integer> twins;
  private final int nesting;
  private final Set<Step> steps = new HashSet<>();
  private final BitSet reached = new BitSet();

  private Reflexive(JobClass.Method method, Reach reach, int nesting) {
    this.method = method;
    this.reach = reach;
    this.nesting = nesting;
    values = method.values();
    twins = twinsOf(method);
  }

  /** The origins of its last two operands, or none. */
  static Set<Integer> twinsOf(JobClass.Method method) {
    int count = method.operandCount();
    return count < 2
        ? Set.of()
        : Set.of(
            DataFlow.parameter(method.slotOfOperand(count - 2)),
            DataFlow.parameter(method.slotOfOperand(count - 1)));
  }

  /** Whether the method gives for twins just what it gives for one object twice. */
  static boolean holds(JobClass.Method method, Reach reach) {
    return new Reflexive(method, reach, 0)
        .results()
        .equals(Set.of(method.name.equals("equals") ? 1 : 0));
  }

  private Set<Integer> results() {
    steps.add(new Step(values.flow.first(), Set.of(), false));
    for (int known = 0; known != steps.size(); ) {
      known = steps.size();
      steps.forEach(step -> reached.set(step.at()));
      List.copyOf(steps).forEach(this::follow);
    }
    return mayRecover()
        ? ANY
        : reached.stream()
            .filter(at -> values.instruction(at) instanceof ReturnInstruction)
            .boxed()
            .flatMap(at -> values.operandsOf(at).stream())
            .flatMap(result -> signsOf(result).stream())
            .collect(Collectors.toSet());
  }

  /** The handler that a record pattern has only throws again. */
  private boolean mayRecover() {
    Flow flow = values.flow;
    return flow.heads().stream()
        .filter(flow::isHandler)
        .flatMap(handler -> flow.reachable(handler, -1).stream())
        .anyMatch(at -> values.instruction(at) instanceof ReturnInstruction);
  }

  /** Where the instruction leads. A switch whose first case is for the twins' type takes that. */
  private List<Integer> successorsOf(int at) {
    List<SwitchCase> cases =
        switch (values.instruction(at)) {
          case TableSwitchInstruction table -> table.cases();
          case LookupSwitchInstruction lookup -> lookup.cases();
          default -> List.of();
        };
    return cases.stream()
        .filter(it -> it.caseValue() == 0)
        .filter(_ ->
            values.operandsOf(at).stream().flatMap(Set::stream).allMatch(this::findsTheFirstCase))
        .findFirst()
        .map(first -> List.of(values.flow.indexOf(first.target())))
        .orElseGet(() -> values.flow.successors(at));
  }

  private boolean findsTheFirstCase(int origin) {
    List<Set<Integer>> operands = values.operandsOf(origin);
    return operands.size() == 2
        && isWhole(operands.getFirst())
        && signsOf(operands.getLast()).equals(Set.of(0))
        && reach.checker.check(values.instruction(origin))
            instanceof Checker.OwnCall(JobClass.Method finder)
        && finder.name.startsWith(Desugar.HELPER)
        && finder.code().stream()
            .filter(it ->
                it instanceof TypeCheckInstruction
                    || it instanceof InvokeInstruction
                    || it instanceof FieldInstruction)
            .findFirst()
            .filter(first -> first instanceof TypeCheckInstruction test && isOfTheTwins(test))
            .isPresent();
  }

  private void follow(Step step) {
    List<Integer> next = successorsOf(step.at());
    String test = values.instruction(step.at()).opcode().name();
    List<Set<Integer>> operands = values.operandsOf(step.at());
    for (int i = 0; i < next.size(); i++) {
      boolean jumps = i == 0;
      if (!test.startsWith("IF") || operands.isEmpty()) {
        steps.add(new Step(next.get(i), step.tested(), step.wasNull()));
      } else if (test.endsWith("NULL")) {
        boolean isNull = jumps == test.equals("IFNULL");
        Set<Integer> tested = operands.getFirst();
        if (!(isNull && isWhole(tested))
            && (isNull == step.wasNull() || !areAlike(tested, step.tested()))) {
          steps.add(new Step(next.get(i), tested, isNull));
        }
      } else if (signsTested(operands).stream().anyMatch(sign -> passes(test, sign) == jumps)) {
        steps.add(new Step(next.get(i), step.tested(), step.wasNull()));
      }
    }
  }

  private Set<Integer> signsTested(List<Set<Integer>> operands) {
    if (operands.size() == 1) {
      return signsOf(operands.getFirst());
    } else if (!areAlike(operands.getFirst(), operands.getLast())) {
      return ANY;
    }
    // The twins are two objects. An == of their parts is judged by itself.
    return Set.of(isWhole(operands.getFirst()) ? 1 : 0);
  }

  private static boolean passes(String test, int sign) {
    return switch (test.substring(test.length() - 2)) {
      case "EQ" -> sign == 0;
      case "NE" -> sign != 0;
      case "LT" -> sign < 0;
      case "LE" -> sign <= 0;
      case "GT" -> sign > 0;
      default -> sign >= 0;
    };
  }

  private Set<Integer> signsOf(Set<Integer> origins) {
    return origins.stream()
        .filter(origin -> origin < 0 || reached.get(origin))
        .flatMap(origin -> (origin < 0 ? ANY : signsOf(origin)).stream())
        .collect(Collectors.toSet());
  }

  private Set<Integer> signsOf(int origin) {
    Instruction maker = values.instruction(origin);
    List<Set<Integer>> operands = values.operandsOf(origin);
    if (maker instanceof ConstantInstruction constant) {
      return constant.constantValue() instanceof Integer n ? Set.of(Integer.signum(n)) : ANY;
    } else if (maker instanceof TypeCheckInstruction test) {
      return isWhole(operands.getFirst()) && isOfTheTwins(test) ? Set.of(1) : ANY;
    } else if (operands.size() != 2 || !areAlike(operands.getFirst(), operands.getLast())) {
      return ANY;
    } else if (maker instanceof InvokeInstruction call) {
      String name = call.name().stringValue();
      if (isWhole(operands.getFirst())) {
        return resultsOf(call);
      }
      return name.matches("(deepE|e)quals(IgnoreCase)?|containsAll")
          ? Set.of(1)
          : name.matches("compare(To)?") ? Set.of(0) : ANY;
    }
    // A NaN differs from itself.
    return switch (maker.opcode()) {
      case ISUB, LCMP -> Set.of(0);
      case FCMPL, DCMPL -> Set.of(0, -1);
      case FCMPG, DCMPG -> Set.of(0, 1);
      default -> ANY;
    };
  }

  /** For a call that is given the twins themselves. */
  private Set<Integer> resultsOf(InvokeInstruction call) {
    return nesting < MAX_NESTING
            && reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
            && !callee.code().isEmpty()
            && (call.opcode() == Opcode.INVOKESPECIAL || !reach.isOverridden(callee))
        ? new Reflexive(callee, reach, nesting + 1).results()
        : ANY;
  }

  private boolean isOfTheTwins(TypeCheckInstruction test) {
    return isThisATwin()
        && reach.classes.ancestry(method.owner).own().stream()
            .anyMatch(type -> type.type().equals(test.type().asSymbol()));
  }

  private boolean isWhole(Set<Integer> origins) {
    return origins.size() == 1 && twins.containsAll(origins);
  }

  /** Whether the two are worked out in one way, but for which twin they start from. */
  private boolean areAlike(Set<Integer> one, Set<Integer> other) {
    if (one.size() != 1 || other.size() != 1) {
      return false;
    }
    int a = one.iterator().next();
    int b = other.iterator().next();
    if (a < 0 || b < 0) {
      return a == b || (isWhole(one) && isWhole(other));
    }
    List<Set<Integer>> ofA = values.operandsOf(a);
    List<Set<Integer>> ofB = values.operandsOf(b);
    return a == b
        || (isTheirClass(a) && isTheirClass(b))
        || (describe(a).equals(describe(b))
            && ofA.size() == ofB.size()
            && IntStream.range(0, ofA.size())
                .allMatch(i ->
                    ofA.get(i).equals(ofB.get(i))
                        || (ofA.get(i).stream().allMatch(part -> part < a)
                            && areAlike(ofA.get(i), ofB.get(i)))));
  }

  private boolean isTheirClass(int origin) {
    return switch (values.instruction(origin)) {
      case InvokeInstruction call ->
          (call.name().stringValue() + call.type()).equals("getClass()Ljava/lang/Class;")
              && values.operandsOf(origin).size() == 1
              && isWhole(values.operandsOf(origin).getFirst());
      case ConstantInstruction literal ->
          literal.constantValue().equals(method.owner.type())
              && isThisATwin()
              && !reach.hasSubclasses(method.owner);
      default -> false;
    };
  }

  private boolean isThisATwin() {
    return !method.is(AccessFlag.STATIC) && twins.contains(DataFlow.parameter(0));
  }

  /** To call a getter is to read its field. */
  private String describe(int at) {
    Instruction instruction = values.instruction(at);
    if (instruction instanceof InvokeInstruction call
        && call.opcode() == Opcode.INVOKEVIRTUAL
        && Checker.isHashOrText(call.name().stringValue(), call.typeSymbol())) {
      return call.name().stringValue();
    }
    Instruction read =
        reach.checker.check(instruction) instanceof Checker.OwnCall(JobClass.Method callee)
            ? callee.getterOf()
            : null;
    return Formulas.describe(read == null ? instruction : read);
  }
}
