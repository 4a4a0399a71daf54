package quarry.runtime.sandbox.rewrite;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.support.AddedNames;

/** Small methods that hold the guards and charges of a class whose own would grow too long. */
final class Outlines {
  private record Outline(String name, MethodTypeDesc type, Consumer<CodeBuilder> body) {}

  private final JobClass owner;
  private final Map<String, Outline> outlines = new LinkedHashMap<>();

  Outlines(JobClass owner) {
    this.owner = owner;
  }

  /** Calls the method for this key and type. */
  void call(CodeBuilder code, String key, MethodTypeDesc type, Consumer<CodeBuilder> body) {
    Outline outline =
        outlines.computeIfAbsent(
            key + type.descriptorString(),
            _ -> new Outline(AddedNames.RESERVED + "outline" + outlines.size(), type, body));
    code.invokestatic(owner.type(), outline.name, type, owner.is(AccessFlag.INTERFACE));
  }

  void write(ClassBuilder out) {
    for (Outline outline : outlines.values()) {
      out.withMethodBody(
          outline.name,
          outline.type,
          ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
          code -> {
            outline.body.accept(code);
            code.return_(TypeKind.from(outline.type.returnType()));
          });
    }
  }
}
