package quarry.runtime.sandbox;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.DataFlow.Operand;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;

/**
 * Proves that nothing which tasks write to a field ever shows, as with a forgotten counter. No
 * check at run time stands behind this, so whatever it does not know counts as a read. Old contents
 * also show by what is null, by what throws, and by which object a write goes to.
 */
final class NeverRead {
  /**
   * The methods, with their numbers of arguments, that show what their object holds only by their
   * results and by what they pass to a function.
   */
  private static final Pattern BLIND =
      Pattern.compile(
          "(add|addAll|addFirst|addLast|offer|push|append|addAndGet|getAndAdd|updateAndGet)1"
              + "|(clear|(in|de)crementAndGet|getAnd(In|De)crement)0|accumulateAndGet2|merge3");

  /** The JDK's methods that change nothing, and neither throw nor give null for some values. */
  private static final Pattern TOTAL =
      Pattern.compile(
          "java/lang/(Integer|Long|Double|Float|Math)\\.(sum|max|min)|java/lang/String\\.concat"
              + "|java/math/Big\\w+\\.(add|max|min)");

  private static final Pattern PLAIN_OBJECTS =
      Pattern.compile(
          "java/util/(ArrayList|LinkedList|(Linked)?Hash(Set|Map)|concurrent/atomic/Atomic(Long|Integer))"
              + "|java/lang/StringBuilder");

  /** A lambda's method calls a bridge, which calls its body. */
  private static final int FUNCTION_DEPTH = 4;

  private static final int THE_FIELD = Integer.MAX_VALUE;

  private final FieldUses of;
  private final Reach reach;
  private final Callees callees;
  private final List<Use> writes;

  /** The uses that give an element which is then written to. */
  private final List<Use> openings = new ArrayList<>();

  /** Whether old boxes go into arithmetic, where a null or one of another class would throw. */
  private boolean unboxes;

  NeverRead(FieldUses of, Reach reach, Callees callees) {
    this.of = of;
    this.reach = reach;
    this.callees = callees;
    writes = of.writes();
  }

  boolean holds() {
    return of.all.stream().allMatch(use -> isBlind(use) && hidesItsResult(use))
        && (!unboxes || storesOneKindOfBox())
        && openings.stream().allMatch(this::givesALikeElementToEveryTask);
  }

  /** Whether it is known to show the old contents by its result alone. */
  private boolean isBlind(Use use) {
    if (use.kind() == Kind.GET) {
      // A write through a variable depends on which object it holds, if any.
      return of.field.type().isPrimitive() || Conversions.isBox(of.field.type());
    } else if (use.kind() == Kind.READ) {
      return use.site().instruction() instanceof FieldInstruction read
          && read.typeSymbol().isPrimitive();
    } else if (use.kind() == Kind.ESCAPE) {
      return false;
    }
    if (!(use.site().instruction() instanceof InvokeInstruction call)) {
      return true;
    }
    if (call.opcode() == Opcode.INVOKESTATIC || use.operand() != 0) {
      return use.kind() == Kind.STORE && !use.called().contains("etAll");
    }
    String owner = call.owner().asInternalName();
    boolean isKnown =
        switch (use.kind()) {
          case UPDATE -> BLIND.matcher(use.called() + (use.operands() - 1)).matches();
          case LOOKUP -> owner.endsWith("Map");
          default -> true;
        };
    if (!isKnown || owner.startsWith("java/nio/") || !of.keepsContracts(call)) {
      return false;
    }
    List<ClassDesc> types = call.typeSymbol().parameterList();
    if (types.isEmpty() || !types.getLast().descriptorString().contains("/function/")) {
      return true;
    }
    unboxes |= use.called().equals("merge");
    return !owner.endsWith("Reference") && objectsMadeByTheFunctionOf(use).isPresent();
  }

  private boolean hidesItsResult(Use use) {
    Site site = use.site();
    DataFlow values = site.method().values();
    if (use.called().equals("append") || !givesAnObject(site.instruction())) {
      return use.called().equals("append") || onlyFeedsItself(site, site);
    } else if (use.kind() == Kind.GET || use.called().equals("getOrDefault")) {
      unboxes = true;
      return onlyFeedsItself(site, site);
    }
    List<Operand> users = values.usersOf(site.at());
    if (users.isEmpty()) {
      return values.instruction(values.flow.following(site.at())).opcode() == Opcode.POP;
    }
    openings.add(use);
    return (use.kind() == Kind.LOOKUP || use.kind() == Kind.FILL)
        && users.stream().allMatch(user -> user.index() == 0 && isWrite(site.method(), user));
  }

  private static boolean givesAnObject(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction call -> !call.typeSymbol().returnType().isPrimitive();
      case FieldInstruction access ->
          access.opcode().name().startsWith("GET") && !access.typeSymbol().isPrimitive();
      default -> instruction.opcode() == Opcode.AALOAD;
    };
  }

  private boolean isWrite(JobClass.Method method, Operand user) {
    return writes.stream().anyMatch(use -> use.site().equals(new Site(method, user.at())));
  }

  /** Whether what comes of that read only ever goes back into the field, and as a value. */
  private boolean onlyFeedsItself(Site read, Site site) {
    DataFlow values = site.method().values();
    for (Operand user : values.usersOf(site.at())) {
      var next = new Site(site.method(), user.at());
      boolean computes =
          isArithmetic(next.instruction()) || (isDivision(next.instruction()) && user.index() == 0);
      boolean feeds =
          computes
              ? user.at() > site.at() && onlyFeedsItself(read, next)
              : isWrite(site.method(), user) && storesBack(read, next, user.index());
      if (!feeds) {
        return false;
      }
    }
    return true;
  }

  /** A helper that is given the field's object may be given another one too. */
  private boolean storesBack(Site read, Site write, int operand) {
    List<Set<Integer>> operands = write.method().values().operandsOf(write.at());
    if (operand != operands.size() - 1) {
      return false;
    } else if (isAccess(write.instruction())) {
      return true;
    }
    Optional<Integer> target = holderOf(write);
    return target.isPresent() && (target.get() == THE_FIELD || target.equals(holderOf(read)));
  }

  /** Where the object or outermost array that it works on comes from: the field, or a parameter. */
  private Optional<Integer> holderOf(Site site) {
    DataFlow values = site.method().values();
    List<Set<Integer>> operands = values.operandsOf(site.at());
    if (isAccess(site.instruction())) {
      return Optional.of(THE_FIELD);
    } else if (operands.isEmpty() || operands.getFirst().size() != 1) {
      return Optional.empty();
    }
    int origin = operands.getFirst().iterator().next();
    if (origin < 0) {
      return Optional.of(origin);
    }
    Instruction maker = values.instruction(origin);
    return origin < site.at() && (isAccess(maker) || maker instanceof ArrayLoadInstruction)
        ? holderOf(new Site(site.method(), origin))
        : Optional.empty();
  }

  private boolean isAccess(Instruction instruction) {
    return instruction instanceof FieldInstruction
        && reach.checker.check(instruction) instanceof Checker.OwnField(JobClass.Field field)
        && field.equals(of.field);
  }

  private boolean storesOneKindOfBox() {
    Set<ClassDesc> kinds = new HashSet<>();
    for (Use write : writes) {
      if (write.kind() == Kind.ASSIGN || write.kind() == Kind.STORE || write.kind() == Kind.FILL) {
        Optional<ClassDesc> box = boxMadeFor(write.site());
        if (box.isEmpty()) {
          return false;
        }
        kinds.add(box.get());
      }
    }
    return kinds.size() <= 1;
  }

  private static Optional<ClassDesc> boxMadeFor(Site store) {
    DataFlow values = store.method().values();
    for (int at = store.at(); at > 0 && values.flow.jumpersTo(at).isEmpty(); ) {
      if (values.flow.code.get(--at) instanceof Instruction last
          && !last.opcode().name().startsWith("DUP")) {
        return last instanceof InvokeInstruction call
                && isBoxing(call)
                && !call.typeSymbol().returnType().isPrimitive()
                && values.flow.jumpersTo(at + 1).isEmpty()
            ? Optional.of(call.typeSymbol().returnType())
            : Optional.empty();
      }
    }
    return Optional.empty();
  }

  /** It is the initialisers' own, or else one that the table made, always of the same class. */
  private boolean givesALikeElementToEveryTask(Use opening) {
    return writes.stream()
        .filter(write -> write.direct() == opening.direct())
        .allMatch(write ->
            write.kind() == Kind.FILL
                && opening.kind() == Kind.FILL
                && objectsMadeByTheFunctionOf(write).equals(objectsMadeByTheFunctionOf(opening))
                && objectsMadeByTheFunctionOf(write).orElseThrow().size() == 1);
  }

  /** Empty unless it is a lambda that cannot throw, and has no effect but its result. */
  private Optional<List<String>> objectsMadeByTheFunctionOf(Use call) {
    JobClass.Method body = FieldUses.functionOf(call.site(), callees);
    List<String> made = new ArrayList<>();
    return body != null
            && body.owner.instanceFields().stream().allMatch(field -> field.type().isPrimitive())
            && isTotal(body, made, FUNCTION_DEPTH)
        ? Optional.of(made)
        : Optional.empty();
  }

  private boolean isTotal(JobClass.Method method, List<String> made, int depth) {
    if (depth == 0 || method.code().isEmpty()) {
      return false;
    }
    for (int at = 0; at < method.code().size(); at++) {
      CodeElement element = method.code().get(at);
      boolean isTotal =
          switch (element) {
            case LoadInstruction _, StoreInstruction _, StackInstruction _ -> true;
            case ReturnInstruction _ -> true;
            case ConstantInstruction constant -> constant.opcode() != Opcode.ACONST_NULL;
            case FieldInstruction capture ->
                method.owner.name.contains(Lambdas.NAME_PART)
                    && capture.opcode() == Opcode.GETFIELD;
            case BranchInstruction branch ->
                made.isEmpty() && method.values().flow.indexOf(branch.target()) > at;
            case NewObjectInstruction creation ->
                isPlain(creation.className().asInternalName())
                    && (method.name.startsWith("lambda$") || method.name.startsWith(Desugar.HELPER))
                    && isResult(method, at)
                    && made.add(creation.className().asInternalName());
            case InvokeInstruction call -> isTotal(call, made, depth);
            case Instruction other -> isArithmetic(other) || other.opcode() == Opcode.CHECKCAST;
            default -> true;
          };
      if (!isTotal) {
        return false;
      }
    }
    return true;
  }

  private boolean isTotal(InvokeInstruction call, List<String> made, int depth) {
    String owner = call.owner().asInternalName();
    if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)) {
      return !callee.isVirtual() && isTotal(callee, made, depth - 1);
    }
    return call.name().equalsString("<init>")
        ? call.typeSymbol().parameterCount() == 0
        : isBoxing(call) || TOTAL.matcher(owner + "." + call.name().stringValue()).matches();
  }

  private boolean isPlain(String type) {
    return PLAIN_OBJECTS.matcher(type).matches()
        || (type.equals("java/util/TreeSet") && of.keys().innerOnesSortQuietly());
  }

  /** Whether the method returns the value with this origin, and never another. */
  private static boolean isResult(JobClass.Method method, int origin) {
    DataFlow values = method.values();
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof ReturnInstruction
          && !values.operandsOf(at).equals(List.of(Set.of(origin)))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isBoxing(InvokeInstruction call) {
    List<ClassDesc> taken = call.typeSymbol().parameterList();
    return Conversions.isBox(call.owner().asSymbol())
        && (call.name().equalsString("valueOf")
            ? taken.size() == 1 && taken.getFirst().isPrimitive()
            : call.name().stringValue().endsWith("Value"));
  }

  private static boolean isArithmetic(Instruction instruction) {
    return instruction instanceof ConvertInstruction
        || (instruction instanceof OperatorInstruction
            && instruction.opcode() != Opcode.ARRAYLENGTH
            && !isDivision(instruction));
  }

  private static boolean isDivision(Instruction instruction) {
    return instruction.opcode().name().matches("[IL](DIV|REM)");
  }
}
