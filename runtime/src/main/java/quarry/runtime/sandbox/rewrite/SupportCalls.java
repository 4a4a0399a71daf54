package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.Platform;

/** Writes calls from rewritten code to the sandbox's own public methods. */
final class SupportCalls {
  private SupportCalls() {}

  /** Pushes the meter. Kept in a local variable, it would take a register from the job's loops. */
  static CodeBuilder meter(CodeBuilder code) {
    return call(code, Meter.class, "current");
  }

  /** {@code parameters} are needed only to pick among overloads. */
  static CodeBuilder call(CodeBuilder code, Class<?> holder, String name, ClassDesc... parameters) {
    for (Method method : Platform.methods(holder, name)) {
      if (parameters.length == 0
          || Platform.typeOf(method).parameterList().equals(List.of(parameters))) {
        return call(code, method);
      }
    }
    throw new AssertionError(holder.getName() + " has no method " + name);
  }

  static CodeBuilder call(CodeBuilder code, Method method) {
    return code.invoke(
        Modifier.isStatic(method.getModifiers()) ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL,
        Platform.describe(method.getDeclaringClass()),
        method.getName(),
        Platform.typeOf(method),
        false);
  }
}
