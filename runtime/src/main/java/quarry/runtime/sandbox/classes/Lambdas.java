package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Platform;

/**
 * Turns one lambda or method reference into a record of what it captures, named after its place in
 * its host class. The record calls a bridge in the host, which has the host's access rights.
 */
public final class Lambdas {

  public static final String FACTORY = AddedNames.HELPER + "new";

  private static final ClassDesc RECORD = Platform.describe(Record.class);
  private final ClassModel host;
  private final ClassDesc self;
  private final String methodName;
  private final MethodTypeDesc factory;
  private final MethodTypeDesc erased;
  private final DirectMethodHandleDesc target;
  private final MethodTypeDesc instantiated;
  private final Set<ClassDesc> interfaces = new LinkedHashSet<>();
  private final Set<MethodTypeDesc> methodTypes = new LinkedHashSet<>();

  Lambdas(ClassModel host, int index, InvokeDynamicInstruction call) {
    List<ConstantDesc> arguments = call.bootstrapArgs();
    this.host = host;
    self = ClassDesc.ofInternalName(host.thisClass().asInternalName() + AddedNames.LAMBDA + index);
    methodName = call.name().stringValue();
    factory = call.typeSymbol();
    erased = (MethodTypeDesc) arguments.get(0);
    target = (DirectMethodHandleDesc) arguments.get(1);
    instantiated = (MethodTypeDesc) arguments.get(2);
    interfaces.add(factory.returnType());
    methodTypes.add(erased);
    // The long form adds flags, and then counted lists of marker interfaces and of bridges.
    for (ConstantDesc extra : arguments.subList(3, arguments.size())) {
      if (extra instanceof ClassDesc marker) {
        interfaces.add(marker);
      } else if (extra instanceof MethodTypeDesc bridge) {
        methodTypes.add(bridge);
      }
    }
    if (arguments.size() > 3
        && ((int) arguments.get(3) & LambdaMetafactory.FLAG_SERIALIZABLE) != 0) {
      interfaces.add(ClassDesc.of("java.io.Serializable"));
    }
  }

  MethodTypeDesc bridgeType() {
    return erased.insertParameterTypes(0, factory.parameterArray());
  }

  void writeCreation(CodeBuilder code) {
    code.invokestatic(self, FACTORY, factory);
  }

  void writeBridge(CodeBuilder code) {
    MethodTypeDesc wanted = target.invocationType();
    MethodTypeDesc declared = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    ClassDesc owner = target.owner();
    if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
      code.new_(owner).dup();
    }
    int captures = factory.parameterCount();
    for (int i = 0; i < bridgeType().parameterCount(); i++) {
      ClassDesc given = bridgeType().parameterType(i);
      ClassDesc known = i < captures ? given : instantiated.parameterType(i - captures);
      Conversions.convert(
          code.loadLocal(TypeKind.from(given), code.parameterSlot(i)), given, known);
      Conversions.adapt(code, known, wanted.parameterType(i));
    }
    switch (target.kind()) {
      case CONSTRUCTOR -> code.invokespecial(owner, INIT_NAME, declared);
      case STATIC, INTERFACE_STATIC ->
          code.invokestatic(owner, target.methodName(), declared, target.isOwnerInterface());
      // javac uses the special kinds only for private methods, which these reach as well.
      case VIRTUAL, SPECIAL -> code.invokevirtual(owner, target.methodName(), declared);
      case INTERFACE_VIRTUAL, INTERFACE_SPECIAL ->
          code.invokeinterface(owner, target.methodName(), declared);
      default -> throw new IllegalArgumentException("a lambda's body is not a method");
    }
    if (!erased.returnType().equals(CD_void)) {
      // The JVM does not cast a result to the type that the generics promise.
      Conversions.adapt(code, wanted.returnType(), erased.returnType());
    }
    code.return_(TypeKind.from(erased.returnType()));
  }

  ClassModel buildClass(String bridge) {
    return Desugar.FILES.parse(
        Desugar.FILES.build(
            self,
            out -> {
              out.with(Desugar.NO_STACK_MAPS)
                  .withFlags(ClassFile.ACC_FINAL | ClassFile.ACC_SYNTHETIC)
                  .withSuperclass(RECORD)
                  .withInterfaceSymbols(new ArrayList<>(interfaces));
              addCaptures(out);
              addObjectMethods(out);
              for (MethodTypeDesc type : methodTypes) {
                out.withMethodBody(
                    methodName, type, ClassFile.ACC_PUBLIC, code -> callBridge(code, type, bridge));
              }
            }));
  }

  private List<RecordMethods.Component> captures() {
    return IntStream.range(0, factory.parameterCount())
        .mapToObj(i -> new RecordMethods.Component("capture" + i, factory.parameterType(i)))
        .toList();
  }

  private void addCaptures(ClassBuilder out) {
    List<RecordMethods.Component> captures = captures();
    out.with(
        RecordAttribute.of(
            captures.stream().map(c -> RecordComponentInfo.of(c.name(), c.type())).toList()));
    captures.forEach(
        c -> out.withField(c.name(), c.type(), ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL));
    MethodTypeDesc constructor = factory.changeReturnType(CD_void);
    out.withMethodBody(
        INIT_NAME,
        constructor,
        ClassFile.ACC_PRIVATE,
        code -> {
          code.aload(0).invokespecial(RECORD, INIT_NAME, MTD_void);
          for (int i = 0; i < captures.size(); i++) {
            loadParameter(code.aload(0), factory, i);
            code.putfield(self, captures.get(i).name(), captures.get(i).type());
          }
          code.return_();
        });
    out.withMethodBody(
        FACTORY,
        factory,
        ClassFile.ACC_STATIC,
        code -> {
          code.new_(self).dup();
          IntStream.range(0, captures.size()).forEach(i -> loadParameter(code, factory, i));
          code.invokespecial(self, INIT_NAME, constructor).areturn();
        });
  }

  /** A lambda equals only itself, and shows no address. */
  private void addObjectMethods(ClassBuilder out) {
    String name = Platform.internalName(self).replace('/', '.');
    out.withMethodBody(
        "equals",
        MethodTypeDesc.of(CD_boolean, CD_Object),
        ClassFile.ACC_PUBLIC,
        code ->
            code.aload(0)
                .aload(1)
                .ifThen(Opcode.IF_ACMPEQ, same -> same.iconst_1().ireturn())
                .iconst_0()
                .ireturn());
    out.withMethodBody(
        "hashCode",
        MethodTypeDesc.of(CD_int),
        ClassFile.ACC_PUBLIC,
        code ->
            code.aload(0)
                .invokestatic(
                    Platform.describe(System.class),
                    "identityHashCode",
                    MethodTypeDesc.of(CD_int, CD_Object))
                .ireturn());
    out.withMethodBody(
        "toString",
        MethodTypeDesc.of(CD_String),
        ClassFile.ACC_PUBLIC,
        code -> code.ldc(name).areturn());
  }

  private void callBridge(CodeBuilder code, MethodTypeDesc type, String bridge) {
    captures().forEach(c -> code.aload(0).getfield(self, c.name(), c.type()));
    for (int i = 0; i < type.parameterCount(); i++) {
      loadParameter(code, type, i);
      Conversions.convert(code, type.parameterType(i), erased.parameterType(i));
    }
    boolean inInterface = host.flags().has(AccessFlag.INTERFACE);
    code.invokestatic(host.thisClass().asSymbol(), bridge, bridgeType(), inInterface);
    Conversions.convert(code, erased.returnType(), type.returnType());
    code.return_(TypeKind.from(type.returnType()));
  }

  private static void loadParameter(CodeBuilder code, MethodTypeDesc type, int index) {
    code.loadLocal(TypeKind.from(type.parameterType(index)), code.parameterSlot(index));
  }
}
