package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/**
 * Writes out a record's {@code equals}, {@code hashCode} or {@code toString} as the JDK does it.
 */
public final class RecordMethods {
  /** A field of a record. */
  public record Component(String name, ClassDesc type) {}

  private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");

  private final String method;
  private final ClassDesc owner;
  private final String simpleName;
  private final List<Component> components;

  RecordMethods(ClassModel host, InvokeDynamicInstruction call) {
    List<ConstantDesc> arguments = call.bootstrapArgs();
    method = call.name().stringValue();
    owner = (ClassDesc) arguments.getFirst();
    simpleName =
        host.findAttribute(Attributes.innerClasses()).stream()
            .flatMap(nested -> nested.classes().stream())
            .filter(nested -> nested.innerClass().matches(owner))
            .flatMap(nested -> nested.innerName().stream())
            .map(Utf8Entry::stringValue)
            .findFirst()
            .orElse(owner.displayName());
    components =
        arguments.stream()
            .skip(2)
            .map(DirectMethodHandleDesc.class::cast)
            .map(getter -> new Component(getter.methodName(), getter.invocationType().returnType()))
            .toList();
  }

  void write(CodeBuilder code) {
    switch (method) {
      case "equals" -> writeEquals(code);
      case "hashCode" -> writeHash(code);
      default -> writeText(code);
    }
  }

  private void writeEquals(CodeBuilder code) {
    Label different = code.newLabel();
    code.aload(1).instanceOf(owner).ifeq(different);
    for (Component component : components.reversed()) {
      ClassDesc type = component.type();
      code.aload(0).getfield(owner, component.name(), type);
      code.aload(1).checkcast(owner).getfield(owner, component.name(), type);
      if (type.isPrimitive()) {
        code.invokestatic(Conversions.boxOf(type), "compare", MethodTypeDesc.of(CD_int, type, type))
            .ifne(different);
      } else {
        code.invokestatic(OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
            .ifeq(different);
      }
    }
    code.iconst_1().ireturn().labelBinding(different).iconst_0().ireturn();
  }

  private void writeHash(CodeBuilder code) {
    code.iconst_0();
    for (Component component : components) {
      ClassDesc type = component.type();
      code.bipush(31).imul().aload(0).getfield(owner, component.name(), type);
      code.invokestatic(
              type.isPrimitive() ? Conversions.boxOf(type) : OBJECTS,
              "hashCode",
              MethodTypeDesc.of(CD_int, type.isPrimitive() ? type : CD_Object))
          .iadd();
    }
    code.ireturn();
  }

  private void writeText(CodeBuilder code) {
    Desugar.newText(code);
    Desugar.append(code.ldc(simpleName + "["), CD_String);
    String separator = "";
    for (Component component : components) {
      Desugar.append(code.ldc(separator + component.name() + "="), CD_String);
      Desugar.append(
          code.aload(0).getfield(owner, component.name(), component.type()), component.type());
      separator = ", ";
    }
    Desugar.append(code.ldc("]"), CD_String);
    Desugar.returnText(code);
  }
}
