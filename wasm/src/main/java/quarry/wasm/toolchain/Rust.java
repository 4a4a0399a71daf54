package quarry.wasm.toolchain;

import static quarry.wasm.toolchain.Workshop.plus;
import static quarry.wasm.toolchain.Workshop.setting;
import static quarry.wasm.toolchain.Workshop.words;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.classes.Refusal;

/** Builds Rust twice: with nothing inlined, to see what the job can call, and then for speed. */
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

  private static final Pattern SYSTEM_CALL =
      Pattern.compile(
          "  (<?std::(fs::|net::(tcp|udp)::|io::stdio::stdin|process::Command|env::args"
              + "|path::Path>?::(exists|try_exists|is_file|is_dir|is_symlink|metadata|read_dir)).*)");

  private static final Pattern ARTIFACT = Pattern.compile("(?s).*\"([^\"]*\\.wasm)\".*");

  private Rust() {}

  static byte[] buildFile(Workshop shop, String source) throws Refusal, IOException {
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
    shop.run(plus(job, words("-Copt-level=3 -Clto")), Map.of(), ADVICE);
    return LinkerMap.addGlobals(shop.module, shop.map, List.of());
  }

  static byte[] buildCrate(Workshop shop) throws Refusal, IOException {
    // Cargo links nothing if nothing has changed, so each map stays with its module.
    Path survey = shop.folder.resolve("target", "quarry", "survey", "linked.map");
    Path map = shop.folder.resolve("target", "quarry", "job", "linked.map");
    cargo(shop, survey, "-Copt-level=0");
    refuseSystemCalls(survey);
    return LinkerMap.addGlobals(cargo(shop, map, ""), map, List.of());
  }

  private static Path cargo(Workshop shop, Path map, String flags) throws Refusal, IOException {
    List<String> rustFlags =
        plus(
            words(setting("RUSTFLAGS", "") + " " + FLAGS + " " + flags),
            List.of("--remap-path-prefix=" + System.getProperty("user.home") + "=~"));
    List<String> command =
        plus(
            List.of(Path.of(rustc()).resolveSibling("cargo").toString(), "rustc", TARGET),
            words(
                "-q --release --lib --crate-type=cdylib --message-format=json-render-diagnostics"));
    Map<String, String> settings =
        Map.of(
            "RUSTC", rustc(),
            "CARGO_TARGET_DIR", map.resolveSibling("").toString(),
            "CARGO_PROFILE_RELEASE_LTO", String.valueOf(flags.isEmpty()),
            "CARGO_ENCODED_RUSTFLAGS", String.join("\u001f", rustFlags));
    String made =
        shop.run(plus(command, List.of("--", "-Clink-arg=-Map=" + map)), settings, ADVICE).output();
    return Path.of(ARTIFACT.matcher(made).replaceFirst("$1"));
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
