package quarry.runtime.codec;

import static java.util.stream.Collectors.joining;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.LocalVariableInfo;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.runtime.sandbox.support.AddedNames;

/**
 * Where a lambda, or a local or anonymous class, stands in the source. Unlike its class's name,
 * that outlasts most edits.
 *
 * @param method the class and method that hold it, such as {@code Sum.run}
 * @param type the interface that it implements
 * @param captures the variables' names. One is {@link #UNNAMED} if the class file has no names
 * @param parameters a lambda's, by name, as far as they are known
 * @param code what it does, with its captures, as text that only an edit of it changes
 */
public record LambdaSite(
    String className,
    String method,
    String type,
    List<String> captures,
    List<String> parameters,
    String code) {
  public static final String UNNAMED = "?";

  /** Each class's lambdas are in the order in which the sandbox numbers them. */
  public static List<LambdaSite> in(Collection<byte[]> classFiles) {
    return classFiles.stream()
        .map(ClassFile.of()::parse)
        .sorted(Comparator.comparing(host -> host.thisClass().asInternalName()))
        .flatMap(host -> Stream.concat(ofLocalClass(host).stream(), in(host).stream()))
        .toList();
  }

  public boolean isLambda() {
    return className.matches(".*" + Pattern.quote(AddedNames.LAMBDA) + "\\d+");
  }

  public String describe() {
    return (isLambda() ? "a lambda of " : "a class within ") + method.replace("lambda$", "");
  }

  /** A lambda in another's place that names its parameters otherwise may be a new one. */
  boolean mayTakeTheValuesOf(LambdaSite old) {
    return parameters.isEmpty() || old.parameters.isEmpty() || parameters.equals(old.parameters);
  }

  boolean standsWith(LambdaSite other) {
    return method.equals(other.method) && type.equals(other.type);
  }

  private static Optional<LambdaSite> ofLocalClass(ClassModel host) {
    return host.findAttribute(Attributes.enclosingMethod())
        .map(outer -> {
          String name = nameOf(host.thisClass());
          String method = outer.enclosingMethodName().map(Utf8Entry::stringValue).orElse("<init>");
          String supertypes =
              Stream.concat(host.superclass().stream(), host.interfaces().stream())
                  .map(LambdaSite::nameOf)
                  .collect(joining(","));
          String code =
              host.methods().stream()
                  .flatMap(it -> it.code().stream())
                  .map(body -> text(host, body))
                  .collect(joining());
          return new LambdaSite(
              name,
              nameOf(outer.enclosingClass()) + "." + method,
              name.replaceFirst(".*\\$\\d+", "") + ":" + supertypes,
              List.of(),
              List.of(),
              code.replace(host.thisClass().asInternalName(), ""));
        });
  }

  private static List<LambdaSite> in(ClassModel host) {
    String hostName = nameOf(host.thisClass());
    List<LambdaSite> sites = new ArrayList<>();
    for (MethodModel method : host.methods()) {
      // A lambda's own body is a method named lambda$run$3.
      String name = method.methodName().stringValue().replaceFirst("\\$\\d+$", "");
      List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
      for (int at = 0; at < code.size(); at++) {
        if (code.get(at) instanceof InvokeDynamicInstruction call && makesLambda(call)) {
          Optional<List<String>> named = body(host, call).map(LambdaSite::parametersOf);
          List<String> names =
              named.isPresent() ? named.get() : List.of(receiver(method, code, at));
          int count = call.typeSymbol().parameterCount();
          List<String> captures =
              Stream.concat(names.stream(), Stream.generate(() -> UNNAMED)).limit(count).toList();
          sites.add(
              new LambdaSite(
                  hostName + AddedNames.LAMBDA + sites.size(),
                  hostName + "." + name,
                  call.typeSymbol().returnType().descriptorString(),
                  captures,
                  named.orElse(List.of()).stream().skip(count).toList(),
                  captures + code(host, call)));
        }
      }
    }
    return sites;
  }

  private static String nameOf(ClassEntry type) {
    return type.asInternalName().replace('/', '.');
  }

  private static boolean makesLambda(InvokeDynamicInstruction call) {
    return call.bootstrapMethod().owner().displayName().equals("LambdaMetafactory");
  }

  /** Empty for a method reference. */
  private static Optional<CodeModel> body(ClassModel host, InvokeDynamicInstruction call) {
    var body = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
    return host.methods().stream()
        .filter(method -> body.owner().equals(host.thisClass().asSymbol()))
        .filter(method -> method.flags().has(AccessFlag.SYNTHETIC))
        .filter(method -> method.methodName().equalsString(body.methodName()))
        .filter(method -> method.methodType().equalsString(body.lookupDescriptor()))
        .flatMap(method -> method.code().stream())
        .findAny();
  }

  private static String code(ClassModel host, InvokeDynamicInstruction call) {
    return body(host, call)
        .map(body -> text(host, body))
        .orElseGet(() -> call.bootstrapArgs().get(1).toString());
  }

  private static String text(ClassModel host, CodeModel body) {
    return body.elementStream().map(it -> text(host, (CodeAttribute) body, it)).collect(joining());
  }

  /** An instruction's own text leaves out its cases and targets. */
  private static String text(ClassModel host, CodeAttribute code, CodeElement element) {
    Function<SwitchCase, String> jump = it -> it.caseValue() + ">" + code.labelToBci(it.target());
    return switch (element) {
      case InvokeDynamicInstruction inner when makesLambda(inner) -> "{" + code(host, inner) + "}";
      case BranchInstruction it -> it + ">" + code.labelToBci(it.target());
      case TableSwitchInstruction it ->
          it.cases().stream().map(jump).toList() + ">" + code.labelToBci(it.defaultTarget());
      case LookupSwitchInstruction it ->
          it.cases().stream().map(jump).toList() + ">" + code.labelToBci(it.defaultTarget());
      case ExceptionCatch it ->
          it.catchType()
              + ""
              + Stream.of(it.tryStart(), it.tryEnd(), it.handler()).map(code::labelToBci).toList();
      case Instruction it -> it.toString();
      default -> "";
    };
  }

  private static List<String> parametersOf(CodeModel body) {
    return variablesAt(body, 0).map(it -> it.name().stringValue()).toList();
  }

  /** What stands before the colons of the method reference that is made there. */
  private static String receiver(MethodModel method, List<CodeElement> code, int at) {
    List<Instruction> before =
        code.subList(0, at).stream()
            .filter(Instruction.class::isInstance)
            .map(Instruction.class::cast)
            .toList();
    // javac tests any other than `this` for null: dup, requireNonNull, pop.
    int last =
        before.size() - (!before.isEmpty() && before.getLast().opcode() == Opcode.POP ? 4 : 1);
    return switch (last < 0 ? null : before.get(last)) {
      case LoadInstruction load ->
          variablesAt(
                  method.code().orElseThrow(),
                  before.stream().mapToInt(Instruction::sizeInBytes).sum())
              .filter(it -> it.slot() == load.slot())
              .map(it -> it.name().stringValue())
              .findAny()
              .orElse(UNNAMED);
      // Any edit before it in the method may be one of that expression.
      case null, default ->
          "receiver "
              + Integer.toHexString(
                  before.stream()
                      .filter(it -> !(it instanceof InvokeDynamicInstruction))
                      .toList()
                      .toString()
                      .hashCode());
    };
  }

  private static Stream<LocalVariableInfo> variablesAt(CodeModel code, int offset) {
    return code.findAttributes(Attributes.localVariableTable()).stream()
        .flatMap(table -> table.localVariables().stream())
        .filter(it -> it.startPc() <= offset && offset < it.startPc() + it.length())
        .sorted(Comparator.comparingInt(LocalVariableInfo::slot));
  }
}
