package quarry.runtime.sandbox.classes;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;
import quarry.runtime.sandbox.support.Platform;

/**
 * Commons Math seeds a generator from the clock for each distribution or test that is given none,
 * though most never draw from it. This puts the forbidden call off until the first draw, unless the
 * job gives a seed before that. What comes out is checked and rewritten like any other code.
 */
final class UnusedGenerators {
  private static final String PACKAGE = "org.apache.commons.math3.random";
  private static final ClassDesc WELL = ClassDesc.of(PACKAGE, "Well19937c");
  private static final ClassDesc DATA = ClassDesc.of(PACKAGE, "RandomDataGenerator");
  private static final MethodTypeDesc SET_SEED = MethodTypeDesc.of(CD_void, CD_int.arrayType());
  private static final String UNSEEDED = "isUnseeded";

  private UnusedGenerators() {}

  /** Any other class stays as it is. */
  static ClassModel deferClock(ClassModel model) {
    ClassDesc type = model.thisClass().asSymbol();
    if (!type.equals(WELL) && !type.equals(DATA)) {
      return model;
    }
    ClassTransform transform = (out, element) -> write(out, element, type.equals(WELL));
    if (type.equals(WELL)) {
      transform = transform.andThen(ClassTransform.endHandler(UnusedGenerators::addSeeding));
    }
    return Desugar.FILES.parse(Desugar.FILES.transformClass(model, transform));
  }

  private static void write(ClassBuilder out, ClassElement element, boolean isWell) {
    if (element instanceof ClassFileVersion) {
      out.with(Desugar.NO_STACK_MAPS);
    } else if (!(element instanceof MethodModel method)) {
      out.with(element);
    } else if (isWell && is(method, "<init>()V")) {
      replace(out, method, UnusedGenerators::construct);
    } else if (isWell && is(method, "next(I)I")) {
      replace(out, method, code -> drawIfSeeded(code, method));
    } else if (!isWell && is(method, "initRan()V")) {
      replace(out, method, UnusedGenerators::makeDefault);
    } else {
      out.with(method);
    }
  }

  private static boolean is(MethodModel method, String signature) {
    return method.code().isPresent()
        && signature.equals(method.methodName().stringValue() + method.methodType().stringValue());
  }

  private static void replace(ClassBuilder out, MethodModel method, Consumer<CodeBuilder> body) {
    out.withMethodBody(
        method.methodName(),
        method.methodType(),
        method.flags().flagsMask(),
        code -> {
          method
              .code()
              .orElseThrow()
              .elementStream()
              .filter(LineNumber.class::isInstance)
              .limit(1)
              .forEach(code::with);
          body.accept(code);
        });
  }

  private static void construct(CodeBuilder code) {
    code.aload(0).iconst_0().invokespecial(WELL, INIT_NAME, MethodTypeDesc.of(CD_void, CD_int));
    code.aload(0).iconst_1().putfield(WELL, UNSEEDED, CD_boolean).return_();
  }

  private static void drawIfSeeded(CodeBuilder code, MethodModel next) {
    ClassDesc system = Platform.describe(System.class);
    code.aload(0)
        .getfield(WELL, UNSEEDED, CD_boolean)
        .ifThen(clock ->
            clock.invokestatic(system, "currentTimeMillis", MethodTypeDesc.of(CD_long)).pop2());
    next.code().orElseThrow().forEach(code::with);
  }

  /** The other two {@code setSeed} methods call this one. */
  private static void addSeeding(ClassBuilder out) {
    out.withField(UNSEEDED, CD_boolean, ClassFile.ACC_PRIVATE);
    out.withMethodBody(
        "setSeed",
        SET_SEED,
        ClassFile.ACC_PUBLIC,
        code -> {
          code.aload(0)
              .aload(1)
              .invokespecial(ClassDesc.of(PACKAGE, "AbstractWell"), "setSeed", SET_SEED);
          code.aload(0).iconst_0().putfield(WELL, UNSEEDED, CD_boolean).return_();
        });
  }

  private static void makeDefault(CodeBuilder code) {
    code.aload(0).new_(WELL).dup().invokespecial(WELL, INIT_NAME, MTD_void);
    code.putfield(DATA, "rand", ClassDesc.of(PACKAGE, "RandomGenerator")).return_();
  }
}
