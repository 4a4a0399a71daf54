package quarry.runtime.sandbox;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One class of a job, parsed, before it is rewritten. */
final class JobClass {
  /** Marks the members that the sandbox adds. A job's own may not have it in their names. */
  static final String RESERVED = "quarry$";

  /** The method that each task runs on its first use of the class's {@code PerTask} fields. */
  static final String PER_TASK_INITIALISER = RESERVED + "perTask";

  /** One method. Compared by identity. */
  static final class Method {
    final JobClass owner;
    final MethodModel model;
    final String name;
    final MethodTypeDesc type;
    private @Nullable List<CodeElement> code;
    private @Nullable Operands operands;
    private @Nullable DataFlow values;

    private Method(JobClass owner, MethodModel model, String name) {
      this.owner = owner;
      this.model = model;
      this.name = name;
      this.type = model.methodTypeSymbol();
    }

    String signature() {
      return name + type.descriptorString();
    }

    boolean is(AccessFlag flag) {
      return model.flags().has(flag);
    }

    boolean isVirtual() {
      return !is(AccessFlag.STATIC) && !is(AccessFlag.PRIVATE) && !name.startsWith("<");
    }

    /** Empty for an abstract or native method. */
    List<CodeElement> code() {
      if (code == null) {
        code = model.code().map(CodeModel::elementList).orElse(List.of());
      }
      return code;
    }

    boolean isInitialiser() {
      return this == owner.initialiser();
    }

    Operands operands() {
      if (operands == null) {
        operands = new Operands(this);
      }
      return operands;
    }

    DataFlow values() {
      if (values == null) {
        values = new DataFlow(this);
      }
      return values;
    }

    /** Its parameters and its receiver, if it has one. */
    int operandCount() {
      return type.parameterCount() + (is(AccessFlag.STATIC) ? 0 : 1);
    }

    /** The declared type of the value with this origin, or {@code Object} if that is not plain. */
    ClassDesc typeOf(int origin) {
      if (origin < 0) {
        return typeOfParameter(origin);
      }
      return switch (values().instruction(origin)) {
        case FieldInstruction field -> field.typeSymbol();
        case InvokeInstruction call -> call.typeSymbol().returnType();
        case NewObjectInstruction creation -> creation.className().asSymbol();
        case ArrayLoadInstruction _ ->
            values().operandsOf(origin).getFirst().stream()
                .filter(array -> array < origin)
                .findFirst()
                .map(this::typeOf)
                .map(ClassDesc::componentType)
                .orElse(ConstantDescs.CD_Object);
        default -> ConstantDescs.CD_Object;
      };
    }

    private ClassDesc typeOfParameter(int origin) {
      int receivers = operandCount() - type.parameterCount();
      for (int i = 0; i < type.parameterCount(); i++) {
        if (DataFlow.parameter(slotOfOperand(i + receivers)) == origin) {
          return type.parameterType(i);
        }
      }
      return owner.type();
    }

    /** The local variable in which that operand arrives. */
    int slotOfOperand(int operand) {
      int receivers = operandCount() - type.parameterCount();
      int slot = Math.min(operand, receivers);
      for (int i = 0; i < operand - receivers; i++) {
        slot += TypeKind.from(type.parameterType(i)).slotSize();
      }
      return slot;
    }
  }

  /** One field. */
  record Field(JobClass owner, FieldModel model) {
    String id() {
      return owner.displayName() + "." + model.fieldName().stringValue();
    }

    ClassDesc type() {
      return model.fieldTypeSymbol();
    }

    boolean isPerTask() {
      return (isStatic() ? owner.perTask.statics() : owner.perTask.listed()).contains(this);
    }

    boolean isStatic() {
      return is(AccessFlag.STATIC);
    }

    boolean is(AccessFlag flag) {
      return model.flags().has(flag);
    }
  }

  final ClassModel model;
  final String name;
  final String superName;
  final List<String> interfaceNames = new ArrayList<>();

  /** By name and descriptor. */
  final Map<String, Method> methods = new LinkedHashMap<>();

  /** By name and descriptor. */
  final Map<String, Field> fields = new LinkedHashMap<>();

  /** Set once, as the class is parsed. */
  PerTaskFields perTask = PerTaskFields.NONE;

  JobClass(ClassModel model) {
    this.model = model;
    this.name = model.thisClass().asInternalName();
    this.superName = model.superclass().map(ClassEntry::asInternalName).orElse("java/lang/Object");
    model.interfaces().forEach(entry -> interfaceNames.add(entry.asInternalName()));
    for (MethodModel methodModel : model.methods()) {
      var method = new Method(this, methodModel, methodModel.methodName().stringValue());
      // A finalizer would run on the JVM's own thread, at any time.
      if (!method.signature().equals("finalize()V")) {
        add(methods, method.name, method.type.descriptorString(), method);
      }
    }
    for (FieldModel field : model.fields()) {
      String descriptor = field.fieldType().stringValue();
      add(fields, field.fieldName().stringValue(), ":" + descriptor, new Field(this, field));
    }
  }

  ClassDesc type() {
    return model.thisClass().asSymbol();
  }

  String displayName() {
    return name.replace('/', '.');
  }

  boolean is(AccessFlag flag) {
    return model.flags().has(flag);
  }

  boolean isRecord() {
    return superName.equals("java/lang/Record");
  }

  @Nullable Method initialiser() {
    return methods.get("<clinit>()V");
  }

  @Nullable Method perTaskInitialiser() {
    return methods.get(PER_TASK_INITIALISER + "()V");
  }

  void addPerTaskInitialiser(MethodModel code) {
    var method = new Method(this, code, PER_TASK_INITIALISER);
    methods.put(method.signature(), method);
  }

  List<Field> instanceFields() {
    return fields.values().stream().filter(field -> !field.is(AccessFlag.STATIC)).toList();
  }

  /** Such as {@code Fib.run (Fib.java:12)}. */
  String place(Method method, int line) {
    Optional<String> file =
        model.findAttribute(Attributes.sourceFile()).map(name -> name.sourceFile().stringValue());
    return place(displayName(), method.name, file.orElse(null), line);
  }

  static String place(String className, String method, @Nullable String file, int line) {
    boolean generated = method.startsWith("lambda$") || method.startsWith(Desugar.HELPER);
    return className
        + (generated ? "" : "." + JobCode.sourceName(method))
        + (line > 0 ? " (" + (file == null ? "line " : file + ":") + line + ")" : "");
  }

  private static <T> void add(Map<String, T> members, String name, String descriptor, T member) {
    if (name.contains(RESERVED) || members.put(name + descriptor, member) != null) {
      throw new IllegalArgumentException("the member " + name + " is reserved or declared twice");
    }
  }
}
