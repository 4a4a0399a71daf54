package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_short;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RuntimeInvisibleTypeAnnotationsAttribute;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.runtime.sandbox.support.AddedNames;
import quarry.runtime.sandbox.support.Platform;

/**
 * Turns the {@code invokedynamic} calls that javac makes into ordinary code, which is then checked
 * and rewritten like any other. No bootstrap method ever runs: any that remains is forbidden.
 */
final class Desugar implements ClassTransform {

  /** At this version the class reader needs no stack maps to find the targets of jumps. */
  static final ClassFileVersion NO_STACK_MAPS = ClassFileVersion.of(ClassFile.JAVA_6_VERSION, 0);

  static final ClassFile FILES = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  private static final ClassDesc BUILDER = Platform.describe(StringBuilder.class);
  private static final ClassDesc OBJECTS = ClassDesc.of("java.util.Objects");

  private record Helper(String name, MethodTypeDesc type, int line, Consumer<CodeBuilder> body) {}

  private final ClassModel host;
  private final List<Helper> helpers = new ArrayList<>();
  private final List<ClassModel> lambdas = new ArrayList<>();
  private int line;

  private Desugar(ClassModel host) {
    this.host = host;
  }

  /** The class without its dynamic calls, and a class for each of its lambdas. */
  static List<ClassModel> of(ClassModel model) {
    if (model.findAttribute(Attributes.bootstrapMethods()).isEmpty()) {
      return List.of(model);
    }
    var desugar = new Desugar(model);
    ClassModel plain = FILES.parse(FILES.transformClass(model, desugar));
    desugar.lambdas.add(plain);
    return desugar.lambdas;
  }

  @Override
  public void accept(ClassBuilder out, ClassElement element) {
    switch (element) {
      case ClassFileVersion _ -> out.with(NO_STACK_MAPS);
      case MethodModel method ->
          out.transformMethod(method, MethodTransform.transformingCode(this::lower));
      default -> out.with(element);
    }
  }

  @Override
  public void atEnd(ClassBuilder out) {
    int access = host.flags().has(AccessFlag.INTERFACE) ? ClassFile.ACC_PUBLIC : 0;
    for (Helper helper : helpers) {
      out.withMethodBody(
          helper.name(),
          helper.type(),
          access | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
          code -> helper.body().accept(code.lineNumber(helper.line())));
    }
  }

  private void lower(CodeBuilder code, CodeElement element) {
    if (element instanceof LineNumber number) {
      line = number.line();
    }
    if (element instanceof RuntimeVisibleTypeAnnotationsAttribute
        || element instanceof RuntimeInvisibleTypeAnnotationsAttribute) {
      return; // They would be copied with the offsets of the old code.
    }
    if (!(element instanceof InvokeDynamicInstruction call)) {
      code.with(element);
      return;
    }
    DirectMethodHandleDesc bootstrap = call.bootstrapMethod();
    MethodTypeDesc type = call.typeSymbol();
    List<ConstantDesc> arguments = call.bootstrapArgs();
    switch (Platform.internalName(bootstrap.owner()) + "." + bootstrap.methodName()) {
      case "java/lang/invoke/LambdaMetafactory.metafactory",
          "java/lang/invoke/LambdaMetafactory.altMetafactory" -> {
        var lambda = new Lambdas(host, lambdas.size(), call);
        String bridge = helper(lambda.bridgeType(), lambda::writeBridge);
        lambdas.add(lambda.buildClass(bridge));
        lambda.writeCreation(code);
      }
      case "java/lang/invoke/StringConcatFactory.makeConcatWithConstants" ->
          callHelper(code, type, body -> concatenate(body, type, arguments));
      case "java/lang/runtime/SwitchBootstraps.typeSwitch",
          "java/lang/runtime/SwitchBootstraps.enumSwitch" -> {
        boolean byName = bootstrap.methodName().equals("enumSwitch");
        callHelper(code, type, body -> findCase(body, type, arguments, byName));
      }
      case "java/lang/runtime/ObjectMethods.bootstrap" ->
          callHelper(code, type, new RecordMethods(host, call)::write);
      default -> code.with(element);
    }
  }

  private void callHelper(CodeBuilder code, MethodTypeDesc type, Consumer<CodeBuilder> body) {
    boolean inInterface = host.flags().has(AccessFlag.INTERFACE);
    code.invokestatic(host.thisClass().asSymbol(), helper(type, body), type, inInterface);
  }

  private String helper(MethodTypeDesc type, Consumer<CodeBuilder> body) {
    String name = AddedNames.HELPER + helpers.size();
    helpers.add(new Helper(name, type, line, body));
    return name;
  }

  private static void concatenate(
      CodeBuilder code, MethodTypeDesc type, List<ConstantDesc> recipe) {
    // A builder's own text would be the one empty string, where Java makes a new one.
    newText(code.new_(CD_String).dup());
    int parameter = 0;
    int constant = 1;
    for (String piece : ((String) recipe.getFirst()).splitWithDelimiters("[\1\2]", 0)) {
      if (piece.equals("\1")) {
        ClassDesc operand = type.parameterType(parameter);
        append(code.loadLocal(TypeKind.from(operand), code.parameterSlot(parameter++)), operand);
      } else if (!piece.isEmpty()) {
        append(code.ldc(piece.equals("\2") ? (String) recipe.get(constant++) : piece), CD_String);
      }
    }
    code.invokespecial(CD_String, INIT_NAME, MethodTypeDesc.of(CD_void, BUILDER)).areturn();
  }

  static void newText(CodeBuilder code) {
    code.new_(BUILDER).dup().invokespecial(BUILDER, INIT_NAME, MTD_void);
  }

  static void append(CodeBuilder code, ClassDesc type) {
    ClassDesc parameter = type.isPrimitive() || type.equals(CD_String) ? type : CD_Object;
    boolean widened = type.equals(CD_byte) || type.equals(CD_short);
    code.invokevirtual(BUILDER, "append", MethodTypeDesc.of(BUILDER, widened ? CD_int : parameter));
  }

  static void returnText(CodeBuilder code) {
    code.invokevirtual(BUILDER, "toString", MethodTypeDesc.of(CD_String)).areturn();
  }

  /**
   * Takes a value and the case to start from, and returns the first case that fits; -1 for null.
   */
  private static void findCase(
      CodeBuilder code, MethodTypeDesc type, List<ConstantDesc> cases, boolean enumsByName) {
    ClassDesc selector = type.parameterType(0);
    code.iload(code.parameterSlot(1)).loadLocal(TypeKind.from(selector), 0);
    Conversions.convert(code, selector, CD_Object);
    code.astore(0).istore(1);
    Label notNull = code.newLabel();
    code.aload(0).ifnonnull(notNull).iconst_m1().ireturn().labelBinding(notNull);
    for (int i = 0; i < cases.size(); i++) {
      Label next = code.newLabel();
      code.iload(1).loadConstant(i).if_icmpgt(next).aload(0);
      switch (cases.get(i)) {
        case ClassDesc pattern -> code.instanceOf(pattern).ifeq(next);
        case String name when enumsByName -> matchConstant(code, selector, name, next);
        // A primitive type is a dynamic constant too, named by its descriptor.
        case DynamicConstantDesc<?> primitive when primitive.bootstrapArgsList().isEmpty() ->
            code.instanceOf(Conversions.boxOf(ClassDesc.ofDescriptor(primitive.constantName())))
                .ifeq(next);
        case DynamicConstantDesc<?> constant -> {
          // EnumDesc.of(ClassDesc.of(className), name), each as a call to
          // ConstantBootstraps.invoke.
          var className = (DynamicConstantDesc<?>) constant.bootstrapArgsList().get(1);
          ClassDesc owner = ClassDesc.of((String) className.bootstrapArgsList().get(1));
          matchConstant(code, owner, (String) constant.bootstrapArgsList().get(2), next);
        }
        case Integer number -> matchNumber(code, number, next);
        case ConstantDesc text ->
            code.ldc((String) text)
                .invokestatic(
                    OBJECTS, "equals", MethodTypeDesc.of(CD_boolean, CD_Object, CD_Object))
                .ifeq(next);
      }
      code.loadConstant(i).ireturn().labelBinding(next);
    }
    code.loadConstant(cases.size()).ireturn();
  }

  /** A value of another class must not initialise the enum. */
  private static void matchConstant(CodeBuilder code, ClassDesc type, String name, Label next) {
    code.instanceOf(type).ifeq(next).aload(0).getstatic(type, name, type).if_acmpne(next);
  }

  private static void matchNumber(CodeBuilder code, int number, Label next) {
    ClassDesc character = Platform.describe(Character.class);
    ClassDesc numeric = Platform.describe(Number.class);
    code.instanceOf(character)
        .ifThenElse(
            yes -> Conversions.convert(yes.aload(0), CD_Object, TypeKind.CHAR.upperBound()),
            no ->
                no.aload(0)
                    .checkcast(numeric)
                    .invokevirtual(numeric, "intValue", MethodTypeDesc.of(CD_int)))
        .loadConstant(number)
        .if_icmpne(next);
  }
}
