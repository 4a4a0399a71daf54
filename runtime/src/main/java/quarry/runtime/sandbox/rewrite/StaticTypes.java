package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.EnumSet;
import java.util.Set;
import quarry.runtime.sandbox.classes.Checker;
import quarry.runtime.sandbox.classes.Conversions;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.classes.Reach;

/**
 * What the types and the uses of a job's static fields rule out, which spares most code its guards.
 */
public final class StaticTypes {
  private static final Set<String> IMMUTABLE =
      Set.of("Ljava/lang/String;", "Ljava/math/BigInteger;", "Ljava/math/BigDecimal;");

  private static final Set<String> PROBLEMS =
      Set.of("quarry/api/BranchAndBound", "quarry/api/Minimax");

  private final JobClasses classes;

  /** An array with such elements that is stored to may be a constant table. */
  public final Set<TypeKind> tableKinds = EnumSet.noneOf(TypeKind.class);

  StaticTypes(Reach reach) {
    classes = reach.classes;
    if (classes.assumesTheWorst()) {
      tableKinds.addAll(EnumSet.allOf(TypeKind.class));
    }
    for (JobClass type : reach.present()) {
      // A search's problem is read-only in the same way, and may hold any array.
      if (type.interfaceNames.stream().anyMatch(PROBLEMS::contains)) {
        tableKinds.addAll(EnumSet.allOf(TypeKind.class));
      }
      type.methods.values().stream()
          .filter(reach::isReached)
          .forEach(method -> addTablesReadBy(method, reach.checker));
      if (StaticLayout.mayFreezeEarly(type, reach)) {
        type.fields.values().stream().filter(this::isShared).forEach(it -> addTablesIn(it.type()));
      }
      // Any other object may hold any array.
      type.fields.values().stream()
          .filter(field -> isShared(field) && mayBeMutable(field.type(), classes))
          .forEach(_ -> tableKinds.addAll(EnumSet.allOf(TypeKind.class)));
    }
  }

  /** Whether a value of this type may hold anything but arrays and immutable objects. */
  static boolean mayBeMutable(ClassDesc type, JobClasses classes) {
    return type.isArray()
        ? mayBeMutable(type.componentType(), classes)
        : !(type.isPrimitive()
            || IMMUTABLE.contains(type.descriptorString())
            || Conversions.isBox(type)
            || classes.isEnum(type));
  }

  private boolean isShared(JobClass.Field field) {
    return field.isStatic() ? !field.isPerTask() : classes.isEnum(field.owner());
  }

  private void addTablesReadBy(JobClass.Method method, Checker checker) {
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof FieldInstruction access
          && checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
          && isShared(field)
          && !(method.isInitialiser() && field.owner() == method.owner)
          && !isOnlyIndexed(method, at, field.type())) {
        addTablesIn(field.type());
      }
    }
  }

  /** Whether no store can get at this array, or at one of its rows, by way of this value. */
  private static boolean isOnlyIndexed(JobClass.Method method, int origin, ClassDesc type) {
    return !type.isArray()
        || method.values().usersOf(origin).stream()
            .allMatch(user ->
                switch (method.values().instruction(user.at())) {
                  case ArrayLoadInstruction _ ->
                      isOnlyIndexed(method, user.at(), type.componentType());
                  case InvokeInstruction call ->
                      call.owner().asSymbol().isArray()
                          && call.name().equalsString("clone")
                          && !type.componentType().isArray();
                  case Instruction other -> other.opcode() == Opcode.ARRAYLENGTH;
                });
  }

  private void addTablesIn(ClassDesc type) {
    for (ClassDesc array = type; array.isArray(); array = array.componentType()) {
      TypeKind kind = TypeKind.from(array.componentType());
      tableKinds.add(kind == TypeKind.BOOLEAN ? TypeKind.BYTE : kind);
    }
  }
}
