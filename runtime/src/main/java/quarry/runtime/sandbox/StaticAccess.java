package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import quarry.runtime.sandbox.FieldUses.Kind;
import quarry.runtime.sandbox.FieldUses.Use;
import quarry.runtime.sandbox.StaticPlan.Slot;

/** Writes a task's reads and writes of static fields, as the {@link StaticPlan} has them. */
final class StaticAccess {
  /** Methods of the JDK's collections that neither change them nor hand out a way to. */
  private static final Set<String> LOOKUPS =
      Set.of(
          "get",
          "getOrDefault",
          "getFirst",
          "getLast",
          "contains",
          "containsKey",
          "containsValue",
          "indexOf",
          "size",
          "isEmpty",
          "floor",
          "ceiling",
          "floorKey",
          "ceilingKey",
          "stream",
          "forEach",
          "toArray");

  private final StaticPlan plan;
  private final Checker checker;
  private final CodeBuilder code;
  private final int firstFreeSlot;

  StaticAccess(StaticPlan plan, Checker checker, CodeBuilder code, int firstFreeSlot) {
    this.plan = plan;
    this.checker = checker;
    this.code = code;
    this.firstFreeSlot = firstFreeSlot;
  }

  void read(Site site, Slot slot) {
    var access = (FieldInstruction) site.instruction();
    ClassDesc type = access.typeSymbol();
    code.with(access);
    if (type.isPrimitive()) {
      toBits(type).loadConstant(slot.index()).loadConstant(plan.readMode(site));
      Support.call(code, Statics.class, "number");
      fromBits(type);
    } else {
      boolean looks =
          !slot.isAssigned()
              && !slot.isWritten()
              && !type.isArray()
              && onlyLooks(site.method().values(), site.at(), Level.COLLECTION);
      code.loadConstant(slot.index()).loadConstant(looks ? Statics.LOOKS_UP : plan.readMode(site));
      Support.call(code, Statics.class, "object").checkcast(type);
    }
  }

  void assign(FieldInstruction access, Slot slot) {
    ClassDesc type = access.typeSymbol();
    Support.call(code, Statics.class, "isInitialising")
        .ifThenElse(
            real -> real.with(access),
            own -> {
              var inner = new StaticAccess(plan, checker, own, firstFreeSlot);
              inner.toBits(type).getstatic(access.field());
              inner.toBits(type).loadConstant(slot.index());
              Support.call(own, Statics.class, type.isPrimitive() ? "setNumber" : "setObject");
            });
  }

  /** Writes what must precede an instruction that may use a static buffer. */
  void watchElements(Site site) {
    List<Use> uses = plan.elementUses(site);
    if (uses.isEmpty()) {
      return;
    }
    switch (site.instruction()) {
      case ArrayLoadInstruction _ -> Support.call(code.dup2(), WrittenElements.class, "reading");
      case ArrayStoreInstruction store -> {
        code.storeLocal(store.typeKind(), firstFreeSlot).dup2();
        Support.call(code, WrittenElements.class, "writing")
            .loadLocal(store.typeKind(), firstFreeSlot);
      }
      case InvokeInstruction call -> watchCall(call, uses);
      default -> {}
    }
  }

  private void watchCall(InvokeInstruction call, List<Use> uses) {
    List<ClassDesc> operands = new ArrayList<>(call.typeSymbol().parameterList());
    if (call.opcode() != Opcode.INVOKESTATIC) {
      operands.addFirst(ConstantDescs.CD_Object);
    }
    for (int i = operands.size() - 1; i >= 0; i--) {
      code.storeLocal(TypeKind.from(operands.get(i)), local(i));
    }
    for (Kind kind : List.of(Kind.READ, Kind.UPDATE, Kind.STORE)) {
      for (Use use : uses.stream().filter(each -> each.kind() == kind).toList()) {
        loadRange(call, operands, use.operand());
        Support.call(
            code, WrittenElements.class, kind == Kind.STORE ? "writingRange" : "readingRange");
      }
    }
    for (int i = 0; i < operands.size(); i++) {
      code.loadLocal(TypeKind.from(operands.get(i)), local(i));
    }
  }

  /** Pushes an array, and from where to where the call uses it. */
  private void loadRange(InvokeInstruction call, List<ClassDesc> operands, int array) {
    code.aload(local(array));
    if (call.name().equalsString("arraycopy")) {
      code.iload(local(array + 1)).dup().iload(local(4)).iadd();
    } else if (call.name().equalsString("copyOf") && operands.size() > 1) {
      code.iconst_0().iload(local(1));
    } else if (!PlatformCall.picksPart(operands, array)) {
      code.iconst_0().loadConstant(Integer.MAX_VALUE);
    } else if (call.owner().asSymbol().equals(Platform.describe(Arrays.class))) {
      code.iload(local(array + 1)).iload(local(array + 2));
    } else {
      code.iload(local(array + 1)).dup().iload(local(array + 2)).iadd();
    }
  }

  private int local(int operand) {
    return firstFreeSlot + 2 * operand;
  }

  /** What a value is, on the way from a collection to its elements. */
  private enum Level {
    COLLECTION,
    ITERATOR,
    ENTRIES,
    ENTRY_ITERATOR,
    ENTRY
  }

  /** Other tasks use the real collection at the same time, so this must never be wrongly true. */
  private boolean onlyLooks(DataFlow values, int origin, Level level) {
    for (DataFlow.Operand user : values.usersOf(origin)) {
      int at = user.at();
      if (user.index() != 0
          || at <= origin
          || !(values.instruction(at) instanceof InvokeInstruction call)
          || call.opcode() == Opcode.INVOKESTATIC
          || !(checker.check(call) instanceof Checker.Call)) {
        return false;
      }
      String name = call.name().stringValue();
      boolean looks =
          switch (level + " " + name) {
            case "COLLECTION keySet", "COLLECTION values" -> onlyLooks(values, at, level);
            case "COLLECTION iterator" -> onlyLooks(values, at, Level.ITERATOR);
            case "COLLECTION entrySet" -> onlyLooks(values, at, Level.ENTRIES);
            case "ENTRIES iterator" -> onlyLooks(values, at, Level.ENTRY_ITERATOR);
            case "ENTRY_ITERATOR next" -> onlyLooks(values, at, Level.ENTRY);
            case "ITERATOR hasNext", "ITERATOR next", "ENTRY_ITERATOR hasNext" -> true;
            case "ENTRY getKey", "ENTRY getValue" -> true;
            default -> level == Level.COLLECTION && LOOKUPS.contains(name);
          };
      if (!looks) {
        return false;
      }
    }
    return true;
  }

  private CodeBuilder toBits(ClassDesc type) {
    return switch (TypeKind.from(type)) {
      case REFERENCE, LONG -> code;
      case DOUBLE -> Support.call(code, Double.class, "doubleToLongBits");
      case FLOAT -> Support.call(code, Float.class, "floatToIntBits").i2l();
      default -> code.i2l();
    };
  }

  private void fromBits(ClassDesc type) {
    switch (TypeKind.from(type)) {
      case LONG -> {}
      case DOUBLE -> Support.call(code, Double.class, "longBitsToDouble");
      case FLOAT -> Support.call(code.l2i(), Float.class, "intBitsToFloat");
      default -> code.l2i();
    }
  }
}
