package quarry.runtime.sandbox.rewrite;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractQueue;
import java.util.AbstractSequentialList;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.runtime.sandbox.classes.Conversions;
import quarry.runtime.sandbox.classes.GeneratorNames;
import quarry.runtime.sandbox.classes.JobClass;
import quarry.runtime.sandbox.classes.JobClasses;
import quarry.runtime.sandbox.classes.Lambdas;
import quarry.runtime.sandbox.classes.Reach;
import quarry.runtime.sandbox.classes.RecordMethods.Component;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Frozen;
import quarry.runtime.sandbox.support.Generators;
import quarry.runtime.sandbox.support.Hashes;
import quarry.runtime.sandbox.support.Identity;
import quarry.runtime.sandbox.support.IdentityHashes;
import quarry.runtime.sandbox.support.JobInstance;
import quarry.runtime.sandbox.support.JobObject;
import quarry.runtime.sandbox.support.JobRecord;
import quarry.runtime.sandbox.support.Platform;
import quarry.runtime.sandbox.support.Shape;
import quarry.runtime.sandbox.support.Texts;

/**
 * The members that the sandbox adds to a job's class: for records, freezing, hash codes and text.
 */
final class AddedMembers {
  /** The method that stops a write to a field of a frozen object. */
  static final String BARRIER = AddedNames.RESERVED + "writing";

  /** The field, and the methods of {@link JobInstance}. */
  private static final String WORD = AddedNames.RESERVED + "word";

  private static final String ONLY_ONE_FIELD = AddedNames.RESERVED + "onlyOne";

  private static final String HASH_METHOD = AddedNames.RESERVED + "inheritedHash";
  private static final int ACCESS = ClassFile.ACC_PUBLIC | ClassFile.ACC_SYNTHETIC;
  private static final MethodTypeDesc TO_INT = MethodTypeDesc.of(CD_int);
  private static final Set<Class<?>> STATELESS =
      Set.of(
          Object.class,
          Number.class,
          AbstractCollection.class,
          AbstractList.class,
          AbstractSet.class,
          AbstractQueue.class,
          AbstractSequentialList.class,
          AbstractMap.class);

  private final JobClass type;
  private final ClassDesc self;
  private final JobClasses classes;
  private final Class<?> platformSuperclass;

  /** Whether this is a class that directly extends one of the JDK's. */
  private final boolean isRoot;

  private final boolean isGenerator;

  AddedMembers(JobClass type, Reach reach) {
    this.type = type;
    this.self = type.type();
    classes = reach.classes;
    platformSuperclass = classes.ancestry(type).platformSuperclass();
    isGenerator = reach.generators().isGenerator(type);
    isRoot = !type.is(AccessFlag.INTERFACE) && classes.find(type.superName) == null;
  }

  List<ClassDesc> interfaces() {
    if (type.isRecord()) {
      return List.of(Platform.describe(isSingle() ? Identity.Single.class : JobRecord.class));
    }
    List<Class<?>> added = new ArrayList<>();
    if (isRoot) {
      added.add(JobInstance.class);
    }
    if (inheritsNoState()) {
      added.add(JobObject.class);
    }
    if (!type.is(AccessFlag.INTERFACE) && isGenerator) {
      added.add(Generators.Own.class);
    }
    if (!type.is(AccessFlag.INTERFACE) && GeneratorNames.areIn(type, classes)) {
      added.add(Generators.Named.class);
    }
    return added.stream().map(Platform::describe).toList();
  }

  private boolean isSingle() {
    return type.isRecord() && type.is(AccessFlag.SYNTHETIC) && type.fields.isEmpty();
  }

  /** Whether the method makes a lambda that captures nothing. */
  boolean makesTheOnlyOne(JobClass.Method method) {
    return isSingle() && method.name.equals(Lambdas.FACTORY) && method.type.parameterCount() == 0;
  }

  /**
   * Writes it to give one object, as the JVM does. That exists once the class is initialised, and
   * is made on demand only for an interface that is initialised first and uses it.
   */
  void writeTheOnlyOne(JobClass.Method factory, ClassBuilder out) {
    int access = ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;
    out.withField(ONLY_ONE_FIELD, self, access | ClassFile.ACC_PRIVATE);
    out.withMethodBody(
        factory.name,
        factory.type,
        access,
        code ->
            code.getstatic(self, ONLY_ONE_FIELD, self)
                .ifThen(
                    Opcode.IFNULL,
                    none ->
                        none.new_(self)
                            .dup()
                            .invokespecial(self, INIT_NAME, MTD_void)
                            .putstatic(self, ONLY_ONE_FIELD, self))
                .getstatic(self, ONLY_ONE_FIELD, self)
                .areturn());
    out.withMethodBody(
        ConstantDescs.CLASS_INIT_NAME,
        MTD_void,
        ClassFile.ACC_STATIC,
        code -> code.invokestatic(self, factory.name, factory.type).pop().return_());
  }

  void write(ClassBuilder out) {
    if (type.isRecord()) {
      writeRecordMembers(out, components());
      writeRecordCopy(out, components());
      writeRecordShow(out, components());
    } else if (isRoot) {
      writeWord(out);
    }
    if (needsHashAndText()) {
      writeHashAndText(out);
    }
  }

  private void writeWord(ClassBuilder out) {
    int access = ACCESS | ClassFile.ACC_FINAL;
    out.withField(WORD, CD_int, ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC);
    out.withMethodBody(WORD, TO_INT, access, code -> loadWord(code).ireturn());
    out.withMethodBody(
        WORD,
        MethodTypeDesc.of(CD_void, CD_int),
        access,
        code -> code.aload(0).iload(1).putfield(self, WORD, CD_int).return_());
    out.withMethodBody(
        BARRIER,
        MTD_void,
        access,
        code ->
            loadWord(code)
                .ifThen(
                    Opcode.IFLT,
                    marked -> SupportCalls.call(marked.aload(0), Frozen.class, "writingField"))
                .return_());
  }

  private CodeBuilder loadWord(CodeBuilder code) {
    return code.aload(0).getfield(self, WORD, CD_int);
  }

  /** Stands in for {@code super.hashCode()} or {@code super.toString()} when it is the JDK's. */
  void callInherited(CodeBuilder code, String name) {
    if (name.equals("toString")) {
      SupportCalls.call(code, Texts.class, "inheritedText");
    } else if (type.is(AccessFlag.INTERFACE) || type.isRecord() || classes.isEnum(type)) {
      SupportCalls.call(code, Hashes.class, "inheritedHash");
    } else {
      code.invokevirtual(self, HASH_METHOD, TO_INT);
    }
  }

  private boolean inheritsNoState() {
    return isRoot && STATELESS.contains(platformSuperclass);
  }

  private boolean needsHashAndText() {
    return !type.isRecord() && isRoot && platformSuperclass != Enum.class;
  }

  private boolean inheritsHashOfContents() {
    return List.class.isAssignableFrom(platformSuperclass)
        || Set.class.isAssignableFrom(platformSuperclass)
        || AbstractMap.class.isAssignableFrom(platformSuperclass)
        || Map.Entry.class.isAssignableFrom(platformSuperclass);
  }

  private void writeHashAndText(ClassBuilder out) {
    out.withMethodBody(HASH_METHOD, TO_INT, ACCESS, this::writeInheritedHash);
    overrideUnlessDeclared(out, "hashCode", CD_int);
    overrideUnlessDeclared(out, "toString", CD_String);
  }

  private void writeInheritedHash(CodeBuilder code) {
    if (inheritsHashOfContents()) {
      SupportCalls.call(code, Hashes.class, "collectionBegins");
      SupportCalls.call(code.aload(0), Hashes.class, "inheritedHash").swap();
      SupportCalls.call(code, Hashes.class, "collectionEnds");
    } else {
      loadWord(code)
          .ifThen(
              Opcode.IFEQ,
              unset ->
                  SupportCalls.call(unset.aload(0), Hashes.class, "nextHash")
                      .putfield(self, WORD, CD_int));
      loadWord(code).loadConstant(Integer.MAX_VALUE).iand();
      SupportCalls.call(code, IdentityHashes.class, "given");
    }
    code.ireturn();
  }

  private void overrideUnlessDeclared(ClassBuilder out, String name, ClassDesc result) {
    MethodTypeDesc signature = MethodTypeDesc.of(result);
    if (!type.methods.containsKey(name + signature.descriptorString())) {
      out.withMethodBody(
          name,
          signature,
          ACCESS,
          code -> {
            callInherited(code.aload(0), name);
            code.return_(TypeKind.from(result));
          });
    }
  }

  /** A hand-made record could otherwise hold state that the codec does not see. */
  private List<Component> components() {
    List<Component> fields =
        type.instanceFields().stream()
            .filter(field -> field.is(AccessFlag.FINAL))
            .map(f ->
                new Component(f.model().fieldName().stringValue(), f.model().fieldTypeSymbol()))
            .toList();
    List<Component> declared =
        type
            .model
            .findAttribute(Attributes.record())
            .orElseThrow(
                () -> new IllegalArgumentException(type.displayName() + " is not a proper record"))
            .components()
            .stream()
            .map(component ->
                new Component(component.name().stringValue(), component.descriptorSymbol()))
            .toList();
    if (!type.is(AccessFlag.FINAL)
        || fields.size() != type.instanceFields().size()
        || !Set.copyOf(fields).equals(Set.copyOf(declared))) {
      throw new IllegalArgumentException(type.displayName() + " is not a proper record");
    }
    return declared;
  }

  private void writeRecordCopy(ClassBuilder out, List<Component> components) {
    ClassDesc copier = Platform.describe(JobRecord.Copier.class);
    MethodTypeDesc constructor = MethodTypeDesc.of(CD_void, self, copier);
    out.withMethodBody(
        INIT_NAME,
        constructor,
        ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC,
        code -> {
          code.aload(0).invokespecial(Platform.describe(Record.class), INIT_NAME, MTD_void);
          for (Component component : components) {
            code.aload(0).aload(1).getfield(self, component.name(), component.type());
            if (!component.type().isPrimitive()) {
              code.aload(2)
                  .swap()
                  .invokeinterface(copier, "copy", MethodTypeDesc.of(CD_Object, CD_Object))
                  .checkcast(component.type());
            }
            code.putfield(self, component.name(), component.type());
          }
          code.return_();
        });
    out.withMethodBody(
        AddedNames.RESERVED + "copy",
        MethodTypeDesc.of(Platform.describe(JobRecord.class), copier),
        ACCESS,
        code ->
            code.new_(self)
                .dup()
                .aload(0)
                .aload(1)
                .invokespecial(self, INIT_NAME, constructor)
                .areturn());
  }

  private void writeRecordShow(ClassBuilder out, List<Component> components) {
    ClassDesc viewer = Platform.describe(JobRecord.Viewer.class);
    out.withMethodBody(
        AddedNames.RESERVED + "show",
        MethodTypeDesc.of(CD_void, viewer),
        ACCESS,
        code -> {
          for (Component component : components) {
            code.aload(1).aload(0).getfield(self, component.name(), component.type());
            ClassDesc seen = toBits(code, component.type());
            code.invokeinterface(viewer, "see", MethodTypeDesc.of(CD_void, seen));
          }
          code.return_();
        });
  }

  /** Turns a primitive on top of the stack into a long with its bits. Gives the type left there. */
  private static ClassDesc toBits(CodeBuilder code, ClassDesc from) {
    switch (TypeKind.from(from)) {
      case REFERENCE -> {
        return CD_Object;
      }
      case DOUBLE -> SupportCalls.call(code, Double.class, "doubleToLongBits");
      case FLOAT -> SupportCalls.call(code, Float.class, "floatToIntBits").i2l();
      case LONG -> {}
      default -> code.i2l();
    }
    return CD_long;
  }

  private void writeRecordMembers(ClassBuilder out, List<Component> components) {
    out.withMethodBody(
        INIT_NAME,
        MethodTypeDesc.of(CD_void, CD_Object.arrayType(), Platform.describe(Shape.class)),
        ClassFile.ACC_PRIVATE | ClassFile.ACC_SYNTHETIC,
        code -> {
          code.aload(0).invokespecial(Platform.describe(Record.class), INIT_NAME, MTD_void);
          for (int i = 0; i < components.size(); i++) {
            Component component = components.get(i);
            Conversions.convert(
                code.aload(0).aload(1).loadConstant(i).aaload(), CD_Object, component.type());
            code.putfield(self, component.name(), component.type());
          }
          code.return_();
        });
    out.withMethodBody(
        AddedNames.RESERVED + "fields",
        MethodTypeDesc.of(CD_Object.arrayType()),
        ACCESS,
        code -> {
          code.loadConstant(components.size()).anewarray(CD_Object);
          for (int i = 0; i < components.size(); i++) {
            Component component = components.get(i);
            code.dup().loadConstant(i).aload(0).getfield(self, component.name(), component.type());
            Conversions.convert(code, component.type(), CD_Object);
            code.aastore();
          }
          code.areturn();
        });
  }
}
