package quarry.runtime.sandbox;

import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.EnumSet;
import java.util.Set;

/** What the declared types of a job's static fields rule out, which spares most code its guards. */
final class StaticTypes {
  private static final Set<String> IMMUTABLE =
      Set.of("Ljava/lang/String;", "Ljava/math/BigInteger;", "Ljava/math/BigDecimal;");

  private static final Set<String> PROBLEMS =
      Set.of("quarry/api/BranchAndBound", "quarry/api/Minimax");

  private final JobClasses classes;
  private final Set<TypeKind> tableKinds = EnumSet.noneOf(TypeKind.class);

  StaticTypes(Reach reach) {
    classes = reach.classes;
    for (JobClass type : reach.present()) {
      // A search's problem is read-only in the same way, and may hold any array.
      if (type.interfaceNames.stream().anyMatch(PROBLEMS::contains)) {
        tableKinds.addAll(EnumSet.allOf(TypeKind.class));
      }
      for (JobClass.Field field : type.fields.values()) {
        if (field.is(AccessFlag.STATIC) || classes.isEnum(type)) {
          addTablesIn(field.model().fieldTypeSymbol());
        }
      }
    }
  }

  /** Whether an array with this kind of element may be a constant table. */
  boolean mayHaveTables(TypeKind element) {
    return tableKinds.contains(element);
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

  private void addTablesIn(ClassDesc type) {
    if (mayBeMutable(type, classes)) {
      tableKinds.addAll(EnumSet.allOf(TypeKind.class));
    }
    for (ClassDesc array = type; array.isArray(); array = array.componentType()) {
      TypeKind kind = TypeKind.from(array.componentType());
      tableKinds.add(kind == TypeKind.BOOLEAN ? TypeKind.BYTE : kind);
    }
  }
}
