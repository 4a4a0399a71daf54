package quarry.wasm.toolchain;

import static quarry.wasm.toolchain.Workshop.plus;
import static quarry.wasm.toolchain.Workshop.setting;
import static quarry.wasm.toolchain.Workshop.words;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.wasm.binary.Region;
import quarry.wasm.binary.Region.Rule;

/**
 * Builds a job in Rust twice: with nothing inlined, to see what it can call, and then for speed. A
 * program's library is never inlined, so that the worker can tell who asks for random bytes.
 */
final class Rust {
  private static final String TARGET = "--target=wasm32-unknown-unknown";

  /** A {@code usize} has 32 bits here, so a sum that is right natively might wrap. */
  private static final String FLAGS =
      "-Cstrip=debuginfo -Csymbol-mangling-version=v0 -Clink-arg=--demangle -Coverflow-checks=on";

  private static final String ADVICE =
      """
      A job in Rust needs rustc with its WebAssembly target:
        rustup target add wasm32-unknown-unknown
      QUARRY_RUSTC names another rustc than that on the PATH, with cargo beside it.\
      """;

  private static final String PROGRAM_ADVICE =
      ADVICE.replace("A job", "A program with a main").replace("unknown-unknown", "wasip1");

  private static final Pattern SYSTEM_CALL =
      Pattern.compile(
          "  (<?std::(fs::|net::(tcp|udp)::|io::stdio::stdin|process::Command|env::args"
              + "|path::Path>?::(exists|try_exists|is_file|is_dir|is_symlink|metadata|read_dir)).*)");

  private static final String USES_SDK = "(?sm).*(^\\s*|dependencies\\.)quarry\\s*[=.\\]].*";
  private static final Pattern IN_LIBRARY = Pattern.compile("rustlib\\W+wasm32[\\w-]*\\W+lib\\W");
  private static final Pattern DEFAULT_RUN =
      Pattern.compile("(?m)^[^#\n]*\\bdefault-run *= *[\"']([^\"']*)");

  /** A target's name, its source and its module, in a line of Cargo's JSON. */
  private static final Pattern ARTIFACT =
      Pattern.compile("\"name\":\"([^\"]*)\",\"src_path\":\"([^\"]*)\".*\"([^\"\n]*\\.wasm)\"");

  private Rust() {}

  static byte[] buildFile(Workshop shop, String source) throws Refusal, IOException {
    String text = Workshop.textOf(shop.folder.resolve(source));
    if (text.contains("fn main") && !text.contains("main!")) {
      List<String> program = plus(List.of(rustc(), wasiTarget(shop), "./" + source), words(FLAGS));
      List<String> output =
          List.of("-Copt-level=3", "--edition=2021", "-o", shop.module.toString());
      shop.run(plus(program, output), Map.of(), PROGRAM_ADVICE);
      return markedAsBuilt(shop.module);
    }
    String sdk = shop.unpack("/sdk/rust/src/lib.rs", "quarry.rs", "");
    List<String> rustc =
        plus(
            List.of(rustc(), TARGET, "--edition=2021", "--remap-path-prefix=" + shop.scratch + "="),
            words(FLAGS));
    String library = shop.scratch.resolve("libquarry.rlib").toString();
    shop.run(plus(rustc, List.of("-O", "--crate-type=rlib", sdk, "-o", library)), Map.of(), ADVICE);
    List<String> job =
        plus(rustc, List.of("--crate-type=cdylib", "./" + source, "--extern=quarry=" + library));
    job = plus(job, List.of("-Clink-arg=-Map=" + shop.map, "-o", shop.module.toString()));
    shop.run(job, Map.of(), ADVICE);
    refuseSystemCalls(shop.map);
    Function<LinkerMap.Datum, Rule> rules = rulesFrom(shop.map);
    shop.run(plus(job, words("-Copt-level=3 -Clto")), Map.of(), ADVICE);
    return LinkerMap.addGlobals(shop.module, shop.map, rules);
  }

  static byte[] buildCrate(Workshop shop) throws Refusal, IOException {
    if (Files.exists(shop.folder.resolve("src/main.rs"))
        && !Workshop.textOf(shop.folder.resolve("Cargo.toml")).matches(USES_SDK)) {
      Path target = shop.folder.resolve("target/quarry/program");
      List<String> build = List.of("build", wasiTarget(shop));
      return markedAsBuilt(builtFromMain(shop, cargo(shop, target, build, "", "false")));
    }
    // Cargo links nothing if nothing has changed, so each map stays with its module.
    Path survey = shop.folder.resolve("target", "quarry", "survey", "linked.map");
    Path map = shop.folder.resolve("target", "quarry", "job", "linked.map");
    cargo(shop, survey, "-Copt-level=0");
    refuseSystemCalls(survey);
    return LinkerMap.addGlobals(cargo(shop, map, ""), map, rulesFrom(survey));
  }

  /** The fast build merges all crates into one file, so the survey says which are the library's. */
  private static Function<LinkerMap.Datum, Rule> rulesFrom(Path survey) throws IOException {
    Set<String> ofLibrary =
        LinkerMap.dataIn(survey)
            .filter(it -> IN_LIBRARY.matcher(it.file()).find())
            .map(LinkerMap.Datum::symbol)
            .collect(Collectors.toSet());
    return it -> ofLibrary.contains(it.symbol()) ? Rule.PER_TASK : Rule.FROZEN;
  }

  /** Cargo builds every program of the folder, and reports them in any order. */
  private static Path builtFromMain(Workshop shop, List<MatchResult> built)
      throws Refusal, IOException {
    Matcher preferred = DEFAULT_RUN.matcher(Workshop.textOf(shop.folder.resolve("Cargo.toml")));
    for (MatchResult it : built) {
      if (Files.isSameFile(Path.of(it.group(2)), shop.folder.resolve("src/main.rs"))
          && (!preferred.find(0) || preferred.group(1).equals(it.group(1)))) {
        return Path.of(it.group(3));
      }
    }
    throw new Refusal("Quarry runs the program in src/main.rs, and Cargo.toml chooses another");
  }

  private static Path cargo(Workshop shop, Path map, String flags) throws Refusal, IOException {
    List<String> command =
        List.of("rustc", TARGET, "--lib", "--crate-type=cdylib", "--", "-Clink-arg=-Map=" + map);
    String lto = String.valueOf(flags.isEmpty());
    return Path.of(cargo(shop, map.resolveSibling(""), command, flags, lto).getLast().group(3));
  }

  /** Gives each module that it has built, as an {@link #ARTIFACT}. */
  private static List<MatchResult> cargo(
      Workshop shop, Path target, List<String> command, String flags, String lto)
      throws Refusal, IOException {
    List<String> rustFlags =
        plus(
            words(setting("RUSTFLAGS", "") + " " + FLAGS + " " + flags),
            List.of("--remap-path-prefix=" + System.getProperty("user.home") + "=~"));
    List<String> whole = new ArrayList<>(command);
    whole.addAll(1, words("-q --release --message-format=json-render-diagnostics"));
    whole.addFirst(Path.of(rustc()).resolveSibling("cargo").toString());
    Map<String, String> settings =
        Map.of(
            "RUSTC", rustc(),
            "CARGO_TARGET_DIR", target.toString(),
            "CARGO_PROFILE_RELEASE_LTO", lto,
            "CARGO_ENCODED_RUSTFLAGS", String.join("\u001f", rustFlags));
    String advice = command.contains(TARGET) ? ADVICE : PROGRAM_ADVICE;
    return ARTIFACT.matcher(shop.run(whole, settings, advice)).results().toList();
  }

  /** Rust 1.78 gave it a new name. */
  private static String wasiTarget(Workshop shop) throws Refusal, IOException {
    String all = shop.run(List.of(rustc(), "--print=target-list"), Map.of(), PROGRAM_ADVICE);
    return all.contains("wasm32-wasip1") ? "--target=wasm32-wasip1" : "--target=wasm32-wasi";
  }

  /** A program is one task, so none of its memory is frozen. */
  private static byte[] markedAsBuilt(Path module) throws Refusal, IOException {
    return Region.addTo(Workshop.read(module), List.of(new Region(0, Rule.PER_TASK, "")));
  }

  private static String rustc() {
    return setting("QUARRY_RUSTC", "rustc");
  }

  /**
   * On this target the library asks the host nothing, so no call can trap: it answers as if no file
   * existed, which a job may take for an empty one. The map has only what the job can reach.
   */
  private static void refuseSystemCalls(Path map) throws Refusal, IOException {
    Matcher call = SYSTEM_CALL.matcher(Workshop.textOf(map));
    if (call.find()) {
      throw new Refusal(
          call.group(1).contains("env::args")
              ? "std::env::args is empty in a job: take the arguments from quarry::main!"
              : "a job cannot use files, sockets, processes or standard input (%s); give it files with --input, and read them with quarry::inputs"
                  .formatted(call.group(1)));
    }
  }
}
