package quarry.runtime.oracle;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import quarry.api.PerTask;

/**
 * Loads a job's classes as they are, but that each use of a {@link PerTask} field becomes a call of
 * {@link TaskStatics}. It never picks a field's initialiser out of the bytecode, as the sandbox
 * does: {@link Marks#lifted} has done that in the source.
 */
final class OracleLoader extends ClassLoader {
  /**
   * The method that a task runs for a class. A lifted initialiser has its field's name after it.
   */
  static final String INITIALISER = "initial$";

  private static final ClassDesc STATICS = ClassDesc.of(TaskStatics.class.getName());
  private static final MethodTypeDesc OF_NAME = MethodTypeDesc.of(CD_void, CD_String);
  private static final String MARK = PerTask.class.descriptorString();

  private final Map<String, byte[]> classes;
  private final Set<String> markedByName;
  private final boolean hasMarks;
  private final boolean inInsertionOrder;
  private final ClassFile classFile;

  /** Classes go by their internal names. */
  OracleLoader(Map<String, byte[]> classes, Set<String> markedByName, Oracle.Way way) {
    super(PerTask.class.getClassLoader());
    this.classes = classes;
    inInsertionOrder = way.inInsertionOrder();
    this.markedByName = markedByName;
    hasMarks =
        !way.ignoresMarks()
            && (!markedByName.isEmpty()
                || classes.values().stream()
                    .anyMatch(it -> new String(it, ISO_8859_1).contains(MARK)));
    ClassHierarchyResolver own =
        ClassHierarchyResolver.ofResourceParsing(type -> {
          byte[] bytes = classes.get(type.descriptorString().replaceAll("^L|;$", ""));
          return bytes == null ? null : new ByteArrayInputStream(bytes);
        });
    classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                own.orElse(ClassHierarchyResolver.ofClassLoading(getParent()))));
    clearAssertionStatus();
  }

  /** The job's copy of a library comes before the tests' own, whose state other jobs have used. */
  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    byte[] bytes = classes.get(name.replace('.', '/'));
    if (bytes == null) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    bytes = hasMarks ? rewrite(classFile.parse(bytes)) : bytes;
    bytes = inInsertionOrder ? InsertionOrder.imposeOn(classFile, bytes) : bytes;
    return defineClass(name, bytes, 0, bytes.length);
  }

  private byte[] rewrite(ClassModel type) {
    return classFile.transformClass(
        type,
        (out, element) -> {
          if (!(element instanceof MethodModel method)) {
            out.with(element);
          } else if (method.methodName().equalsString(CLASS_INIT_NAME)) {
            rewriteInitialiser(out, type, method.code().orElseThrow());
          } else {
            out.transformMethod(method, MethodTransform.transformingCode(rewriting(type, method)));
          }
        });
  }

  /**
   * A static method, a constructor or a task first initialises marked classes, as it would any
   * other.
   */
  private CodeTransform rewriting(ClassModel type, MethodModel method) {
    boolean initialises =
        method.methodName().equalsString(INIT_NAME)
            || (!method.flags().has(AccessFlag.STATIC)
                && !method.flags().has(AccessFlag.PRIVATE)
                && method.methodType().stringValue().endsWith(")Lquarry/api/Step;"))
            || (method.flags().has(AccessFlag.STATIC) && !method.flags().has(AccessFlag.SYNTHETIC));
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        if (initialises) {
          initialiseMarked(code, type);
        }
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        redirect(code, element);
      }
    };
  }

  /** The class and its superclasses, from the top down. */
  private void initialiseMarked(CodeBuilder code, ClassModel type) {
    withSupertypes(type.thisClass().asInternalName())
        .filter(it ->
            isMarked(it)
                && (it.thisClass().equals(type.thisClass())
                    || !it.flags().has(AccessFlag.INTERFACE)
                    || (!type.flags().has(AccessFlag.INTERFACE) && hasDefaultMethod(it))))
        .toList()
        .reversed()
        .forEach(it -> code.ldc(nameOf(it)).invokestatic(STATICS, "initialise", OF_NAME));
  }

  private static boolean hasDefaultMethod(ClassModel type) {
    return type.methods().stream()
        .anyMatch(it -> it.code().isPresent() && !it.flags().has(AccessFlag.STATIC));
  }

  private void rewriteInitialiser(ClassBuilder out, ClassModel type, CodeModel body) {
    out.withMethodBody(
        INITIALISER,
        MTD_void,
        ClassFile.ACC_STATIC | ClassFile.ACC_PRIVATE,
        code -> {
          if (isMarked(type)) {
            initialiseMarked(code, type);
            body.forEach(element -> redirect(code, element));
          } else {
            setMarkedFields(code, body);
          }
        });
    if (!isMarked(type)) {
      out.withMethodBody(
          CLASS_INIT_NAME, MTD_void, ClassFile.ACC_STATIC, code -> asTask(code, type, body));
    }
  }

  /** Repeats each call of a lifted initialiser, and the store that follows it. */
  private void setMarkedFields(CodeBuilder code, CodeModel body) {
    boolean followsCall = false;
    for (CodeElement element : body) {
      if (element instanceof InvokeInstruction call
          && call.name().stringValue().startsWith(INITIALISER)) {
        code.with(call);
        followsCall = true;
      } else if (followsCall && element instanceof FieldInstruction) {
        redirect(code, element);
        followsCall = false;
      }
    }
    code.return_();
  }

  private void asTask(CodeBuilder code, ClassModel type, CodeModel body) {
    code.ldc(nameOf(type)).invokestatic(STATICS, "beginTask", OF_NAME);
    Label start = code.newBoundLabel();
    for (CodeElement element : body) {
      if (element instanceof ReturnInstruction) {
        code.invokestatic(STATICS, "endTask", MTD_void);
      }
      redirect(code, element);
    }
    Label handler = code.newBoundLabel();
    code.invokestatic(STATICS, "endTask", MTD_void).athrow();
    code.exceptionCatchAll(start, handler, handler);
  }

  private void redirect(CodeBuilder code, CodeElement element) {
    if (element instanceof NewObjectInstruction creation) {
      // The JVM does this before it works out the constructor's arguments.
      withSupertypes(creation.className().asInternalName())
          .findFirst()
          .ifPresent(type -> initialiseMarked(code, type));
    }
    if (element instanceof FieldInstruction use
        && (use.opcode() == Opcode.GETSTATIC || use.opcode() == Opcode.PUTSTATIC)
        && markedOwnerOf(use).isPresent()) {
      ClassDesc type = use.typeSymbol();
      boolean reads = use.opcode() == Opcode.GETSTATIC;
      if (reads) {
        loadZero(code, TypeKind.from(type));
      }
      if (type.isPrimitive()) {
        code.invokestatic(boxOf(type), "valueOf", MethodTypeDesc.of(boxOf(type), type));
      }
      code.ldc(markedOwnerOf(use).orElseThrow()).ldc(use.name().stringValue());
      code.invokestatic(
          STATICS,
          reads ? "get" : "put",
          MethodTypeDesc.of(reads ? CD_Object : CD_void, CD_Object, CD_String, CD_String));
      if (reads && type.isPrimitive()) {
        code.checkcast(boxOf(type));
        code.invokevirtual(boxOf(type), type.displayName() + "Value", MethodTypeDesc.of(type));
      } else if (reads) {
        code.checkcast(type);
      }
    } else {
      code.with(element);
    }
  }

  private static void loadZero(CodeBuilder code, TypeKind kind) {
    if (kind == TypeKind.REFERENCE) {
      code.aconst_null();
    } else {
      code.iconst_0().conversion(TypeKind.INT, kind.asLoadable());
    }
  }

  private static ClassDesc boxOf(ClassDesc primitive) {
    MethodType type =
        MethodType.fromMethodDescriptorString("()" + primitive.descriptorString(), null);
    return ClassDesc.of(type.wrap().returnType().getName());
  }

  /** Finds the field as the JVM does, in the class and then in those above it. */
  private Optional<String> markedOwnerOf(FieldInstruction use) {
    return withSupertypes(use.owner().asInternalName())
        .flatMap(type -> type.fields().stream())
        .filter(field -> field.fieldName().equalsString(use.name().stringValue()))
        .findFirst()
        .filter(field -> field.findAttribute(Attributes.constantValue()).isEmpty())
        .filter(field -> isAnnotated(field) || isMarked(field.parent().orElseThrow()))
        .map(field -> nameOf(field.parent().orElseThrow()));
  }

  private static String nameOf(ClassModel type) {
    return type.thisClass().asInternalName().replace('/', '.');
  }

  private Stream<ClassModel> withSupertypes(String name) {
    return Stream.ofNullable(classes.get(name))
        .map(classFile::parse)
        .flatMap(type ->
            Stream.concat(
                Stream.of(type),
                Stream.concat(type.interfaces().stream(), type.superclass().stream())
                    .flatMap(above -> withSupertypes(above.asInternalName()))));
  }

  private boolean isMarked(ClassModel type) {
    return isAnnotated(type) || markedByName.contains(type.thisClass().asInternalName());
  }

  private static boolean isAnnotated(AttributedElement element) {
    return Stream.concat(
            element.findAttributes(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(it -> it.annotations().stream()),
            element.findAttributes(Attributes.runtimeInvisibleAnnotations()).stream()
                .flatMap(it -> it.annotations().stream()))
        .anyMatch(annotation -> annotation.className().equalsString(MARK));
  }
}
