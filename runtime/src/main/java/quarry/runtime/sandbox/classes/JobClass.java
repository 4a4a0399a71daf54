package quarry.runtime.sandbox.classes;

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
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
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
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Places;

/** One class of a job, parsed, before it is rewritten. */
public final class JobClass {

  /** One method. Compared by identity. */
  public static final class Method {
    public final JobClass owner;
    public final MethodModel model;
    public final String name;
    public final MethodTypeDesc type;
    private @Nullable List<CodeElement> code;
    private @Nullable Operands operands;
    private @Nullable DataFlow values;

    private Method(JobClass owner, MethodModel model, String name) {
      this.owner = owner;
      this.model = model;
      this.name = name;
      this.type = model.methodTypeSymbol();
    }

    public String signature() {
      return name + type.descriptorString();
    }

    public boolean is(AccessFlag flag) {
      return model.flags().has(flag);
    }

    public boolean isVirtual() {
      return !is(AccessFlag.STATIC) && !is(AccessFlag.PRIVATE) && !name.startsWith("<");
    }

    /** Empty for an abstract or native method. */
    public List<CodeElement> code() {
      if (code == null) {
        code = model.code().map(CodeModel::elementList).orElse(List.of());
      }
      return code;
    }

    /** Zero if it has no lines. */
    public int firstLine() {
      return code().stream()
          .filter(LineNumber.class::isInstance)
          .mapToInt(it -> ((LineNumber) it).line())
          .findFirst()
          .orElse(0);
    }

    public boolean isInitialiser() {
      return this == owner.initialiser();
    }

    public Operands operands() {
      if (operands == null) {
        operands = new Operands(this);
      }
      return operands;
    }

    public DataFlow values() {
      if (values == null) {
        values = new DataFlow(this);
      }
      return values;
    }

    /** Its parameters and its receiver, if it has one. */
    public int operandCount() {
      return type.parameterCount() + (is(AccessFlag.STATIC) ? 0 : 1);
    }

    /** The declared type of the value with this origin, or {@code Object} if that is not plain. */
    public ClassDesc typeOf(int origin) {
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

    /** The same, but for a value that is cast at once, as an element of a collection is. */
    public ClassDesc castTypeOf(int origin) {
      return origin >= 0 && code().get(origin + 1) instanceof TypeCheckInstruction cast
          ? cast.type().asSymbol()
          : typeOf(origin);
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

    /** Which operand has the origin of a {@linkplain DataFlow#parameter parameter}. */
    public int operandOf(int origin) {
      int operand = 0;
      while (DataFlow.parameter(slotOfOperand(operand)) != origin) {
        operand++;
      }
      return operand;
    }

    /** The local variable in which that operand arrives. */
    public int slotOfOperand(int operand) {
      int receivers = operandCount() - type.parameterCount();
      int slot = Math.min(operand, receivers);
      for (int i = 0; i < operand - receivers; i++) {
        slot += TypeKind.from(type.parameterType(i)).slotSize();
      }
      return slot;
    }
  }

  /** One field. */
  public record Field(JobClass owner, FieldModel model) {
    public String id() {
      return owner.displayName() + "." + model.fieldName().stringValue();
    }

    public ClassDesc type() {
      return model.fieldTypeSymbol();
    }

    public boolean isPerTask() {
      return (isStatic() ? owner.perTask.statics() : owner.perTask.listed()).contains(this);
    }

    public boolean isStatic() {
      return is(AccessFlag.STATIC);
    }

    public boolean is(AccessFlag flag) {
      return model.flags().has(flag);
    }
  }

  public final ClassModel model;
  public final String name;
  public final String superName;
  public final List<String> interfaceNames = new ArrayList<>();

  /** By name and descriptor. */
  public final Map<String, Method> methods = new LinkedHashMap<>();

  /** By name and descriptor. */
  public final Map<String, Field> fields = new LinkedHashMap<>();

  /** Set once, as the class is parsed. */
  public PerTaskFields perTask = PerTaskFields.NONE;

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

  public ClassDesc type() {
    return model.thisClass().asSymbol();
  }

  public String displayName() {
    return name.replace('/', '.');
  }

  public boolean is(AccessFlag flag) {
    return model.flags().has(flag);
  }

  public boolean isRecord() {
    return superName.equals("java/lang/Record");
  }

  public @Nullable Method initialiser() {
    return methods.get("<clinit>()V");
  }

  public @Nullable Method perTaskInitialiser() {
    return methods.get(AddedNames.PER_TASK_INITIALISER + "()V");
  }

  /** Whether it has a {@code PerTask} initialiser, other than for a listed cache. */
  public boolean isMarkedByTheJob() {
    return perTaskInitialiser() != null && !ReviewedLibraries.hasListedState(this);
  }

  void addPerTaskInitialiser(MethodModel code) {
    var method = new Method(this, code, AddedNames.PER_TASK_INITIALISER);
    methods.put(method.signature(), method);
  }

  public List<Field> instanceFields() {
    return fields.values().stream().filter(field -> !field.is(AccessFlag.STATIC)).toList();
  }

  /** Such as {@code Fib.run (Fib.java:12)}. */
  public String place(Method method, int line) {
    Optional<String> file =
        model.findAttribute(Attributes.sourceFile()).map(name -> name.sourceFile().stringValue());
    return Places.of(displayName(), method.name, file.orElse(null), line);
  }

  private static <T> void add(Map<String, T> members, String name, String descriptor, T member) {
    if (name.contains(AddedNames.RESERVED) || members.put(name + descriptor, member) != null) {
      throw new IllegalArgumentException("the member " + name + " is reserved or declared twice");
    }
  }
}
