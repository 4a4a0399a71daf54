package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.LineNumber;

/** One instruction of a job, by its index in the method's code. */
record Site(JobClass.Method method, int at) {
  Instruction instruction() {
    return (Instruction) method.code().get(at);
  }

  /** Such as {@code Fib.run (Fib.java:12)}. */
  String place() {
    for (int before = at; before >= 0; before--) {
      if (method.code().get(before) instanceof LineNumber number) {
        return method.owner.place(method, number.line());
      }
    }
    return method.owner.place(method, 0);
  }
}
