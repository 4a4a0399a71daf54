package quarry.runtime.oracle;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Makes the commonest hash tables of a class iterate in insertion order, as the manual says that a
 * job's do. The public methods stand in for the JDK's of the same names.
 */
public final class InsertionOrder {
  private static final ClassDesc SELF = ClassDesc.of(InsertionOrder.class.getName());
  private static final Map<String, ClassDesc> LINKED =
      Map.of(
          "java/util/HashMap", ClassDesc.of("java.util.LinkedHashMap"),
          "java/util/HashSet", ClassDesc.of("java.util.LinkedHashSet"));

  private InsertionOrder() {}

  static byte[] imposeOn(ClassFile classFile, byte[] bytes) {
    var type = classFile.parse(bytes);
    boolean extendsTable =
        type.superclass().filter(it -> LINKED.containsKey(it.asInternalName())).isPresent();
    return extendsTable
        ? bytes
        : classFile.transformClass(
            type, ClassTransform.transformingMethodBodies(InsertionOrder::replace));
  }

  private static void replace(CodeBuilder code, CodeElement element) {
    switch (element) {
      case NewObjectInstruction made when LINKED.containsKey(made.className().asInternalName()) ->
          code.new_(LINKED.get(made.className().asInternalName()));
      case InvokeInstruction call
          when call.name().equalsString(ConstantDescs.INIT_NAME)
              && LINKED.containsKey(call.owner().asInternalName()) ->
          code.invokespecial(
              LINKED.get(call.owner().asInternalName()),
              ConstantDescs.INIT_NAME,
              call.typeSymbol());
      case InvokeInstruction call when call.opcode() == Opcode.INVOKESTATIC ->
          replaceStatic(code, call);
      default -> code.with(element);
    }
  }

  private static void replaceStatic(CodeBuilder code, InvokeInstruction call) {
    MethodTypeDesc type = call.typeSymbol();
    switch (call.owner().asInternalName() + "." + call.name()) {
      case "java/util/Set.of" -> {
        code.invokestatic(
            ConstantDescs.CD_List, "of", type.changeReturnType(ConstantDescs.CD_List), true);
        code.invokestatic(
            SELF, "copyOf", MethodTypeDesc.of(ConstantDescs.CD_Set, ConstantDescs.CD_Collection));
      }
      case "java/util/Set.copyOf", "java/util/Map.copyOf", "java/util/stream/Collectors.toSet" ->
          code.invokestatic(SELF, call.name().stringValue(), type);
      default -> code.with(call);
    }
  }

  public static <T> Set<T> copyOf(Collection<T> all) {
    return Collections.unmodifiableSet(new LinkedHashSet<>(all));
  }

  public static <K, V> Map<K, V> copyOf(Map<K, V> all) {
    return Collections.unmodifiableMap(new LinkedHashMap<>(all));
  }

  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(LinkedHashSet::new);
  }
}
