package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Writes down how a {@link Memo} works a value out from its key, in words that do not depend on the
 * method around it. Two memos with one recipe give one key the same value.
 */
final class Recipe {
  /** A longer one, such as that of a value which rests on itself, is like no other. */
  private static final int MAX_STEPS = 1_000;

  private final List<Object> steps = new ArrayList<>();
  private final Memo memo;
  private final DataFlow values;
  private final Formulas formulas;
  private final Reach reach;
  private final List<Set<Integer>> keys;

  /** The values from before the miss, by formula, and the miss's variables, by slot. */
  private final Map<Integer, Integer> inputs = new HashMap<>();

  private final Map<Integer, Integer> variables = new HashMap<>();

  /** The inputs that are made in no one way, such as parameters. */
  private final Set<Integer> given = new HashSet<>();

  private Recipe(Memo memo, List<Set<Integer>> keys, Reach reach) {
    this.memo = memo;
    this.keys = keys;
    this.reach = reach;
    values = memo.method.values();
    formulas = new Formulas(values, Set.of());
  }

  /** {@code keys} has the origins of each part of the key. */
  static List<Object> of(Memo memo, List<Set<Integer>> keys, Reach reach) {
    var recipe = new Recipe(memo, keys, reach);
    recipe.addTest();
    recipe.addMiss();
    // What is not the key itself is known only by how the key is made from it.
    if (!recipe.given.isEmpty() && !memo.grows()) {
      Set<Integer> used = Set.copyOf(recipe.given);
      recipe.given.clear();
      keys.forEach(recipe::addMaking);
      if (!recipe.given.containsAll(used)) {
        recipe.steps.add(memo);
      }
    }
    return recipe.steps;
  }

  /** Two memos must also agree on which entries are still to be worked out. */
  private void addTest() {
    int test = memo.test().at();
    String opcode = values.instruction(test).opcode().name();
    List<Set<Integer>> operands = values.operandsOf(test);
    boolean missJumps = values.flow.successors(test).getFirst() == memo.start().at();
    boolean holds = missJumps == WayValues.jumpsIf(opcode);
    boolean asksForKey =
        operands.stream()
            .flatMap(Set::stream)
            .filter(at -> at >= 0)
            .map(values::instruction)
            .anyMatch(it ->
                it.opcode() == Opcode.ACONST_NULL
                    || (it instanceof InvokeInstruction call
                        && call.name().equalsString("containsKey")));
    if (memo.store.kind() != FieldUses.Kind.FILL && !memo.grows()) {
      steps.add(List.of(WayValues.relationOf(opcode), holds));
      if (!asksForKey && !opcode.endsWith("NULL")) {
        operands.forEach(this::addInput);
      }
    }
  }

  private void addMiss() {
    if (memo.store.kind() == FieldUses.Kind.FILL) {
      addInput(values.operandsOf(memo.test().at()).getLast());
      return;
    }
    int start = memo.start().at();
    for (int at : memo.miss.stream().toArray()) {
      int second = values.flow.following(at);
      if (makesAPart(second) || makesAPart(values.flow.following(second))) {
        continue;
      } else if (partMadeAt(at) >= 0) {
        steps.add("key " + partMadeAt(at));
        continue;
      }
      add(
          values.instruction(at),
          new HashSet<>(),
          slot -> {
            if (!variables.containsKey(slot)
                && CarriedLocals.isRead(values.flow, slot, List.of(start))) {
              addInput(values.frameAt(start).get(slot));
            }
            return variables.computeIfAbsent(slot, _ -> variables.size());
          });
      addJumps(values.flow, at, memo.miss);
    }
  }

  /** The part of the key that the instruction loads, or works out as in {@code n - 1}; or -1. */
  private int partMadeAt(int at) {
    if (values.instruction(at) instanceof LoadInstruction load && isSteady(at)) {
      return partOf(values.frameAt(memo.start().at()).get(load.slot()));
    }
    return makesAPart(at) ? partOf(Set.of(at)) : -1;
  }

  /** Whether it gives a part of the key from the two instructions before it. */
  private boolean makesAPart(int at) {
    Flow flow = values.flow;
    return memo.miss.get(at)
        && values.instruction(at) instanceof OperatorInstruction
        && values.operandsOf(at).size() == 2
        && isSteady(flow.preceding(at))
        && isSteady(flow.preceding(flow.preceding(at)))
        && flow.jumpersTo(at).isEmpty()
        && flow.jumpersTo(flow.preceding(at)).isEmpty()
        && partOf(Set.of(at)) >= 0;
  }

  /** Whether it pushes a constant, or a variable that the miss leaves alone. */
  private boolean isSteady(int at) {
    return values.instruction(at) instanceof LoadInstruction load
        ? memo.miss.stream()
            .mapToObj(values::instruction)
            .noneMatch(it ->
                (it instanceof StoreInstruction store && store.slot() == load.slot())
                    || (it instanceof IncrementInstruction step && step.slot() == load.slot()))
        : values.instruction(at) instanceof ConstantInstruction;
  }

  private int partOf(Set<Integer> origins) {
    return keys.stream().map(formulas::of).toList().indexOf(formulas.of(origins));
  }

  /** A target is named by how many of those instructions precede it. */
  private void addJumps(Flow flow, int at, BitSet among) {
    if (flow.isGoto(at) || flow.successors(at).size() > 1) {
      flow.successors(at)
          .forEach(to -> steps.add(among.get(to) ? among.get(0, to).cardinality() : -1));
    }
  }

  private void addBody(JobClass.Method body, Set<JobClass.Method> entered) {
    Flow flow = new Flow(body.code());
    BitSet all = new BitSet();
    for (int at = flow.first(); at < flow.code.size(); at = flow.following(at)) {
      all.set(at);
    }
    for (int at : all.stream().toArray()) {
      add(flow.code.get(at), entered, slot -> slot);
      addJumps(flow, at, all);
    }
  }

  private void addInput(Set<Integer> origins) {
    int part = partOf(origins);
    if (part >= 0) {
      steps.add("key " + part);
    } else {
      addMaking(origins);
    }
  }

  private void addMaking(Set<Integer> origins) {
    int formula = formulas.of(origins);
    int origin = origins.size() == 1 ? origins.iterator().next() : -1;
    if (origin < 0 || values.instruction(origin) instanceof IncrementInstruction) {
      // An object that is no part of the key has no state that the miss uses.
      boolean isThis =
          origins.equals(Set.of(DataFlow.parameter(0)))
              && memo.method.operandCount() > memo.method.type.parameterCount();
      steps.add(isThis ? "this" : "input " + inputs.computeIfAbsent(formula, _ -> inputs.size()));
      given.addAll(isThis ? Set.of() : Set.of(formula));
    } else if (inputs.containsKey(formula) && steps.size() > MAX_STEPS) {
      steps.add(memo);
    } else {
      inputs.putIfAbsent(formula, inputs.size());
      add(values.instruction(origin), new HashSet<>(), slot -> slot);
      formulas.partsOf(origin).forEach(this::addInput);
    }
  }

  /** Two lambdas are alike if their code is. */
  private void add(Object element, Set<JobClass.Method> entered, IntFunction<Integer> variable) {
    switch (element) {
      case LoadInstruction load -> steps.add("load " + variable.apply(load.slot()));
      case StoreInstruction store -> steps.add("store " + variable.apply(store.slot()));
      case IncrementInstruction step ->
          steps.add(describe(step) + " " + variable.apply(step.slot()));
      case FieldInstruction field when field.owner().asInternalName().contains(Lambdas.NAME_PART) ->
          steps.add(field.name().stringValue());
      case Instruction call
          when reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
              && callee.name.matches("(lambda|desugared)\\$.*") ->
          bodiesOf(callee).filter(entered::add).toList().forEach(body -> addBody(body, entered));
      case Instruction other -> steps.add(describe(other));
      default -> {}
    }
  }

  private static Stream<JobClass.Method> bodiesOf(JobClass.Method callee) {
    return callee.name.equals(Lambdas.FACTORY)
        ? callee.owner.methods.values().stream()
            .filter(each -> each.isVirtual() && !Checker.isHashOrText(each.name, each.type))
        : Stream.of(callee);
  }

  /** With all that the instruction holds, but for slots and the targets of jumps. */
  static String describe(Instruction instruction) {
    return Formulas.describe(instruction)
        + switch (instruction) {
          case IncrementInstruction step -> step.constant();
          case TypeCheckInstruction check -> check.type().asInternalName();
          case TableSwitchInstruction table -> valuesOf(table.cases());
          case LookupSwitchInstruction lookup -> valuesOf(lookup.cases());
          default -> "";
        };
  }

  private static List<Integer> valuesOf(List<SwitchCase> cases) {
    return cases.stream().map(SwitchCase::caseValue).toList();
  }
}
