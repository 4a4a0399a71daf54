package quarry.runtime.sandbox;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.LocalVariableInfo;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Where a lambda stands in the source. Unlike its class's name, that outlasts most edits.
 *
 * @param method the class and method that hold it, such as {@code Sum.run}
 * @param type the interface that it implements
 * @param captures the variables' names, or their positions if the class file has no names
 */
public record LambdaSite(String className, String method, String type, List<String> captures) {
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
        if (element instanceof InvokeDynamicInstruction call
            && call.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")) {
          sites.add(
              new LambdaSite(
                  hostName + Lambdas.NAME_PART + sites.size(),
                  hostName + "." + name,
                  call.typeSymbol().returnType().descriptorString(),
                  captures(host, call)));
        }
      }
    }
    return sites;
  }

  private static List<String> captures(ClassModel host, InvokeDynamicInstruction call) {
    var body = (DirectMethodHandleDesc) call.bootstrapArgs().get(1);
    List<String> parameters =
        host.methods().stream()
            .filter(method -> body.owner().equals(host.thisClass().asSymbol()))
            .filter(method -> method.methodName().equalsString(body.methodName()))
            .filter(method -> method.methodType().equalsString(body.lookupDescriptor()))
            .flatMap(method -> method.code().stream())
            .flatMap(code -> code.findAttributes(Attributes.localVariableTable()).stream())
            .flatMap(table -> table.localVariables().stream())
            .filter(variable -> variable.startPc() == 0)
            .sorted(Comparator.comparingInt(LocalVariableInfo::slot))
            .map(variable -> variable.name().stringValue())
            .toList();
    return IntStream.range(0, call.typeSymbol().parameterCount())
        .mapToObj(i -> i < parameters.size() ? parameters.get(i) : "variable " + (i + 1))
        .toList();
  }
}
