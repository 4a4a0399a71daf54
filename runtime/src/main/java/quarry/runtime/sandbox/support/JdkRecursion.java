package quarry.runtime.sandbox.support;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;

/**
 * The part of the {@linkplain Buckets agent} that has the JDK's methods which call themselves, as
 * deep and as often as a job's data says, report to the {@link Nesting} of a {@link StepThread}.
 */
final class JdkRecursion {
  static final List<String> CLASSES =
      List.of(
          "java.util.AbstractList",
          "java.util.AbstractMap",
          "java.util.AbstractMap$SimpleEntry",
          "java.util.AbstractMap$SimpleImmutableEntry",
          "java.util.AbstractSet",
          "java.util.ArrayList",
          "java.util.ArrayList$SubList",
          "java.util.Arrays",
          "java.util.Collections$CopiesList",
          "java.util.Collections$SingletonMap",
          "java.util.Comparator",
          "java.util.EnumMap",
          "java.util.HashMap$Node",
          "java.util.ImmutableCollections$AbstractImmutableList",
          "java.util.KeyValueHolder",
          "java.util.ReverseOrderListView",
          "java.util.TreeMap$Entry",
          "java.util.function.BiConsumer",
          "java.util.function.BiFunction",
          "java.util.function.BiPredicate",
          "java.util.function.Consumer",
          "java.util.function.DoubleConsumer",
          "java.util.function.DoublePredicate",
          "java.util.function.DoubleUnaryOperator",
          "java.util.function.Function",
          "java.util.function.IntConsumer",
          "java.util.function.IntPredicate",
          "java.util.function.IntUnaryOperator",
          "java.util.function.LongConsumer",
          "java.util.function.LongPredicate",
          "java.util.function.LongUnaryOperator",
          "java.util.function.Predicate",
          "java.util.regex.Pattern$Curly",
          "java.util.regex.Pattern$GroupCurly",
          "java.util.regex.Pattern$LazyLoop",
          "java.util.regex.Pattern$Loop",
          "jdk.internal.util.NullableKeyValueHolder");

  private static final Set<String> METHODS =
      Set.of("equals", "hashCode", "deepEquals", "match", "match0");
  private static final ClassDesc THREAD = ClassDesc.of("java.lang.Thread");

  /** The JDK cannot name the runtime's classes. */
  private static final ClassDesc LISTENER = ClassDesc.of("java.util.function.ObjIntConsumer");

  private JdkRecursion() {}

  static ClassTransform reporting(String className) {
    return ClassTransform.transformingMethods(
        method -> recurses(className, method.methodName().stringValue()),
        (method, element) -> {
          if (element instanceof CodeModel body) {
            method.withCode(code -> write(body, code));
          } else {
            method.with(element);
          }
        });
  }

  private static boolean recurses(String className, String method) {
    if (className.contains(".function.") || className.endsWith("Comparator")) {
      return method.matches("lambda\\$(and|or|negate|andThen|compose|thenComparing)\\$.*");
    } else if (className.endsWith("Curly")) {
      return method.equals("match0");
    }
    return className.endsWith("Arrays") ? method.equals("deepEquals") : METHODS.contains(method);
  }

  private static void write(CodeModel body, CodeBuilder code) {
    MethodModel method = body.parent().orElseThrow();
    String name = method.methodName().stringValue();
    boolean isFunction = name.startsWith("lambda$");
    int stack =
        isFunction
            ? Nesting.FUNCTION_STACK
            : name.startsWith("match") ? Nesting.REPEAT_STACK : Nesting.COLLECTION_STACK;
    Label returns = code.newLabel();
    Label early = code.newLabel();
    report(code, Nesting.BEGINS, stack);
    Label start = code.newBoundLabel();
    body.forEach(element -> {
      if (element instanceof ReturnInstruction) {
        code.goto_(returns);
      } else {
        code.with(element);
      }
    });
    Label thrown = code.newBoundLabel();
    code.exceptionCatchAll(start, thrown, thrown);
    report(code, Nesting.ENDS_EARLY, stack).athrow().labelBinding(returns);
    if (name.endsWith("quals")) {
      code.dup().ifeq(early).aload(0).aload(1).if_acmpeq(early);
      report(code, Nesting.ENDS, stack).ireturn().labelBinding(early);
    }
    boolean readsAll = isFunction || name.equals("hashCode");
    report(code, readsAll ? Nesting.ENDS : Nesting.ENDS_EARLY, stack)
        .return_(TypeKind.from(method.methodTypeSymbol().returnType()));
  }

  /** A scanner that has got a larger buffer gives it to its matcher, which then pays nothing. */
  static CodeTransform reportingNewBuffers() {
    return (code, element) -> {
      code.with(element);
      if (element instanceof InvokeInstruction call && call.name().equalsString("reset")) {
        report(code, StepThread.NEW_BUFFER, 0);
      }
    };
  }

  private static CodeBuilder report(CodeBuilder code, int event, int stack) {
    return thread(code)
        .instanceOf(LISTENER)
        .ifThen(
            Opcode.IFNE,
            step ->
                thread(step)
                    .checkcast(LISTENER)
                    .aload(0)
                    .loadConstant(event | stack << Nesting.EVENT_BITS)
                    .invokeinterface(
                        LISTENER, "accept", MethodTypeDesc.of(CD_void, CD_Object, CD_int)));
  }

  private static CodeBuilder thread(CodeBuilder code) {
    return code.invokestatic(THREAD, "currentThread", MethodTypeDesc.of(THREAD));
  }
}
