package quarry.wasm.translate;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.Translated;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Instance;

/** A module's functions as loaded classes. They hold no state, so any threads may share them. */
public final class Translation {
  /** What the estimates of all frames may add up to: a quarter of a step thread's stack. */
  private static final int STACK_BYTES = 64 << 20;

  /** As {@link Op#bytes} counts. */
  private static final int MAX_METHOD_BYTES = 65_000;

  /** The verifier keeps each variable's type for each target of a jump. */
  private static final int MAX_METHOD_SLOTS = 1_000;

  /** Compilers' code takes a third of these. A small module must not cost much time or memory. */
  private static final int OPS_PER_BYTE = 8;

  private static final int CLASS_BYTES_PER_BYTE = 16;
  private static final int FREE_BYTES = 1 << 18;
  private static final String TOO_MUCH = "code that grows so much when it is translated";
  private static final String LOADER = "wasm";
  private static final int FLAGS = ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC;

  private static final class Loader extends ClassLoader {
    Loader() {
      super(LOADER, Instance.class.getClassLoader());
    }

    Class<?> define(String name, byte[] bytes) {
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  private final Loader loader = new Loader();
  private final WasmModule module;
  private final Callees callees;
  private final Runnable checkpoint;
  private final int maxMethodBytes;

  /** If the classes are only collected. */
  private final @Nullable Map<String, byte[]> unloaded;

  private long opsLeft;
  private long classBytesLeft;

  /**
   * Throws {@link BadModule}.
   *
   * @param checkpoint runs before each function, and may block or throw
   */
  public Translation(WasmModule module, Runnable checkpoint) {
    this(module, checkpoint, MAX_METHOD_BYTES);
  }

  /** A test may have smaller functions split, which must change neither results nor fuel. */
  public Translation(WasmModule module, Runnable checkpoint, int maxMethodBytes) {
    this(module, checkpoint, maxMethodBytes, null);
    Translated.ELSEWHERE
        .orElse(Optional::empty)
        .get()
        .ifPresentOrElse(made -> made.classFiles().forEach(this::load), this::translate);
  }

  private Translation(
      WasmModule module,
      Runnable checkpoint,
      int maxMethodBytes,
      @Nullable Map<String, byte[]> unloaded) {
    this.module = module;
    this.checkpoint = checkpoint;
    this.maxMethodBytes = maxMethodBytes;
    this.unloaded = unloaded;
    callees = new Callees(module);
  }

  /** For another process to load. Throws {@link BadModule}. */
  public static Translated withoutLoading(WasmModule module) {
    Map<String, byte[]> classFiles = new LinkedHashMap<>();
    new Translation(module, () -> {}, MAX_METHOD_BYTES, classFiles).translate();
    return new Translated(classFiles);
  }

  private void translate() {
    long bytes = FREE_BYTES + module.bodies.stream().mapToLong(body -> body.remaining() + 8L).sum();
    opsLeft = OPS_PER_BYTE * bytes;
    classBytesLeft = CLASS_BYTES_PER_BYTE * bytes;
    Map<String, List<Integer>> classes = new LinkedHashMap<>();
    for (int function = 0; function < module.functions.size(); function++) {
      classes
          .computeIfAbsent(callees.methodOf(function).owner(), _ -> new ArrayList<>())
          .add(function);
    }
    classes.forEach((name, functions) ->
        define(name, type -> functions.forEach(function -> addFunction(type, function))));
    callees.dispatchers.forEach((signature, method) ->
        define(method.owner(), type -> addMethod(type, method, callees.dispatcher(signature))));
  }

  /** It takes the function's parameters, and then an {@link Instance}. */
  public MethodHandle function(int function) {
    return entry(loader, methodName(function), module.functions.get(function));
  }

  /** The class and the method of each exported function, as {@link #entry} takes them. */
  public static Map<String, String> exportsOf(WasmModule module) {
    Translation empty = new Translation(module, () -> {}, MAX_METHOD_BYTES, Map.of());
    Map<String, String> methods = new TreeMap<>();
    module.exports.forEach((name, function) -> methods.put(name, empty.methodName(function)));
    return methods;
  }

  private String methodName(int function) {
    Callees.Method method = callees.methodOf(function);
    return method.owner() + "." + method.name();
  }

  /** As {@link #function}, from a loader that has the classes of {@link #withoutLoading}. */
  public static MethodHandle entry(ClassLoader loader, String method, Signature signature) {
    int dot = method.indexOf('.');
    MethodType type =
        MethodType.fromMethodDescriptorString(Callees.typeOf(signature).descriptorString(), loader);
    try {
      MethodHandle handle =
          MethodHandles.lookup()
              .findStatic(
                  loader.loadClass(method.substring(0, dot)), method.substring(dot + 1), type);
      return MethodHandles.insertArguments(handle, signature.params().size(), STACK_BYTES);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The numbers of the functions that were running when it was thrown, the innermost first. */
  public static List<Integer> functionsIn(Throwable thrown) {
    List<Integer> functions = new ArrayList<>();
    boolean followsPart = false;
    for (StackTraceElement frame : thrown.getStackTrace()) {
      String name = frame.getMethodName();
      if (LOADER.equals(frame.getClassLoaderName()) && name.startsWith("f") && !followsPart) {
        functions.add(Integer.parseInt(name.substring(1)));
      }
      followsPart = frame.getClassName().contains(name + "part");
    }
    return functions;
  }

  private void addFunction(ClassBuilder type, int function) {
    try {
      Ops ops =
          function < module.imports.size()
              ? callees.imported(function)
              : new FunctionTranslator(module, callees, function).translate();
      addMethod(type, callees.methodOf(function), ops);
    } catch (BadModule e) {
      throw new BadModule(e.getMessage() + " (in " + module.nameOf(function) + ")");
    }
  }

  private void addMethod(ClassBuilder type, Callees.Method method, Ops ops) {
    checkpoint.run();
    opsLeft -= ops.written;
    BadModule.supports(opsLeft >= 0, TOO_MUCH);
    MethodTypeDesc descriptor = Callees.typeOf(ops.signature);
    if (ops.bytes() <= maxMethodBytes && ops.slots <= MAX_METHOD_SLOTS) {
      TypeKind result = TypeKind.from(descriptor.returnType());
      type.withMethodBody(
          method.name(),
          descriptor,
          FLAGS,
          code -> ops.list.forEach(new MethodWriter(code, ops.instanceSlot, result)::write));
      return;
    }
    SplitFunction split = new SplitFunction(method, ops, maxMethodBytes / 20);
    type.withMethodBody(method.name(), descriptor, FLAGS, split::writeEntry);
    for (int i = 0; i < split.partCount(); i++) {
      int part = i;
      define(
          split.methodOf(part).owner(),
          own ->
              own.withMethodBody(
                  method.name(),
                  SplitFunction.PART_TYPE,
                  FLAGS,
                  code -> split.writePart(part, code)));
    }
  }

  private void define(String name, Consumer<ClassBuilder> contents) {
    byte[] bytes = ClassFile.of().build(ClassDesc.of(name), contents);
    classBytesLeft -= bytes.length;
    BadModule.supports(classBytesLeft >= 0, TOO_MUCH);
    if (unloaded == null) {
      load(name, bytes);
    } else {
      unloaded.put(name, bytes);
    }
  }

  /** Has the JVM verify the class now, so that no task meets a fault of the translator's. */
  private void load(String name, byte[] bytes) {
    checkpoint.run();
    Class<?> type = loader.define(name, bytes);
    try {
      MethodHandles.lookup().ensureInitialized(type);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
