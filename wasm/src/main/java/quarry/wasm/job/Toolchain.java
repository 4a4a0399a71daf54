package quarry.wasm.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.wasm.binary.WasmModule;

/** Makes a job's module with the user's own clang or rustc. */
final class Toolchain {
  private static final Pattern CPP = Pattern.compile(".*\\.(cpp|cc|cxx)");

  /** The stack lies first, so that filling it traps and overwrites no data. */
  private static final String CLANG_FLAGS =
      "--target=wasm32-wasi -Wno-deprecated -O2 -fno-exceptions -mbulk-memory"
          + " -msign-ext -mnontrapping-fptoint"
          + " -Werror=sizeof-array-argument -Werror=incompatible-pointer-types"
          + " -Werror=shift-count-overflow"
          + " -Wno-error=incompatible-pointer-types-discards-qualifiers"
          + " -Wl,--strip-debug,--compress-relocations,--stack-first,-z,stack-size=1048576";

  private static final String RUSTC_FLAGS =
      "--target=wasm32-unknown-unknown --edition=2021 -Copt-level=3 -Cstrip=debuginfo"
          + " -Csymbol-mangling-version=v0 -Clink-arg=--demangle";

  private static final String GET_CLANG =
      """
      A job in C or C++ needs clang with its WebAssembly libraries. On Debian or Ubuntu:
        sudo apt install clang lld wasi-libc libclang-rt-dev-wasm32 libc++-dev-wasm32
      Elsewhere, unpack the WASI SDK and set QUARRY_CLANG to its bin/clang.\
      """;

  private static final String GET_RUSTC =
      """
      A job in Rust needs rustc with its WebAssembly target:
        rustup target add wasm32-unknown-unknown
      QUARRY_RUSTC names another rustc than that on the PATH.\
      """;

  /** What the compilers say if a part of them is not installed. */
  private static final Pattern INCOMPLETE =
      Pattern.compile(
          "'(std(io|lib)\\.h|bits/.*|vector|iostream|cstd\\w+)' file not found|cannot open .*(crt1|libclang_rt)"
              + "|unable to find library -lc|wasm-ld.*doesn't exist|unable to execute command"
              + "|No available targets|E0463");

  private Toolchain() {}

  static boolean builds(Path job) throws IOException {
    if (!Files.isDirectory(job)) {
      return isClangs(job.toString()) || job.toString().matches(".*\\.(wasm|rs)");
    }
    try (Stream<Path> all = Files.walk(job.toRealPath())) {
      return !sourcesIn(job).isEmpty() && all.noneMatch(file -> file.toString().endsWith(".java"));
    }
  }

  private static boolean isClangs(String name) {
    return name.endsWith(".c") || CPP.matcher(name).matches();
  }

  static byte[] build(Path job) throws Refusal, IOException {
    if (job.toString().endsWith(".wasm") && !Files.isDirectory(job)) {
      return read(job);
    }
    Path whole = job.toAbsolutePath().normalize();
    String name = String.valueOf(whole.getFileName());
    // Relative names keep the user's folders out of the module, which others see.
    Path folder = Files.isDirectory(job) ? whole : whole.resolveSibling("");
    Path scratch = Files.createTempDirectory("quarry-wasm");
    Path module = scratch.resolve(name.replaceFirst("\\.\\w+$", "") + ".wasm");
    try {
      if (Files.isDirectory(job)) {
        clang(folder, sourcesIn(job), module);
      } else if (isClangs(name)) {
        clang(folder, List.of(name), module);
      } else {
        rustc(folder, name, module);
      }
      return read(module);
    } finally {
      try (Stream<Path> made = Files.walk(scratch)) {
        for (Path path : made.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private static void clang(Path folder, List<String> sources, Path module)
      throws Refusal, IOException {
    Path scratch = module.resolveSibling("");
    unpack("c/quarry.h", scratch.resolve("quarry.h"));
    List<String> command = command(setting("QUARRY_CLANG", findClang()), CLANG_FLAGS);
    command.addAll(List.of("-I", scratch.toString()));
    int firstSource = command.size();
    sources.forEach(source -> command.add("./" + source));
    boolean hasCpp = sources.stream().anyMatch(CPP.asMatchPredicate());
    if (hasCpp) {
      command.addAll(List.of("-lc++", "-lc++abi"));
    }
    command.addAll(words(setting("QUARRY_CFLAGS", "")));

    List<String> survey = new ArrayList<>(command);
    survey.addAll(words(PointerChecks.SURVEY_FLAGS));
    List<String> optimised = new ArrayList<>(command);
    optimised.addAll(words(PointerChecks.FLOW_FLAGS));
    String flow = run(optimised, folder, GET_CLANG);
    NarrowNumbers.refuseCalledIn(flow);
    PointerChecks checks = new PointerChecks(run(survey, folder, GET_CLANG), flow);
    // The user's flags, such as -std, must fit its language.
    String suffix = hasCpp ? ".cpp" : ".c";
    Path last = scratch.resolve("pointer-checks" + suffix);
    if (checks.areNeeded()) {
      Path first = Files.writeString(scratch.resolve("first" + suffix), PointerChecks.FIRST_FILE);
      command.add(firstSource + sources.size(), last.toString());
      command.add(firstSource, first.toString());
      // The checks rest on the files' order in memory, which a whole-program build gives up.
      command.addAll(List.of("-DQUARRY_CHECK_POINTERS_", "-fno-lto"));
    }
    command.addAll(
        List.of("-lc-printscan-long-double", "-mexec-model=reactor", "-o", module.toString()));
    Path map = scratch.resolve("linked.map");
    command.addAll(List.of("-Xlinker", "-Map=" + map));
    // The checks may name addresses, which only a build gives.
    String source = checks.source("");
    for (String built = ""; !source.equals(built); source = checks.source(Files.readString(map))) {
      built = source;
      Files.writeString(last, source);
      run(command, folder, GET_CLANG);
    }
  }

  /** Debian's packages of one version install only a name such as {@code clang-19}. */
  private static String findClang() {
    List<String> folders = List.of(setting("PATH", "").split(File.pathSeparator, -1));
    Stream<String> numbered =
        IntStream.iterate(40, n -> n >= 13, n -> n - 1).mapToObj(n -> "-" + n);
    return Stream.concat(Stream.of(""), numbered)
        .filter(version ->
            folders.stream()
                .anyMatch(folder ->
                    new File(folder, "clang" + version).canExecute()
                        && new File(folder, "wasm-ld" + version).canExecute()))
        .map(version -> "clang" + version)
        .findFirst()
        .orElse("clang");
  }

  private static void rustc(Path folder, String source, Path module) throws Refusal, IOException {
    Path scratch = module.resolveSibling("");
    unpack("rust/src/lib.rs", scratch.resolve("quarry.rs"));
    List<String> crate = command(setting("QUARRY_RUSTC", "rustc"), RUSTC_FLAGS);
    crate.add("--remap-path-prefix=" + scratch + "=");
    List<String> job = new ArrayList<>(crate);
    crate.addAll(
        List.of(
            "--crate-type=rlib", "--out-dir=" + scratch, scratch.resolve("quarry.rs").toString()));
    job.addAll(List.of("--crate-type=cdylib", "./" + source));
    job.add("--extern=quarry=" + scratch.resolve("libquarry.rlib"));
    run(crate, folder, GET_RUSTC);
    List<String> survey = new ArrayList<>(job);
    survey.addAll(List.of("-Copt-level=0", "--emit=llvm-ir=-", "--out-dir=" + scratch));
    RustSystemCalls.refuseAny(run(survey, folder, GET_RUSTC));
    job.addAll(List.of("-Clto", "-o", module.toString()));
    run(job, folder, GET_RUSTC);
  }

  /** Gives the compiler's standard output. */
  private static String run(List<String> command, Path folder, String advice)
      throws Refusal, IOException {
    Process compiler;
    try {
      compiler = new ProcessBuilder(command).directory(folder.toFile()).start();
    } catch (IOException e) {
      throw new Refusal(command.getFirst() + " cannot be started. " + advice, e);
    }
    CompletableFuture<String> output =
        CompletableFuture.supplyAsync(
            () -> compiler.inputReader(UTF_8).lines().collect(Collectors.joining("\n")),
            Thread::startVirtualThread);
    String said = new String(compiler.getErrorStream().readAllBytes(), UTF_8).strip();
    if (compiler.onExit().join().exitValue() != 0) {
      throw new Refusal(
          "it does not compile:\n" + said + (INCOMPLETE.matcher(said).find() ? "\n" + advice : ""));
    }
    NarrowNumbers.refuseWarnedOf(said);
    return output.join();
  }

  private static byte[] read(Path module) throws Refusal, IOException {
    if (Files.size(module) > WasmModule.MAX_BYTES) {
      throw new Refusal("the job's module takes more than 60 MiB; give its data with --input");
    }
    byte[] code = Files.readAllBytes(module);
    if (!WasmModule.hasMagic(code)) {
      throw new Refusal(module + " is no WebAssembly module");
    }
    return code;
  }

  private static void unpack(String name, Path file) throws IOException {
    try (InputStream in = Toolchain.class.getResourceAsStream("/sdk/" + name)) {
      Files.copy(Objects.requireNonNull(in, name), file);
    }
  }

  private static List<String> sourcesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> isClangs(name) && !name.startsWith("."))
          .sorted()
          .toList();
    }
  }

  private static List<String> command(String program, String flags) {
    List<String> command = new ArrayList<>(List.of(program));
    command.addAll(words(flags));
    return command;
  }

  private static List<String> words(String text) {
    return Stream.of(text.split("\\s+")).filter(word -> !word.isEmpty()).toList();
  }

  private static String setting(String variable, String otherwise) {
    return System.getenv().getOrDefault(variable, otherwise);
  }
}
