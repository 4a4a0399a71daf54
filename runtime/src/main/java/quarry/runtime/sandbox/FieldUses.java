package quarry.runtime.sandbox;

import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.DataFlow.Operand;

/**
 * What some code does with one field and with what it holds, followed through variables, arguments
 * and results. Where it loses sight of the value, or does not know a call, the use may both read
 * and write. {@link #writes} has only the known writes, so it is a hint and proves nothing.
 */
final class FieldUses {
  /** What one instruction does. */
  enum Kind {
    /** Reads the variable itself. */
    GET,
    ASSIGN,
    /** Reads by key or index. */
    LOOKUP,
    /** Writes by key or index, or fills a range of an array. */
    STORE,
    /** {@code computeIfAbsent}. */
    FILL,
    /** Makes the old contents irrelevant. */
    RESET,
    UPDATE,
    /** Reads it, and may change it too unless it is an array. */
    READ,
    /** Goes where this class cannot follow. */
    ESCAPE;

    boolean writes() {
      return this == ASSIGN || this == STORE || this == FILL || this == RESET || this == UPDATE;
    }
  }

  /** {@code direct} is false for a use of an element. The rows of an array count as the array. */
  record Use(Site site, int operand, Kind kind, boolean direct) {
    String called() {
      return site.instruction() instanceof InvokeInstruction call ? call.name().stringValue() : "";
    }

    /** Whether it leaves nothing of what the field's own object held. */
    boolean resets() {
      return direct && overwrites();
    }

    /** The same for whichever object it uses. */
    boolean overwrites() {
      return kind == Kind.RESET
          || (kind == Kind.STORE && called().matches("fill|setAll") && operands() == 2);
    }

    /** How many the instruction takes, counting a receiver. */
    int operands() {
      return site.method().values().operandsOf(site.at()).size();
    }
  }

  /** {@code dimensions} are those left of the field's array type; -1 stands for an element. */
  private record Value(JobClass.Method method, int origin, int dimensions) {}

  private static final Pattern UPDATES =
      Pattern.compile(
          "(add|remove|append|put|set|compute|poll|offer|delete|replace|getAnd|next[A-Z]).*|.*AndGet"
              + "|merge|push|pop|compareAndSet|insert|reverse|sort|update|digest|flip|clear|reset"
              + "|and|andNot|or|xor|retainAll");

  /** A {@link Reset} tries one seed, which stands for all only in its generators. */
  private static final String COMMONS_MATH = "org/apache/commons/math3/";

  final JobClass.Field field;

  /** How many levels of its array stay in place. Rows that are replaced count as elements. */
  int dimensions;

  /** In the order of the walk. */
  final List<Use> all = new ArrayList<>();

  private final Reach reach;
  private final Callees callees;
  private final CodeWalk walk;
  private final Set<Value> followed = new HashSet<>();

  /** Of the largest rows that are replaced. */
  private int replacedDimensions;

  FieldUses(JobClass.Field field, Reach reach, Callees callees, CodeWalk walk) {
    this.field = field;
    this.reach = reach;
    this.callees = callees;
    this.walk = walk;
    List<Site> sites =
        walk.accessesOf(field).stream()
            .filter(site -> field.isStatic() || !site.method().name.equals("<init>"))
            .toList();
    boolean assigned = sites.stream().anyMatch(FieldUses::assigns);
    dimensions = dimensionsOf(field.type());
    do {
      dimensions -= replacedDimensions;
      replacedDimensions = 0;
      all.clear();
      followed.clear();
      sites.forEach(site -> addAccess(site, assigned));
    } while (replacedDimensions > 0);
    all.sort(Comparator.comparingInt(use -> walk.orderOf(use.site())));
    keepOneKindOfReset();
  }

  private void addAccess(Site site, boolean assigned) {
    if (assigned) {
      all.add(new Use(site, 0, assigns(site) ? Kind.ASSIGN : Kind.GET, true));
    }
    if (!assigns(site) && mayChange(field.type())) {
      follow(new Value(site.method(), site.at(), dimensions));
    }
  }

  boolean has(Kind kind) {
    return all.stream().anyMatch(use -> use.kind() == kind);
  }

  /** The uses, with what a lambda does with the value in place of its being captured. */
  Stream<Use> withinLambdas() {
    return withinLambdas(new HashSet<>());
  }

  private Stream<Use> withinLambdas(Set<JobClass.Field> captures) {
    return all.stream()
        .filter(use ->
            !(use.called().equals("requireNonNull")
                && use.site().method().values().usersOf(use.site().at()).isEmpty()))
        .flatMap(use -> {
          if (!(use.direct()
              && use.kind() == Kind.ESCAPE
              && reach.checker.check(use.site().instruction())
                  instanceof Checker.OwnField(JobClass.Field capture)
              && capture.owner().name.contains(Lambdas.NAME_PART))) {
            return Stream.of(use);
          }
          return captures.add(capture)
              ? new FieldUses(capture, reach, callees, walk).withinLambdas(captures)
              : Stream.empty();
        });
  }

  List<Use> writes() {
    return all.stream().filter(use -> use.kind().writes()).toList();
  }

  /** Whether nothing that is written ever gets out again, as with a forgotten counter. */
  boolean isNeverRead() {
    return new NeverRead(this, reach, callees).holds();
  }

  TableKeys keys() {
    return keysOf(all);
  }

  TableKeys keysOf(List<Use> uses) {
    return new TableKeys(field, uses, reach, callees);
  }

  /** An array that is written before it is read, and of whose elements each use can be watched. */
  boolean isBuffer() {
    return field.type().isArray()
        && firstUse().kind() == Kind.STORE
        && all.stream().filter(Use::direct).allMatch(FieldUses::canBeWatched);
  }

  /** That is the store in {@code sum[i] = i == 0 ? 0 : sum[i - 1]}, which may need no read. */
  private Use firstUse() {
    Site first = all.getFirst().site();
    List<Use> reads =
        all.stream()
            .takeWhile(use -> use.kind() == Kind.LOOKUP && use.site().method() == first.method())
            .toList();
    Use next = all.get(Math.min(reads.size(), all.size() - 1));
    if (reads.isEmpty()
        || next.site().method() != first.method()
        || !(next.site().instruction() instanceof ArrayStoreInstruction)) {
      return all.getFirst();
    }
    DataFlow values = first.method().values();
    int store = next.site().at();
    boolean hasABaseCase =
        values.operandsOf(store).getFirst().stream()
            .allMatch(array ->
                array >= 0
                    && array < first.at()
                    && reads.stream()
                        .allMatch(
                            read -> values.flow.reachable(array, read.site().at()).get(store)));
    return hasABaseCase ? next : all.getFirst();
  }

  private static boolean canBeWatched(Use use) {
    return switch (use.kind()) {
      case LOOKUP, READ, STORE -> true;
      case UPDATE -> use.called().matches("sort|parallelSort");
      default -> false;
    };
  }

  /** For an array whose first use is a store: see {@link Undoing}. */
  Optional<Instruction> valueThatUndoes() {
    Map<Boolean, List<Site>> sites =
        all.stream()
            .filter(Use::direct)
            .collect(partitioningBy(use -> use.kind().writes(), mapping(Use::site, toList())));
    return new Undoing(
            walk, sites.getOrDefault(true, List.of()), sites.getOrDefault(false, List.of()))
        .valueThatUndoes(firstUse().site());
  }

  /** The method of the lambda that is the call's last operand, if that is made right there. */
  static JobClass.@Nullable Method functionOf(Site call, Callees callees) {
    DataFlow values = call.method().values();
    List<Integer> origins = List.copyOf(values.operandsOf(call.at()).getLast());
    if (origins.size() != 1
        || origins.getFirst() < 0
        || !(values.instruction(origins.getFirst()) instanceof InvokeInstruction maker)
        || !maker.name().equalsString(Lambdas.FACTORY)) {
      return null;
    }
    List<JobClass.Method> methods =
        callees.possible(maker).stream()
            .flatMap(factory -> factory.owner.methods.values().stream())
            .filter(
                method -> method.isVirtual() && !method.name.matches("equals|hashCode|toString"))
            .toList();
    return methods.size() == 1 ? methods.getFirst() : null;
  }

  /** Whether the method's name says what it does, as in the JDK and in a library's collections. */
  boolean keepsContracts(InvokeInstruction call) {
    JobClass own = reach.classes.find(call.owner().asInternalName());
    return own == null
        || reach.classes.ancestry(own).platform().stream()
            .anyMatch(type ->
                Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type));
  }

  private boolean mayReset(InvokeInstruction call) {
    return keepsContracts(call)
        || (call.typeSymbol().parameterCount() == 0
            ? call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
            : call.owner().asInternalName().startsWith(COMMONS_MATH));
  }

  /** A generator's {@code clear} is not its {@code setSeed}. Only the first kind is checked. */
  private void keepOneKindOfReset() {
    String first = all.isEmpty() || !all.getFirst().resets() ? null : all.getFirst().called();
    all.replaceAll(use ->
        first != null && use.direct() && use.kind() == Kind.RESET && !use.called().equals(first)
            ? new Use(use.site(), use.operand(), Kind.UPDATE, true)
            : use);
  }

  private void follow(Value value) {
    if (followed.add(value)) {
      for (Operand user : value.method().values().usersOf(value.origin())) {
        visit(new Site(value.method(), user.at()), user.index(), value.dimensions());
      }
    }
  }

  private void visit(Site site, int operand, int dimensions) {
    Instruction instruction = site.instruction();
    if (instruction instanceof InvokeInstruction call) {
      visitCall(call, site, operand, dimensions);
    } else if (instruction instanceof ArrayLoadInstruction && operand == 0) {
      if (dimensions <= 1) {
        add(site, 0, Kind.LOOKUP, dimensions);
      }
      if (instruction.opcode() == Opcode.AALOAD) {
        follow(new Value(site.method(), site.at(), dimensions > 1 ? dimensions - 1 : -1));
      }
    } else if (instruction instanceof ArrayStoreInstruction && operand != 1) {
      add(site, operand, operand == 2 ? Kind.ESCAPE : Kind.STORE, dimensions);
    } else if (instruction instanceof FieldInstruction access) {
      boolean reads = access.opcode() == Opcode.GETFIELD;
      boolean writes = access.opcode() == Opcode.PUTFIELD && operand == 0;
      add(site, operand, reads ? Kind.READ : writes ? Kind.UPDATE : Kind.ESCAPE, dimensions);
      if (reads && mayChange(access.typeSymbol())) {
        follow(new Value(site.method(), site.at(), -1));
      }
    } else if (instruction.opcode() == Opcode.ARETURN) {
      if (reach.isCalledFromOutside(site.method())) {
        add(site, 0, Kind.ESCAPE, dimensions);
      }
      walk.callersOf(site.method())
          .forEach(caller -> follow(new Value(caller.method(), caller.at(), dimensions)));
    }
  }

  private void visitCall(InvokeInstruction call, Site site, int operand, int dimensions) {
    Checker.Use use = reach.checker.check(call);
    boolean isReceiver = operand == 0 && call.opcode() != Opcode.INVOKESTATIC;
    if (use instanceof Checker.OwnCall(JobClass.Method named)
        && (dimensions > 0 || reach.classes.isAuthors(named.owner.name))) {
      for (JobClass.Method callee : callees.possible(call)) {
        if (walk.covers(callee) && !callee.code().isEmpty()) {
          follow(new Value(callee, DataFlow.parameter(callee.slotOfOperand(operand)), dimensions));
        }
      }
    } else if (isReceiver && mayChange(call.owner().asSymbol())) {
      Kind kind = kindOfMethod(call, site);
      add(site, 0, kind == Kind.RESET && !mayReset(call) ? Kind.UPDATE : kind, dimensions);
      JobClass.Method each = call.name().equalsString("forEach") ? functionOf(site, callees) : null;
      if (each != null) {
        follow(
            new Value(each, DataFlow.parameter(each.slotOfOperand(each.operandCount() - 1)), -1));
      }
      // A builder hands itself back. A clone of an array and a pattern's matcher are new objects.
      if (mayChange(call.typeSymbol().returnType())
          && !call.name().equalsString("clone")
          && !call.owner().name().equalsString("java/util/regex/Pattern")) {
        follow(
            new Value(
                site.method(), site.at(), call.name().equalsString("append") ? dimensions : -1));
      }
    } else if (!isReceiver) {
      add(
          site,
          operand,
          use instanceof Checker.Call jdk ? kindOfArgument(call, jdk, operand) : Kind.ESCAPE,
          dimensions);
      if (call.name().equalsString("stream") && dimensions == 1 && mayChange(elementType())) {
        follow(new Value(site.method(), site.at(), -1));
      }
    }
  }

  private static Kind kindOfMethod(InvokeInstruction call, Site site) {
    int arguments = call.typeSymbol().parameterCount();
    return switch (call.name().stringValue() + arguments) {
      case "get1", "getOrDefault2", "containsKey1" -> Kind.LOOKUP;
      case "put2", "putIfAbsent2" -> Kind.STORE;
      case "computeIfAbsent2" -> Kind.FILL;
      case "clear0", "setSeed1" -> Kind.RESET;
      case "reset0" -> call.owner().asInternalName().contains("/nio/") ? Kind.UPDATE : Kind.RESET;
      case "set1" -> call.owner().asInternalName().contains("/atomic/") ? Kind.RESET : Kind.UPDATE;
      case "add1" -> makesASum(call) ? Kind.READ : Kind.UPDATE;
      case "setLength1" -> isZero(site, 1) ? Kind.RESET : Kind.UPDATE;
      default -> UPDATES.matcher(call.name().stringValue()).matches() ? Kind.UPDATE : Kind.READ;
    };
  }

  /** As a matrix's or a fraction's {@code add} does. */
  private static boolean makesASum(InvokeInstruction call) {
    return call.owner().asInternalName().startsWith(COMMONS_MATH)
        && !call.typeSymbol().returnType().isPrimitive();
  }

  static Kind kindOfArgument(InvokeInstruction call, Checker.Call jdk, int operand) {
    int argument = operand - (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
    String name = call.name().stringValue();
    if (jdk.rule().has("writes") && jdk.rule().number("writes") == argument) {
      return name.matches("fill|setAll|parallelSetAll|arraycopy") ? Kind.STORE : Kind.UPDATE;
    } else if (name.matches("asList|wrap")) {
      // The result can write to the array.
      return Kind.UPDATE;
    }
    return call.typeSymbol().parameterType(argument).isArray()
            || jdk.owner() == System.class
            || jdk.owner() == Arrays.class
        ? Kind.READ
        : Kind.ESCAPE;
  }

  /** Whether the operand is the constant 0, {@code false} or {@code null}. */
  static boolean isZero(Site site, int operand) {
    DataFlow values = site.method().values();
    return values.operandsOf(site.at()).get(operand).stream()
        .allMatch(origin ->
            origin >= 0
                && values.instruction(origin) instanceof ConstantInstruction constant
                && (constant.opcode() == Opcode.ACONST_NULL
                    || (constant.constantValue() instanceof Number n && n.doubleValue() == 0)));
  }

  private void add(Site site, int operand, Kind kind, int dimensions) {
    all.add(new Use(site, operand, kind, dimensions >= 0));
    if (kind == Kind.STORE) {
      replacedDimensions = Math.max(replacedDimensions, dimensions - 1);
    }
  }

  private ClassDesc elementType() {
    ClassDesc type = field.type();
    while (type.isArray()) {
      type = type.componentType();
    }
    return type;
  }

  private boolean mayChange(ClassDesc type) {
    return type.isArray() || StaticTypes.mayBeMutable(type, reach.classes);
  }

  private static boolean assigns(Site access) {
    Opcode opcode = access.instruction().opcode();
    return opcode == Opcode.PUTSTATIC || opcode == Opcode.PUTFIELD;
  }

  private static int dimensionsOf(ClassDesc type) {
    return type.isArray() ? 1 + dimensionsOf(type.componentType()) : 0;
  }
}
