package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a record that a continuation captures or is given, to find the components that it reads.
 * A record that goes anywhere else than into a known method or a lambda may be read whole.
 */
final class PartsRead {
  private static final int MAX_PLACES = 256;
  private static final String STEP = ")Lquarry/api/Step;";

  /** The value with that origin. */
  private record Place(JobClass.Method method, int origin) {}

  private final Reach reach;
  private final Set<Place> seen = new HashSet<>();
  private final ArrayDeque<Place> open = new ArrayDeque<>();
  private final Set<String> components = new HashSet<>();

  private PartsRead(Reach reach) {
    this.reach = reach;
  }

  /** By the index of each capture that a continuation or a maker of tasks does not read whole. */
  static Map<Integer, Set<String>> ofCaptures(JobClass type, Reach reach) {
    Map<Integer, Set<String>> all = new HashMap<>();
    List<JobClass.Field> captures = type.instanceFields();
    boolean isForTheEngine =
        isLambda(type)
            && (resumeOf(type) != null
                || type.interfaceNames.contains("java/util/function/IntFunction"));
    for (int i = 0; isForTheEngine && i < captures.size(); i++) {
      PartsRead read = new PartsRead(reach);
      if (!captures.get(i).type().isPrimitive() && read.addCapture(type, i) && read.follow()) {
        all.put(i, Set.copyOf(read.components));
      }
    }
    return Map.copyOf(all);
  }

  /** The same for its parameters. */
  static Map<Integer, Set<String>> ofInputs(JobClass type, Reach reach) {
    Map<Integer, Set<String>> all = new HashMap<>();
    JobClass.Method resume = isLambda(type) ? resumeOf(type) : null;
    for (int i = 0; resume != null && i < resume.type.parameterCount(); i++) {
      PartsRead read = new PartsRead(reach);
      if (read.addOperand(resume, i + 1) && read.follow()) {
        all.put(i, Set.copyOf(read.components));
      }
    }
    return Map.copyOf(all);
  }

  private static boolean isLambda(JobClass type) {
    return type.name.contains(Lambdas.NAME_PART);
  }

  private static JobClass.@Nullable Method resumeOf(JobClass lambda) {
    JobClass.Method ofOne = lambda.methods.get("resume(Ljava/lang/Object;" + STEP);
    return ofOne != null
        ? ofOne
        : lambda.methods.get("resume(Ljava/lang/Object;Ljava/lang/Object;" + STEP);
  }

  // Each of these gives false if the record gets out of sight.

  private boolean follow() {
    while (!open.isEmpty()) {
      Place place = open.remove();
      for (DataFlow.Operand user : place.method.values().usersOf(place.origin)) {
        if (!use(place.method, user)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean use(JobClass.Method method, DataFlow.Operand user) {
    Instruction instruction = method.values().instruction(user.at());
    if (instruction instanceof InvokeInstruction call) {
      return reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)
          ? isUnusedGetter(callee, method, user) || pass(callee, user.index())
          : call.owner().name().equalsString("java/util/Objects")
              && call.name().equalsString("requireNonNull")
              && user.index() == 0
              && add(method, user.at());
    } else if (instruction instanceof FieldInstruction access
        && access.opcode() == Opcode.GETFIELD
        && reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)) {
      components.add(field.id());
      return true;
    }
    return Set.of(Opcode.IFNULL, Opcode.IFNONNULL, Opcode.INSTANCEOF)
        .contains(instruction.opcode());
  }

  /** A record pattern calls every accessor, whichever values are used. */
  private static boolean isUnusedGetter(
      JobClass.Method callee, JobClass.Method caller, DataFlow.Operand call) {
    return callee.owner.isRecord()
        && callee.getterOf() != null
        && caller.values().usersOf(call.at()).isEmpty();
  }

  private boolean pass(JobClass.Method callee, int operand) {
    if (isLambda(callee.owner) && callee.name.equals(Lambdas.FACTORY)) {
      return addCapture(callee.owner, operand);
    }
    return (!callee.isVirtual() || callee.owner.is(AccessFlag.FINAL))
        && addOperand(callee, operand);
  }

  private boolean addOperand(JobClass.Method method, int operand) {
    return reach.isReached(method)
        && !method.code().isEmpty()
        && add(method, DataFlow.parameter(method.slotOfOperand(operand)));
  }

  /** Only a lambda's own methods can name its fields. */
  private boolean addCapture(JobClass lambda, int index) {
    if (index >= lambda.instanceFields().size()) {
      return false;
    }
    String name = lambda.instanceFields().get(index).model().fieldName().stringValue();
    boolean inSight = true;
    for (JobClass.Method method : lambda.methods.values()) {
      for (int at = 0; at < method.code().size(); at++) {
        if (method.code().get(at) instanceof FieldInstruction access
            && access.opcode() == Opcode.GETFIELD
            && access.name().equalsString(name)) {
          inSight &= add(method, at);
        }
      }
    }
    return inSight;
  }

  private boolean add(JobClass.Method method, int origin) {
    Place place = new Place(method, origin);
    if (seen.add(place)) {
      open.add(place);
    }
    return seen.size() <= MAX_PLACES;
  }
}
