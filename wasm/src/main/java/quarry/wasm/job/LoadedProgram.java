package quarry.wasm.job;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.bridge.Call;
import quarry.wasm.translate.Translation;

/** A program with a {@code main}. Its one task runs all of it, constructors too. */
final class LoadedProgram implements ForeignCode {
  private static final String ENTRY = "_start";

  final WasmModule module;
  final List<SystemCalls.Body> imports;
  final List<MethodHandle> entries = new ArrayList<>();

  /** Throws {@link BadModule}. */
  LoadedProgram(WasmModule module, Runnable checkpoint) {
    this.module = module;
    int entry = module.exports.getOrDefault(ENTRY, 0);
    BadModule.unless(
        module.functions.get(entry).equals(Signature.of(">")), "its _start has the wrong type");
    imports = module.imports.stream().map(it -> SystemCalls.resolve(module, it)).toList();
    Translation code = new Translation(module, checkpoint);
    module.start.ifPresent(function -> entries.add(code.function(function)));
    entries.add(code.function(entry));
  }

  static boolean isProgram(WasmModule module) {
    return module.exports.containsKey(ENTRY) && !module.exports.containsKey("quarry_start");
  }

  @Override
  public Object[] call(String function, Object state, @Nullable Object input) {
    // A liar can lend any task.
    if (!function.equals(Call.MAIN) || !(state instanceof List<?> args)) {
      throw TaskFailure.mistake("the program has no task named " + function);
    }
    List<String> words = args.stream().map(it -> it instanceof String text ? text : "").toList();
    return new Object[] {Call.DONE, new ProgramRun(this, words).run()};
  }

  @Override
  public String title(List<String> args) {
    return LoadedModule.title(module, args);
  }
}
