package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the casts, boxing and unboxing that the JVM would do for a method handle. */
final class Conversions {
  private static final Map<ClassDesc, ClassDesc> BOXES =
      Stream.<Class<?>>of(
              boolean.class,
              byte.class,
              char.class,
              short.class,
              int.class,
              long.class,
              float.class,
              double.class)
          .collect(
              Collectors.toUnmodifiableMap(
                  Platform::describe,
                  type -> Platform.describe(MethodType.methodType(type).wrap().returnType())));

  private Conversions() {}

  static ClassDesc boxOf(ClassDesc primitive) {
    return BOXES.getOrDefault(primitive, primitive);
  }

  static boolean isBox(ClassDesc type) {
    return BOXES.containsValue(type);
  }

  /** Whether one of the two types is the other's box. */
  static boolean isBoxing(ClassDesc a, ClassDesc b) {
    return b.equals(BOXES.get(a)) || a.equals(BOXES.get(b));
  }

  /** Turns a primitive on top of the stack into a long with its bits. Gives the type left there. */
  static ClassDesc toBits(CodeBuilder code, ClassDesc from) {
    switch (TypeKind.from(from)) {
      case REFERENCE -> {
        return CD_Object;
      }
      case DOUBLE -> Support.call(code, Double.class, "doubleToRawLongBits");
      case FLOAT -> Support.call(code, Float.class, "floatToRawIntBits").i2l();
      case LONG -> {}
      default -> code.i2l();
    }
    return CD_long;
  }

  /** Casts, boxes, unboxes or widens the value on top of the stack. */
  static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
    if (from.equals(to) || (!from.isPrimitive() && to.equals(CD_Object))) {
      return;
    }
    if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from), TypeKind.from(to));
    } else if (from.isPrimitive()) {
      code.invokestatic(boxOf(from), "valueOf", MethodTypeDesc.of(boxOf(from), from));
    } else if (to.isPrimitive()) {
      ClassDesc unboxed =
          BOXES.keySet().stream().filter(p -> boxOf(p).equals(from)).findFirst().orElse(to);
      code.checkcast(boxOf(unboxed))
          .invokevirtual(
              boxOf(unboxed), unboxed.displayName() + "Value", MethodTypeDesc.of(unboxed));
      convert(code, unboxed, to);
    } else {
      code.checkcast(to);
    }
  }
}
