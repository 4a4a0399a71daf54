package quarry.runtime.sandbox;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.DataFlow.Operand;

/**
 * What some code does with one field and with what it holds, followed through variables, arguments
 * and results. It loses sight of what is stored in another object, so purity must not rest on it.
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
  }

  /** {@code dimensions} are those left of the field's array type; -1 stands for an element. */
  private record Value(JobClass.Method method, int origin, int dimensions) {}

  private static final Pattern UPDATES =
      Pattern.compile(
          "(add|remove|append|put|set|compute|poll|offer|delete|replace|getAnd|next[A-Z]).*|.*AndGet"
              + "|merge|push|pop|compareAndSet|insert|reverse|sort|update|digest|flip|clear|reset"
              + "|and|andNot|or|xor|retainAll");

  final JobClass.Field field;

  /** In the order of the walk. */
  final List<Use> all = new ArrayList<>();

  private final Reach reach;
  private final Callees callees;
  private final CodeWalk walk;
  private final Set<Value> followed = new HashSet<>();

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
    for (Site site : sites) {
      if (assigned) {
        all.add(new Use(site, 0, assigns(site) ? Kind.ASSIGN : Kind.GET, true));
      }
      if (!assigns(site) && mayChange(field.type())) {
        follow(new Value(site.method(), site.at(), dimensionsOf(field.type())));
      }
    }
    all.sort(Comparator.comparingInt(use -> walk.orderOf(use.site())));
  }

  boolean has(Kind kind) {
    return all.stream().anyMatch(use -> use.kind() == kind);
  }

  List<Use> writes() {
    return all.stream().filter(use -> use.kind().writes()).toList();
  }

  /** Whether nothing that is written ever gets out again, as with a forgotten counter. */
  boolean isNeverRead() {
    return all.stream()
        .allMatch(use ->
            use.kind() != Kind.ESCAPE
                && use.kind() != Kind.READ
                && (use.called().equals("append") || onlyFeedsItself(use.site())));
  }

  private boolean onlyFeedsItself(Site site) {
    DataFlow values = site.method().values();
    for (Operand user : values.usersOf(site.at())) {
      var next = new Site(site.method(), user.at());
      boolean computes =
          next.instruction() instanceof OperatorInstruction
              || next.instruction() instanceof ConvertInstruction;
      if (computes
          ? user.at() <= site.at() || !onlyFeedsItself(next)
          : writes().stream().noneMatch(use -> use.site().equals(next))) {
        return false;
      }
    }
    return true;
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
      add(
          site,
          operand,
          operand == 2 ? Kind.ESCAPE : dimensions > 1 ? Kind.UPDATE : Kind.STORE,
          dimensions);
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
      add(site, 0, kindOfMethod(call, site), dimensions);
      // A builder hands itself back, and a clone of an array is another array.
      if (mayChange(call.typeSymbol().returnType()) && !call.name().equalsString("clone")) {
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
    }
  }

  private static Kind kindOfMethod(InvokeInstruction call, Site site) {
    int arguments = call.typeSymbol().parameterCount();
    return switch (call.name().stringValue() + arguments) {
      case "get1", "getOrDefault2", "containsKey1" -> Kind.LOOKUP;
      case "put2", "putIfAbsent2" -> Kind.STORE;
      case "computeIfAbsent2" -> Kind.FILL;
      case "clear0", "reset0", "setSeed1" -> Kind.RESET;
      case "set1" -> call.owner().asInternalName().contains("/atomic/") ? Kind.RESET : Kind.UPDATE;
      case "setLength1" -> isZero(site, 1) ? Kind.RESET : Kind.UPDATE;
      default -> UPDATES.matcher(call.name().stringValue()).matches() ? Kind.UPDATE : Kind.READ;
    };
  }

  private static Kind kindOfArgument(InvokeInstruction call, Checker.Call jdk, int operand) {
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
