package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quarry.runtime.sandbox.WriteTracer.Place;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Lambdas;
import quarry.runtime.sandbox.classes.Reach;

/** Tells whether a value is sure to be an object that the running task has made. */
final class FreshObjects {
  private static final int MAX_STEPS = 200;
  private static final Pattern MAKES =
      Pattern.compile("clone|copyOf.*|to\\w*Array|getBytes|split|noneOf|allOf");

  /** The JDK's methods that give their first operand, or a view of it. */
  private static final Pattern PASSES_ON =
      Pattern.compile(
          "append|insert|reverse|iterator|listIterator|subList|keySet|values|entrySet|asList");

  /** Those that are done with a function when they return. */
  private static final Pattern CALLS_AT_ONCE = Pattern.compile("forEach.*|setAll|ifPresent");

  private final Reach reach;
  private final Map<JobClass, Place> lambdas = new HashMap<>();

  /** The stores to each field, and the calls of each constructor. */
  private final Map<Object, List<Place>> sources = new HashMap<>();

  private int steps;

  /** The last answer holds unless the task was given an object of one of these classes. */
  final Set<JobClass> owners = new HashSet<>();

  FreshObjects(Reach reach) {
    this.reach = reach;
  }

  /** Precedes all questions. */
  void noteLambda(JobClass lambda, Place made) {
    lambdas.put(lambda, made);
  }

  void noteSource(Object member, Place place) {
    sources.computeIfAbsent(member, _ -> new ArrayList<>()).add(place);
  }

  boolean isMadeAt(Place place) {
    owners.clear();
    steps = 0;
    return isFresh(place.method(), place.at(), 0);
  }

  /** With {@code rows} above 0, the question is about the elements so far within an array. */
  private boolean isFresh(JobClass.Method method, int origin, int rows) {
    if (++steps > MAX_STEPS || (rows > 0 && !getsOnlyFresh(method, origin, rows))) {
      return false;
    } else if (origin < 0) {
      return method.name.equals(ConstantDescs.INIT_NAME)
          && !reach.isCalledFromOutside(method)
          && isGivenFresh(method, method.operandOf(origin), rows);
    }
    Instruction made = method.values().instruction(origin);
    return switch (made.opcode()) {
      case ACONST_NULL, NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY -> true;
      case AALOAD -> hasFresh(method, origin, 0, rows + 1);
      default ->
          switch (reach.checker.check(made)) {
            case Checker.OwnCall(JobClass.Method callee) -> givesFresh(callee, rows);
            case Checker.OwnField(JobClass.Field field) -> rows == 0 && holdsFresh(field);
            case Checker.Call _ -> {
              String name = ((InvokeInstruction) made).name().stringValue();
              yield rows == 0
                  && (MAKES.matcher(name).matches()
                      || (PASSES_ON.matcher(name).matches() && hasFresh(method, origin, 0, 0)));
            }
            default -> false;
          };
    };
  }

  private boolean hasFresh(JobClass.Method method, int at, int operand, int rows) {
    List<Set<Integer>> operands =
        reach.classes.isAuthors(method.owner.name) ? method.values().operandsOf(at) : List.of();
    return operand < operands.size()
        && operands.get(operand).stream().allMatch(origin -> isFresh(method, origin, rows));
  }

  private boolean isGivenFresh(Object member, int operand, int rows) {
    return sources.getOrDefault(member, List.of()).stream()
        .allMatch(it -> hasFresh(it.method(), it.at(), operand, rows));
  }

  private boolean getsOnlyFresh(JobClass.Method method, int array, int rows) {
    return method.values().usersOf(array).stream()
        .allMatch(use ->
            switch (method.values().instruction(use.at())) {
              case ArrayStoreInstruction _ ->
                  use.index() == 0 && hasFresh(method, use.at(), 2, rows - 1);
              case InvokeInstruction call -> call.name().equalsString(ConstantDescs.INIT_NAME);
              case FieldInstruction _ -> false;
              default -> true;
            });
  }

  /** A supplier stands for what it gives, since a collector writes to that. */
  private boolean givesFresh(JobClass.Method callee, int rows) {
    if (callee.name.equals(Lambdas.FACTORY)) {
      JobClass.Method get = callee.owner.methods.get("get()Ljava/lang/Object;");
      return get != null && givesFresh(get, rows);
    }
    return (!callee.isVirtual() || callee.owner.is(AccessFlag.FINAL))
        && allTakeFresh(callee, it -> it.opcode() == Opcode.ARETURN, rows);
  }

  private boolean allTakeFresh(JobClass.Method method, Predicate<Instruction> which, int rows) {
    return IntStream.range(0, method.code().size())
        .filter(at -> method.code().get(at) instanceof Instruction it && which.test(it))
        .allMatch(at -> hasFresh(method, at, 0, rows));
  }

  private boolean holdsFresh(JobClass.Field field) {
    if (field.isStatic()) {
      JobClass.Method initialiser = field.owner().perTaskInitialiser();
      Checker.Use store = new Checker.OwnField(field);
      return field.isPerTask()
          && field.is(AccessFlag.FINAL)
          && initialiser != null
          && allTakeFresh(
              initialiser,
              it -> it.opcode() == Opcode.PUTSTATIC && reach.checker.check(it).equals(store),
              0);
    }
    Place made = lambdas.get(field.owner());
    if (made == null) {
      owners.add(field.owner());
      return isGivenFresh(field, 1, 0);
    }
    return hasFresh(made.method(), made.at(), field.owner().instanceFields().indexOf(field), 0)
        && made.method().values().usersOf(made.at()).stream()
            .allMatch(use ->
                made.method().code().get(use.at()) instanceof InvokeInstruction call
                    && reach.checker.check(call) instanceof Checker.Call
                    && CALLS_AT_ONCE.matcher(call.name().stringValue()).matches());
  }
}
