package quarry.runtime.sandbox;

import static java.util.stream.Collectors.joining;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.LocalVariableInfo;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where a lambda stands in the source. Unlike its class's name, that outlasts most edits.
 *
 * @param method the class and method that hold it, such as {@code Sum.run}
 * @param type the interface that it implements
 * @param captures the variables' names. One is {@link #UNNAMED} if the class file has no names
 * @param code what it does, with its captures, as text that only an edit of it changes
 */
public record LambdaSite(
    String className, String method, String type, List<String> captures, String code) {
  public static final String UNNAMED = "?";

  /** Each class's lambdas are in the order in which {@link Desugar} numbers them. */
  public static List<LambdaSite> in(Collection<byte[]> classFiles) {
    return classFiles.stream().flatMap(file -> in(ClassFile.of().parse(file)).stream()).toList();
  }

  public boolean standsWith(LambdaSite other) {
    return method.equals(other.method) && type.equals(other.type);
  }

  private static List<LambdaSite> in(ClassModel host) {
    String hostName = host.thisClass().asInternalName().replace('/', '.');
    List<LambdaSite> sites = new ArrayList<>();
    for (MethodModel method : host.methods()) {
      // A lambda's own body is a method named lambda$run$3.
      String name = method.methodName().stringValue().replaceFirst("\\$\\d+$", "");
      for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
        if (element instanceof InvokeDynamicInstruction call && makesLambda(call)) {
          List<String> captures = captures(host, call);
          sites.add(
              new LambdaSite(
                  hostName + Lambdas.NAME_PART + sites.size(),
                  hostName + "." + name,
                  call.typeSymbol().returnType().descriptorString(),
                  captures,
                  captures + code(host, call)));
        }
      }
    }
    return sites;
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
        .map(body ->
            body.elementStream().map(it -> text(host, (CodeAttribute) body, it)).collect(joining()))
        .orElseGet(() -> call.bootstrapArgs().get(1).toString());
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

  private static List<String> captures(ClassModel host, InvokeDynamicInstruction call) {
    Optional<CodeModel> body = body(host, call);
    List<String> parameters =
        body.stream()
            .flatMap(code -> code.findAttributes(Attributes.localVariableTable()).stream())
            .flatMap(table -> table.localVariables().stream())
            .filter(variable -> variable.startPc() == 0)
            .sorted(Comparator.comparingInt(LocalVariableInfo::slot))
            .map(variable -> variable.name().stringValue())
            .toList();
    return IntStream.range(0, call.typeSymbol().parameterCount())
        .mapToObj(
            i -> body.isEmpty() ? "this" : i < parameters.size() ? parameters.get(i) : UNNAMED)
        .toList();
  }
}
