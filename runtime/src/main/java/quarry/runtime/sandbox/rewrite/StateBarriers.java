package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.Conversions;
import quarry.runtime.sandbox.classes.DataFlow;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.Stretch;
import quarry.runtime.sandbox.classes.Triggers;
import quarry.runtime.sandbox.support.Frozen;
import quarry.runtime.sandbox.support.Generators;
import quarry.runtime.sandbox.support.Initialisers;
import quarry.runtime.sandbox.support.PerTaskState;

/**
 * Writes one method's checks on static state: the barriers on fields, the guard on initialisers,
 * and the way to the {@code PerTask} fields. {@link InstructionRewriter} guards the arrays.
 */
final class StateBarriers {
  private static final Set<Class<?>> FIND_CONSTANTS =
      Set.of(Enum.class, EnumSet.class, EnumMap.class);

  private final JobClass.Method method;
  private final JobClass self;
  private final Reach reach;
  private final StaticLayout layout;
  private final CodeBuilder code;
  private final int freeSlot;

  /** The classes whose use has been checked since the last place that a jump can lead to. */
  private final Set<JobClass> used = new HashSet<>();

  StateBarriers(
      JobClass.Method method, Reach reach, StaticLayout layout, CodeBuilder code, int freeSlot) {
    this.method = method;
    this.self = method.owner;
    this.reach = reach;
    this.layout = layout;
    this.code = code;
    this.freeSlot = freeSlot;
  }

  void writeEntry() {
    if (!method.isInitialiser()) {
      return;
    }
    SupportCalls.call(code.ldc(self.displayName()), Initialisers.class, "begins");
    method.code().stream().filter(LineNumber.class::isInstance).limit(1).forEach(code::with);
    List<JobClass> needed = Triggers.initialisedWith(self, reach.classes);
    needed.subList(0, needed.size() - 1).forEach(type -> use(type, self.type()));
    if (self.perTask.isWholeClass()) {
      enterStretch();
    }
  }

  private void enterStretch() {
    Holder holder = holderOf(self);
    holder.loadBlank(code).loadConstant(holder.index).ldc(self.displayName());
    SupportCalls.call(code, Initialisers.class, "entersStretch");
  }

  void writeExit() {
    if (!method.isInitialiser()) {
      return;
    } else if (self.perTask.isWholeClass()) {
      SupportCalls.call(code, Initialisers.class, "holderEnds");
    }
    SupportCalls.call(code.ldc(self.type()), Initialisers.class, "ends");
    for (JobClass.Field field : self.fields.values()) {
      String flag = layout.unreadableFlagOf(field);
      if (flag != null) {
        SupportCalls.call(code.ldc(field.id()), Initialisers.class, "whyUnreadable")
            .putstatic(self.type(), flag, CD_String);
      }
    }
    String ready = layout.readyFlagOf(self);
    if (ready != null) {
      code.iconst_1().putstatic(self.type(), ready, CD_boolean);
    }
  }

  void passLabel() {
    used.clear();
  }

  void writeBefore(Instruction instruction, int at) {
    if (stretches().stream().anyMatch(stretch -> stretch.first() == at)) {
      enterStretch();
    }
    for (JobClass type : Triggers.of(instruction, method, reach)) {
      use(type, namedBy(instruction));
    }
    if (instruction instanceof InvokeInstruction call && findsConstants(call)) {
      boolean isOnTop = call.typeSymbol().parameterCount() < 2;
      SupportCalls.call(isOnTop ? code.dup() : code.dup2().pop(), Initialisers.class, "naming");
    }
  }

  private boolean findsConstants(InvokeInstruction call) {
    return reach.checker.check(call) instanceof Checker.Call jdk
        && (call.name().equalsString("getEnumConstants")
            || (FIND_CONSTANTS.contains(jdk.owner())
                && call.type().stringValue().startsWith("(Ljava/lang/Class;")));
  }

  void writeAfter(int at) {
    if (stretches().stream().anyMatch(stretch -> stretch.last() == at)) {
      SupportCalls.call(code, Initialisers.class, "holderEnds");
    }
  }

  private List<Stretch> stretches() {
    return method.isInitialiser() ? self.perTask.stretches() : List.of();
  }

  /** The method may have no access to {@code type} itself, but has to the subtype that it names. */
  private void use(JobClass type, ClassDesc named) {
    String ready = layout.readyFlagOf(type);
    if (ready != null && StaticLayout.refusesCycles(type, reach) && used.add(type)) {
      code.getstatic(named, ready, CD_boolean).ldc(type.displayName());
      SupportCalls.call(code, Initialisers.class, "using");
    }
  }

  private static ClassDesc namedBy(Instruction instruction) {
    return switch (instruction) {
      case FieldInstruction access -> access.owner().asSymbol();
      case InvokeInstruction call -> call.owner().asSymbol();
      default -> ((NewObjectInstruction) instruction).className().asSymbol();
    };
  }

  /** Writes a use of a static field. */
  void writeStatic(FieldInstruction access, JobClass.Field field) {
    boolean reads = access.opcode() == Opcode.GETSTATIC;
    if (field.isPerTask()) {
      writePerTask(field, reads);
      return;
    }
    String flag = layout.unreadableFlagOf(field);
    boolean isInOwnInitialiser = method.isInitialiser() && field.owner() == self;
    String ready = layout.readyFlagOf(field.owner());
    boolean mayFreezeEarly = ready != null && StaticLayout.mayFreezeEarly(field.owner(), reach);
    if (!reads && (mayFreezeEarly || !isInOwnInitialiser)) {
      code.ldc(field.owner().displayName()).ldc(field.id());
      SupportCalls.call(code, Initialisers.class, "assigning");
    } else if (flag != null && !isInOwnInitialiser) {
      code.getstatic(access.owner().asSymbol(), flag, CD_String);
      SupportCalls.call(code, Initialisers.class, "reading");
    }
    code.with(access);
    if (reads && mayFreezeEarly) {
      (field.type().isPrimitive() ? code.aconst_null() : code.dup())
          .getstatic(access.owner().asSymbol(), ready, CD_boolean)
          .ldc(field.id());
      SupportCalls.call(code, Initialisers.class, "hasRead");
    }
  }

  private void writePerTask(JobClass.Field field, boolean reads) {
    Holder holder = holderOf(field.owner());
    boolean isConstant =
        field.is(AccessFlag.FINAL)
            && !field.type().isArray()
            && !StaticTypes.mayBeMutable(field.type(), reach.classes);
    boolean isGenerator =
        reach.classes.isAuthors(field.owner().name)
            && !field.type().isPrimitive()
            && reach.generators().mayHoldOne(field);
    if (reads) {
      holder.load(code, isConstant).getfield(holder.type, holder.nameOf(field), field.type());
      if (isGenerator) {
        SupportCalls.call(code.dup().ldc(field.id()), Generators.class, "found");
      }
    } else {
      if (isGenerator) {
        code.dup().ldc(field.id()).ldc(self.place(method, method.firstLine()));
        SupportCalls.call(code, Generators.class, "storing");
      }
      TypeKind kind = TypeKind.from(field.type());
      holder.load(code.storeLocal(kind, freeSlot), false).loadLocal(kind, freeSlot);
      code.putfield(holder.type, holder.nameOf(field), field.type());
    }
  }

  private Holder holderOf(JobClass type) {
    return Objects.requireNonNull(layout.holderOf(type));
  }

  /** Writes a use of an instance field that is not final. */
  void writeInstance(FieldInstruction access, JobClass.Field field, int at) {
    boolean reads = access.opcode() == Opcode.GETFIELD;
    if (!field.isPerTask() || (!reads && isUnderConstruction(at))) {
      if (!reads) {
        guardOwner(access, at);
      }
      code.with(access);
    } else if (reads) {
      Conversions.convert(code.dup().with(access), field.type(), CD_Object);
      SupportCalls.call(code.ldc(field.id()), PerTaskState.class, "field");
      Conversions.convert(code, CD_Object, field.type());
    } else {
      TypeKind kind = TypeKind.from(field.type());
      SupportCalls.call(code.storeLocal(kind, freeSlot).dup(), Frozen.class, "holds")
          .ifThenElse(
              frozen -> {
                Conversions.convert(frozen.loadLocal(kind, freeSlot), field.type(), CD_Object);
                SupportCalls.call(frozen.ldc(field.id()), PerTaskState.class, "assign");
              },
              own -> own.loadLocal(kind, freeSlot).with(access));
    }
  }

  /** Writes what stops this {@code putfield} if its object is frozen. */
  void guardOwner(FieldInstruction store, int at) {
    if (!isUnderConstruction(at)) {
      TypeKind kind = TypeKind.from(store.typeSymbol());
      code.storeLocal(kind, freeSlot)
          .dup()
          .invokevirtual(store.owner().asSymbol(), AddedMembers.BARRIER, MTD_void)
          .loadLocal(kind, freeSlot);
    }
  }

  /** A constructor's own object is new. Before {@code super()}, no method can be called on it. */
  private boolean isUnderConstruction(int putfield) {
    return method.name.equals(INIT_NAME)
        && (method.operands().writesOwnFieldInConstructor(putfield)
            || method.values().operandsOf(putfield).stream()
                .limit(1)
                .allMatch(Set.of(DataFlow.parameter(0))::equals));
  }
}
