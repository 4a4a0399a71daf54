package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Objects;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.classes.PerTaskFields;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Initialisers;
import quarry.runtime.sandbox.support.PerTaskObjects;
import quarry.runtime.sandbox.support.PerTaskState;

/**
 * The generated class that has one class's {@code PerTask} static fields as instance fields. A task
 * makes its one object on first use, and {@link PerTaskState} keeps that.
 */
final class Holder {
  private static final int STATIC = ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC;

  final ClassDesc type;
  final int index;
  private final JobClass owner;
  private final List<JobClass.Field> fields;

  /**
   * A library may seed itself from the still clock, which is asked for as the same in each task.
   */
  final boolean mayRepeat;

  Holder(JobClass owner, int index, JobClasses classes) {
    this.owner = owner;
    this.index = index;
    mayRepeat = classes.hasStillClock() && !classes.isAuthors(owner.name);
    type = ClassDesc.ofInternalName(owner.name + PerTaskFields.HOLDER_SUFFIX);
    fields =
        owner.perTask.statics().stream()
            .filter(field -> classes.problemWith(field.type()) == null)
            .toList();
  }

  String nameOf(JobClass.Field field) {
    return "field" + fields.indexOf(field);
  }

  /** Pushes the running task's object, for a use of a field that is a constant or is not. */
  CodeBuilder load(CodeBuilder code, boolean forConstant) {
    return code.loadConstant(forConstant ? 1 : 0)
        .invokestatic(type, "current", MethodTypeDesc.of(type, CD_boolean));
  }

  /** Pushes an object whose initialiser has not run. */
  CodeBuilder loadBlank(CodeBuilder code) {
    return code.new_(type).dup().invokespecial(type, INIT_NAME, MTD_void);
  }

  void write(ClassBuilder out) {
    out.withVersion(ClassFile.JAVA_25_VERSION, 0)
        .withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL | ClassFile.ACC_SYNTHETIC);
    fields.forEach(field -> out.withField(nameOf(field), field.type(), ClassFile.ACC_PUBLIC));
    out.withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, this::writeConstructor);
    out.withMethodBody("current", MethodTypeDesc.of(type, CD_boolean), STATIC, this::writeCurrent);
    out.withMethodBody("make", MethodTypeDesc.of(type), STATIC, this::writeMake);
  }

  private void writeConstructor(CodeBuilder code) {
    code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
    for (JobClass.Field field : fields) {
      field
          .model()
          .findAttribute(Attributes.constantValue())
          .ifPresent(value ->
              code.aload(0)
                  .ldc(value.constant().constantValue())
                  .putfield(type, nameOf(field), field.type()));
    }
    code.return_();
  }

  private void writeCurrent(CodeBuilder code) {
    Label absent = code.newLabel();
    SupportCalls.call(code.ldc(owner.displayName()).iload(0), Initialisers.class, "usingMarked");
    SupportCalls.call(code.loadConstant(index), PerTaskState.class, "holder").dup().ifnull(absent);
    code.checkcast(type).areturn();
    code.labelBinding(absent).invokestatic(type, "make", MethodTypeDesc.of(type)).areturn();
  }

  private void writeMake(CodeBuilder code) {
    loadBlank(code).dup().loadConstant(index).ldc(owner.displayName()).loadConstant(fields.size());
    SupportCalls.call(code, PerTaskState.class, "begins").astore(0);
    if (owner.perTaskInitialiser() != null) {
      code.invokestatic(
          owner.type(), AddedNames.PER_TASK_INITIALISER, MTD_void, owner.is(AccessFlag.INTERFACE));
    }
    if (owner.isMarkedByTheJob()) {
      noteObjects(code);
    }
    SupportCalls.call(code, Initialisers.class, "holderEnds").aload(0).areturn();
  }

  private void noteObjects(CodeBuilder code) {
    JobClass.Method initialiser = Objects.requireNonNull(owner.perTaskInitialiser());
    for (JobClass.Field field : fields) {
      if (!field.type().isPrimitive()) {
        code.aload(0).getfield(type, nameOf(field), field.type()).ldc(field.id());
        code.ldc(owner.place(initialiser, initialiser.firstLine())).loadConstant(mayRepeat ? 1 : 0);
        SupportCalls.call(code, PerTaskObjects.class, "note");
      }
    }
  }
}
