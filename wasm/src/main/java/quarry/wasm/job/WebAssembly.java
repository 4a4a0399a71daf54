package quarry.wasm.job;

import java.io.IOException;
import java.nio.file.Path;
import quarry.runtime.engine.Language;
import quarry.runtime.job.Runtimes;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.Translated;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.worker.ClassPath;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.bridge.Call;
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
  public JobCode load(byte[] code, Runnable checkpoint) throws Refusal {
    JobCode bridge = JobCode.load(ClassPath.jarOf(Call.class), checkpoint);
    return bridge.bridgeTo(LoadedModule.load(code, bridge, checkpoint));
  }
}
