package quarry.wasm.job;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quarry.runtime.engine.Language;
import quarry.runtime.job.JobFlags;
import quarry.runtime.job.Runtimes;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.Translated;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.worker.ClassPath;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Region;
import quarry.wasm.binary.Region.Rule;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.bridge.Call;
import quarry.wasm.toolchain.Toolchain;
import quarry.wasm.translate.Translation;

/** Jobs in C, C++ and Rust, or whatever else compiles to WebAssembly. */
public final class WebAssembly implements Language {
  @Override
  public String runtime() {
    return "wasm-" + Runtimes.VERSION;
  }

  @Override
  public boolean runs(byte[] code) {
    return WasmModule.hasMagic(code);
  }

  @Override
  public boolean builds(Path job) throws IOException {
    return Toolchain.builds(job);
  }

  @Override
  public byte[] build(Path job) throws Refusal, IOException {
    return Toolchain.build(job);
  }

  @Override
  public Translated translate(byte[] code) {
    return Translation.withoutLoading(WasmModule.read(code));
  }

  @Override
  public byte[] mark(byte[] code, JobFlags flags) throws Refusal, IOException {
    WasmModule module = read(code);
    if (flags.stillClock() && !LoadedProgram.isProgram(module)) {
      throw new Refusal("--still-clock is only for jobs in Java, and programs with a main");
    }
    List<Region> regions = new ArrayList<>(module.regions);
    if (regions.isEmpty() && !flags.unchecked()) {
      throw new Refusal(
          "this module lacks the checks that quarry build adds, and without them a global or a pointer can give a wrong value. Give Quarry the sources or the Cargo folder, or take that risk with --unchecked");
    } else if (regions.isEmpty()) {
      regions.add(new Region(0, Rule.PER_TASK, ""));
    }
    for (String name : flags.perTask()) {
      Predicate<Region> isNamed =
          it -> it.name().equals(name) || it.name().replace("<", "").startsWith(name + "::");
      if (name.isEmpty() || regions.stream().noneMatch(isNamed)) {
        throw new Refusal(
            "cannot mark '" + name + "' as per-task, since the job has no such global");
      }
      regions.replaceAll(
          it -> isNamed.test(it) ? new Region(it.address(), Rule.PER_TASK, it.name()) : it);
    }
    byte[] marked = flags.isEmpty() ? code : Region.addTo(code, regions);
    return flags.stillClock()
        ? WasmModule.withSection(marked, WasmModule.STILL_CLOCK, ByteString.EMPTY)
        : marked;
  }

  private static WasmModule read(byte[] code) throws Refusal {
    try {
      return WasmModule.read(code);
    } catch (BadModule e) {
      throw new Refusal("the WebAssembly module cannot run: " + e.getMessage());
    }
  }

  @Override
  public JobCode load(byte[] code, Runnable checkpoint) throws Refusal {
    JobCode bridge = JobCode.load(ClassPath.jarOf(Call.class), checkpoint);
    return bridge.bridgeTo(LoadedModule.load(code, bridge, checkpoint));
  }
}
