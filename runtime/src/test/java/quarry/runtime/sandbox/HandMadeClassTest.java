package quarry.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Meter;

/** Class files that javac would never write. */
@Timeout(60)
class HandMadeClassTest {
  private static final ClassDesc JOB = ClassDesc.of("Job");
  private static final DirectMethodHandleDesc CLOCK =
      MethodHandleDesc.ofMethod(
          DirectMethodHandleDesc.Kind.STATIC,
          ClassDesc.of("java.lang.System"),
          "nanoTime",
          MethodTypeDesc.of(CD_long));

  @Test
  void methodHandlesAndDynamicConstantsAreRefused() {
    assertRefused(job(code -> code.ldc(CLOCK).areturn()), "method handle");
    var constant = DynamicConstantDesc.ofNamed(ConstantDescs.BSM_INVOKE, "now", CD_Object, CLOCK);
    assertRefused(job(code -> code.ldc(constant).areturn()), "dynamic constant");
  }

  @Test
  void aJobsOwnBootstrapMethodIsRefused() {
    var bootstrap = ConstantDescs.ofCallsiteBootstrap(JOB, "link", ConstantDescs.CD_CallSite);
    var call = DynamicCallSiteDesc.of(bootstrap, MethodTypeDesc.of(CD_Object));
    assertRefused(job(code -> code.invokedynamic(call).areturn()), "bootstrap method link");
  }

  @Test
  void theSandboxsOwnMembersCannotBeNamed() {
    assertRefused(
        job(code ->
            code.aload(0)
                .invokevirtual(JOB, "quarry$copy", MethodTypeDesc.of(CD_Object))
                .areturn()),
        "does not exist");
    assertRefused(
        job(code -> code.aconst_null().areturn(), out -> out.withField("quarry$hash", CD_int, 0)),
        "reserved");
  }

  @Test
  void codeThatTheVerifierRejectsIsRefused() {
    assertRefused(
        job(code -> code.aload(1).iconst_0().iaload().pop().aload(1).areturn()), "not valid");
  }

  @Test
  void aClassThatExtendsItselfIsRefused() {
    assertRefused(
        job(code -> code.aload(1).areturn(), out -> out.withSuperclass(JOB)), "supertypes");
  }

  @Test
  void aJarCannotReplaceTheSandboxOrTheJdk() throws Refusal {
    Map<String, byte[]> classes = new HashMap<>(job(code -> code.goto_(code.startLabel())));
    for (String name : new String[] {"quarry/runtime/sandbox/support/Meter", "java/lang/Object"}) {
      classes.put(name, ClassFile.of().build(ClassDesc.ofInternalName(name), _ -> {}));
    }
    assertThat(run(classes)).startsWith("FUEL");
  }

  @Test
  void aHandlerThatCoversItselfCannotOutliveTheFuel() throws Refusal {
    Consumer<CodeBuilder> body =
        code -> {
          Label handler = code.aconst_null().athrow().newBoundLabel();
          code.athrow().exceptionCatchAll(code.startLabel(), code.endLabel(), handler);
        };
    assertThat(run(job(body))).startsWith("FUEL");
  }

  @Test
  void aLoopMadeOfASwitchPaysFuel() throws Refusal {
    assertThat(
            run(
                job(code ->
                    code.iconst_0()
                        .lookupswitch(
                            code.startLabel(), List.of(SwitchCase.of(0, code.startLabel()))))))
        .startsWith("FUEL");
  }

  @Test
  void aJumpPastTheStepOfACountedLoopPaysFuel() throws Refusal {
    Consumer<CodeBuilder> body =
        code -> {
          Label back = code.newLabel();
          countTo(code, 9, () -> code.aload(1).ifnonnull(back).iinc(2, 1).labelBinding(back));
        };
    assertThat(run(job(body))).startsWith("FUEL");
  }

  @Test
  void aJumpIntoACountedLoopPaysFuel() throws Refusal {
    Consumer<CodeBuilder> body =
        code -> {
          Label inside = code.newLabel();
          code.loadConstant(Integer.MIN_VALUE).istore(2).aload(1).ifnonnull(inside);
          countTo(code, 9, () -> code.labelBinding(inside).iinc(2, 1));
        };
    assertThat(run(job(body))).startsWith("FUEL");
  }

  @Test
  void aValueThatALoopKeepsOnTheStackIsChangedOnceARound() throws Refusal {
    Consumer<CodeBuilder> body =
        code -> {
          Label end = code.newLabel();
          Label head = code.iconst_0().istore(2).iconst_0().newBoundLabel();
          code.iconst_1().iadd().iload(2).loadConstant(400_000).if_icmpge(end);
          code.iinc(2, 1).goto_(head).labelBinding(end);
          code.invokestatic(CD_Integer, "valueOf", MethodTypeDesc.of(CD_Integer, CD_int)).areturn();
        };
    assertThat(run(job(body))).isEqualTo("400001");
  }

  @Test
  void aConstructorCannotWriteAnotherObjectsFinalField() throws Refusal {
    MethodTypeDesc taking = MethodTypeDesc.of(CD_void, JOB);
    Consumer<ClassBuilder> members =
        out ->
            out.withField("count", CD_int, ClassFile.ACC_FINAL)
                .withMethodBody(
                    INIT_NAME,
                    taking,
                    0,
                    code ->
                        code.aload(0)
                            .invokespecial(CD_Object, INIT_NAME, MTD_void)
                            .aload(1)
                            .iconst_1()
                            .putfield(JOB, "count", CD_int)
                            .return_());
    assertThat(
            run(
                job(
                    code ->
                        code.new_(JOB)
                            .dup()
                            .aload(0)
                            .invokespecial(JOB, INIT_NAME, taking)
                            .areturn(),
                    members)))
        .contains("final field of another object");
  }

  /** A loop on local 2, whose body must take the step. */
  private static void countTo(CodeBuilder code, int limit, Runnable body) {
    Label end = code.newLabel();
    Label head = code.iconst_0().istore(2).newBoundLabel();
    code.iload(2).loadConstant(limit).if_icmpge(end);
    body.run();
    code.goto_(head).labelBinding(end).aload(1).areturn();
  }

  private static String run(Map<String, byte[]> classes) throws Refusal {
    return Jobs.run(Jobs.load(Jobs.jar(classes)), "", Meter.FUEL_PER_MILLI).text();
  }

  private static void assertRefused(Map<String, byte[]> classes, String why) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> Jobs.load(Jobs.jar(classes)))
        .withMessageContaining(why);
  }

  private static Map<String, byte[]> job(Consumer<CodeBuilder> apply) {
    return job(apply, _ -> {});
  }

  private static Map<String, byte[]> job(Consumer<CodeBuilder> apply, Consumer<ClassBuilder> more) {
    Consumer<ClassBuilder> common =
        out ->
            out.withFlags(ClassFile.ACC_PUBLIC)
                .withInterfaceSymbols(ClassDesc.of("java.util.function.Function"))
                .withMethodBody(
                    INIT_NAME,
                    MTD_void,
                    ClassFile.ACC_PUBLIC,
                    code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                .withMethodBody(
                    "apply", MethodTypeDesc.of(CD_Object, CD_Object), ClassFile.ACC_PUBLIC, apply);
    return Map.of("Job", ClassFile.of().build(JOB, common.andThen(more)));
  }
}
