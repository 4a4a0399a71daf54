package quarry.wasm.translate;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.Type;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.translate.Op.Simple;
import quarry.wasm.translate.Op.Target;
import quarry.wasm.translate.Op.Variable;

/**
 * Says which method each call goes to, and writes those that have no body in the module: one for
 * each import, and a switch over the table for each type of indirect call.
 */
final class Callees {
  /** Of the module's code. So little cannot fill a class's constant pool. */
  private static final int CLASS_BYTES = 16 << 10;

  /** A static method that takes the function's parameters, the stack's room and the instance. */
  record Method(String owner, String name) {}

  /** By the type that the callers expect. */
  final Map<Signature, Method> dispatchers = new LinkedHashMap<>();

  private final WasmModule module;
  private final Map<Signature, SortedMap<Integer, Integer>> tableByType = new LinkedHashMap<>();
  private final int[] classOf;

  Callees(WasmModule module) {
    this.module = module;
    classOf = new int[module.functions.size()];
    int number = 0;
    int bytes = 0;
    for (int i = 0; i < module.bodies.size(); i++) {
      int size = module.bodies.get(i).remaining() + 8;
      if (bytes + size > CLASS_BYTES) {
        number++;
        bytes = 0;
      }
      bytes += size;
      classOf[module.imports.size() + i] = number;
    }
    module.table.forEach((pointer, function) ->
        tableByType
            .computeIfAbsent(module.functions.get(function), _ -> new TreeMap<>())
            .put(pointer, function));
  }

  /** The type of a method that takes the instance after the parameters. */
  static MethodTypeDesc onInstance(Signature signature) {
    List<Type> results = signature.results();
    Stream<ClassDesc> params = signature.params().stream().map(type -> type.kind.upperBound());
    return MethodTypeDesc.of(
        results.size() == 1 ? results.getFirst().kind.upperBound() : CD_void,
        Stream.concat(params, Stream.of(Ops.INSTANCE)).toList());
  }

  static MethodTypeDesc typeOf(Signature signature) {
    return onInstance(signature).insertParameterTypes(signature.params().size(), CD_int);
  }

  static Signature withPointer(Signature signature) {
    return new Signature(
        Stream.concat(signature.params().stream(), Stream.of(Type.I32)).toList(),
        signature.results());
  }

  Method methodOf(int function) {
    return new Method("Code" + classOf[function], "f" + function);
  }

  Op direct(int function) {
    return invocation(methodOf(function), module.functions.get(function));
  }

  Op indirect(Signature signature) {
    shorter(signature).ifPresent(this::indirect);
    Method next = new Method("Table" + dispatchers.size(), "dispatch");
    return invocation(dispatchers.computeIfAbsent(signature, _ -> next), withPointer(signature));
  }

  /**
   * Native C may call a function with more arguments than it has, and NumPy does. So in a module of
   * the runtime's, a pointer that is not of the caller's type is tried with one argument less.
   */
  private Optional<Signature> shorter(Signature signature) {
    List<Type> params = signature.params();
    return !module.isOfRuntime || params.isEmpty()
        ? Optional.empty()
        : Optional.of(new Signature(params.subList(0, params.size() - 1), signature.results()));
  }

  private static Op invocation(Method method, Signature signature) {
    return new Op.Plain(
        3, code -> code.invokestatic(ClassDesc.of(method.owner), method.name, typeOf(signature)));
  }

  /** It leaves the fuel, and several results, where the callee puts them. */
  Ops dispatcher(Signature signature) {
    Ops ops = new Ops(withPointer(signature));
    SortedMap<Integer, Target> cases = new TreeMap<>();
    Map<Integer, Target> calls = new TreeMap<>();
    tableByType
        .getOrDefault(signature, new TreeMap<>())
        .forEach((pointer, function) ->
            cases.put(pointer, calls.computeIfAbsent(function, _ -> new Target())));
    Target none = new Target();
    ops.jump(ops.params.getLast(), cases, none);
    calls.forEach((function, target) -> {
      ops.mark(target);
      ops.add(Simple.SEAM);
      passOn(ops, ops.params.subList(0, signature.params().size()), direct(function));
    });
    ops.mark(none);
    shorter(signature)
        .ifPresentOrElse(
            other -> {
              List<Variable> args = new ArrayList<>(ops.params);
              args.remove(other.params().size());
              passOn(ops, args, indirect(other));
            },
            () -> ops.trap("badPointer"));
    return ops;
  }

  private static void passOn(Ops ops, List<Variable> args, Op call) {
    args.forEach(ops::load);
    ops.load(ops.stackRoom);
    ops.add(Simple.PUSH_INSTANCE);
    ops.add(call);
    ops.leave();
  }

  /** An import has at most one result. */
  Ops imported(int function) {
    Ops ops = new Ops(module.functions.get(function));
    ops.add(Simple.PUSH_INSTANCE);
    ops.push(function);
    ops.push(ops.params.size());
    ops.add(2, code -> code.newarray(TypeKind.LONG));
    for (int i = 0; i < ops.params.size(); i++) {
      Variable param = ops.params.get(i);
      ops.add(1, CodeBuilder::dup);
      ops.push(i);
      ops.load(param);
      ops.add(4, code -> Ops.toBits(param.type(), code));
      ops.add(1, CodeBuilder::lastore);
    }
    MethodTypeDesc callHost = MethodTypeDesc.of(CD_long, CD_int, Ops.LONGS);
    ops.add(3, code -> code.invokevirtual(Ops.INSTANCE, "callHost", callHost));
    List<Type> results = ops.signature.results();
    ops.add(
        4,
        results.size() == 1 ? code -> Ops.fromBits(results.getFirst(), code) : CodeBuilder::pop2);
    ops.leave();
    return ops;
  }
}
