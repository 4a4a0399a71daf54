package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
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
    if (!slot.field().isStatic()) {
      code.dup().astore(firstFreeSlot);
    }
    code.with(access);
    if (type.isPrimitive()) {
      toBits(type);
      loadIndex(slot).loadConstant(plan.readMode(site));
      Support.call(code, Statics.class, "number");
      fromBits(type);
    } else {
      boolean looks =
          !slot.isAssigned()
              && !slot.isWritten()
              && !type.isArray()
              && onlyLooks(site.method().values(), site.at(), Level.COLLECTION);
      loadIndex(slot).loadConstant(looks ? Statics.LOOKS_UP : plan.readMode(site));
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
              inner.toBits(type);
              inner.loadReal(access, slot);
              inner.toBits(type);
              inner.loadIndex(slot);
              Support.call(own, Statics.class, type.isPrimitive() ? "setNumber" : "setObject");
            });
  }

  /** Pushes what the real field holds. An enum's constant, below the new value, goes to a local. */
  private void loadReal(FieldInstruction access, Slot slot) {
    if (slot.field().isStatic()) {
      code.getstatic(access.field());
    } else {
      TypeKind value = access.typeSymbol().isPrimitive() ? TypeKind.LONG : TypeKind.REFERENCE;
      code.storeLocal(value, firstFreeSlot + 1).astore(firstFreeSlot);
      code.loadLocal(value, firstFreeSlot + 1).aload(firstFreeSlot).getfield(access.field());
    }
  }

  private CodeBuilder loadIndex(Slot first) {
    code.loadConstant(first.index());
    return first.field().isStatic()
        ? code
        : code.aload(firstFreeSlot)
            .invokevirtual(
                ConstantDescs.CD_Enum, "ordinal", MethodTypeDesc.of(ConstantDescs.CD_int))
            .iadd();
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
