package quarry.wasm.job;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.bridge.Call;
import quarry.wasm.machine.Instance;
import quarry.wasm.translate.Translation;

/** A module's translated entry points, its imports, and the names that its tasks travel by. */
final class LinkedModule {
  final WasmModule module;
  final List<Imports.Body> imports;
  final List<MethodHandle> initialisers = new ArrayList<>();

  /** Takes the list of arguments, and gives a step. */
  final MethodHandle start;

  /** Takes a function's pointer, its state, and its input or 0, and gives a step. */
  final MethodHandle run;

  /** A task names its function, so that failures show it and mended code can run the task. */
  private final Map<String, Integer> pointers = new HashMap<>();

  private final Map<Integer, String> names = new HashMap<>();

  LinkedModule(WasmModule module, Runnable checkpoint) {
    this.module = module;
    int startExport = export("quarry_start", "I>I");
    int runExport = export("quarry_run", "III>I");
    imports = module.imports.stream().map(it -> Imports.resolve(module, it)).toList();
    Translation code = new Translation(module, checkpoint);
    start = onInts(code.function(startExport));
    run = onInts(code.function(runExport));
    module.start.ifPresent(function -> initialisers.add(code.function(function)));
    if (module.exports.containsKey("_initialize")) {
      initialisers.add(code.function(export("_initialize", ">")));
    }
    module.table.forEach((pointer, function) -> {
      String name = module.nameOf(function);
      while (name.equals(Call.MAIN) || pointers.putIfAbsent(name, pointer) != null) {
        name += "#" + pointer;
      }
      names.put(pointer, name);
    });
  }

  /** The module's handles and pointers may have 64 bits. */
  private static MethodHandle onInts(MethodHandle entry) {
    List<Class<?>> ints = Collections.nCopies(entry.type().parameterCount() - 1, int.class);
    return MethodHandles.explicitCastArguments(
        entry, MethodType.methodType(int.class, ints).appendParameterTypes(Instance.class));
  }

  private int export(String name, String letters) {
    Integer function = module.exports.get(name);
    if (function == null || !module.fits(module.functions.get(function), Signature.of(letters))) {
      throw new BadModule(
          "it does not export " + name + ": build it with quarry.h or the quarry crate");
    }
    return function;
  }

  String nameOf(int pointer) {
    String name = names.get(pointer);
    if (name == null) {
      throw TaskFailure.mistake("a task or a continuation is not a function");
    }
    return name;
  }

  int pointerOf(String name) {
    Integer pointer = pointers.get(name);
    if (pointer == null) {
      throw TaskFailure.mistake("the module has no task named " + name);
    }
    return pointer;
  }
}
