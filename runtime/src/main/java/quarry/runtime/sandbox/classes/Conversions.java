package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.runtime.sandbox.support.Platform;

/** Writes the casts, boxing and unboxing that the JVM would do for a method handle. */
public final class Conversions {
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

  public static boolean isBox(ClassDesc type) {
    return BOXES.containsValue(type);
  }

  /** Whether one of the two types is the other's box. */
  static boolean isBoxing(ClassDesc a, ClassDesc b) {
    return b.equals(BOXES.get(a)) || a.equals(BOXES.get(b));
  }

  private static ClassDesc primitiveOf(ClassDesc box) {
    return BOXES.keySet().stream().filter(it -> boxOf(it).equals(box)).findFirst().orElseThrow();
  }

  /**
   * Converts as the JVM's lambdas do. They take an erased type for any {@code Number}, since it may
   * be the box of a narrower one.
   */
  static void adapt(CodeBuilder code, ClassDesc from, ClassDesc to) {
    boolean toNumber = to.isPrimitive() && !to.equals(CD_boolean) && !to.equals(CD_char);
    if (toNumber && !from.isPrimitive() && !isBox(from)) {
      ClassDesc number = Platform.describe(Number.class);
      code.checkcast(number)
          .invokevirtual(number, to.displayName() + "Value", MethodTypeDesc.of(to));
    } else if (from.isPrimitive() && isBox(to)) {
      convert(code, from, primitiveOf(to));
      convert(code, primitiveOf(to), to);
    } else {
      convert(code, from, to);
    }
  }

  /** Casts, boxes, unboxes or widens the value on top of the stack. */
  public static void convert(CodeBuilder code, ClassDesc from, ClassDesc to) {
    if (from.equals(to) || (!from.isPrimitive() && to.equals(CD_Object))) {
      return;
    }
    if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from), TypeKind.from(to));
    } else if (from.isPrimitive()) {
      code.invokestatic(boxOf(from), "valueOf", MethodTypeDesc.of(boxOf(from), from));
    } else if (to.isPrimitive()) {
      ClassDesc unboxed = isBox(from) ? primitiveOf(from) : to;
      code.checkcast(boxOf(unboxed))
          .invokevirtual(
              boxOf(unboxed), unboxed.displayName() + "Value", MethodTypeDesc.of(unboxed));
      convert(code, unboxed, to);
    } else {
      code.checkcast(to);
    }
  }
}
