package quarry.wasm.toolchain;

import static quarry.wasm.toolchain.Workshop.plus;
import static quarry.wasm.toolchain.Workshop.setting;
import static quarry.wasm.toolchain.Workshop.words;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.wasm.toolchain.Workshop.Printed;

/** Builds C and C++: from the sources to LLVM text, and with checks added to that, to a module. */
final class Clang {
  /** The stack lies first, so that filling it traps and overwrites no data. */
  private static final String FLAGS =
      "--target=wasm32-wasi -Wno-deprecated -O2 -mbulk-memory"
          + " -msign-ext -mnontrapping-fptoint -DQUARRY_WITH_CHECKS_ -iquote . -idirafter ."
          + " -Werror=sizeof-array-argument -Werror=incompatible-pointer-types"
          + " -Werror=shift-count-overflow -Wno-unused-command-line-argument"
          + " -Wno-error=incompatible-pointer-types-discards-qualifiers"
          + " -Wl,--strip-debug,--compress-relocations,--stack-first";

  private static final String OF_A_JOB =
      "-fno-exceptions -Wl,-z,stack-size=1048576,--wrap="
          + String.join(",--wrap=", CallChecks.OF_RANDOMNESS);

  /** Linux's stack, and what gcc allows in older sources with a warning. */
  private static final String OF_A_PROGRAM =
      "-fexceptions -fignore-exceptions -Wl,-z,stack-size=8388608 -Wno-error=implicit-int"
          + " -Wno-deprecated-non-prototype"
          + " -Wno-error=c++11-narrowing -Wno-error=register -Wno-reserved-user-defined-literal"
          + " -D_WASI_EMULATED_SIGNAL -D_WASI_EMULATED_PROCESS_CLOCKS -D_WASI_EMULATED_MMAN"
          + " -lwasi-emulated-signal -lwasi-emulated-mman";

  private static final List<String> POSIX_HEADERS =
      words("stdio.h unistd.h sys/resource.h sys/unistd.h fstream random bits/stdc++.h");

  private static final String AS_TEXT =
      " -g -fstandalone-debug -fno-lto -fsyntax-only -Xclang -emit-llvm -Xclang -o -Xclang -";

  /** The checks rest on the files' order, which a whole-program build gives up. */
  private static final String LINK =
      "-fno-lto -lc-printscan-long-double -Wl,--wrap="
          + String.join(",--wrap=", CallChecks.OF_LONGS);

  private static final String ADVICE =
      """
      A job in C or C++ needs clang with its WebAssembly libraries. On Debian or Ubuntu:
        sudo apt install clang lld wasi-libc libclang-rt-dev-wasm32 libc++-dev-wasm32
      Elsewhere, unpack the WASI SDK and set QUARRY_CLANG to its bin/clang.\
      """;

  private static final String ALL_SOURCES =
      "Every source in the job's folder and its subfolders is compiled. Move other programs and build folders out, or begin their names with a dot. The sources are: ";

  /** A job includes it, and a program does not. */
  private static final Pattern SDK = Pattern.compile("[ /\\\\]quarry\\.h\\s");

  private static final Pattern MAIN = Pattern.compile("(?m)^define .* @(main|__main_argc_argv)\\(");

  private Clang() {}

  static boolean compiles(String name) {
    return name.matches(".*\\.(c|cpp|cc|cxx|c\\+\\+|C)");
  }

  static byte[] build(Workshop shop, List<String> sources) throws Refusal, IOException {
    shop.unpack("/sdk/c/quarry.h", "quarry.h", "");
    shop.unpack("bits-stdint.h", "bits/stdint.h", "");
    shop.unpack("inttypes.h", "inttypes.h", "");
    shop.unpack("quarry-longs.h", "quarry-longs.h", "");
    List<String> clang = new ArrayList<>(words(FLAGS));
    clang.addAll(0, List.of(setting("QUARRY_CLANG", find()), "-I", shop.scratch.toString()));
    List<String> flags = words(setting("QUARRY_CFLAGS", ""));
    List<String> given = plus(sources.stream().map(it -> "./" + it).toList(), flags);
    List<String> listing = plus(plus(clang, given), words(OF_A_PROGRAM + " -MM -MG"));
    boolean isProgram = !SDK.matcher(shop.run(listing, Map.of(), ADVICE).output()).find();
    for (String header : isProgram ? POSIX_HEADERS : List.<String>of()) {
      shop.unpack("posix/" + header, header, "");
    }
    clang.addAll(words(isProgram ? OF_A_PROGRAM : OF_A_JOB));

    List<String> survey = plus(clang, given);
    String unoptimised = LongChecks.FLAGS + AS_TEXT + " -Xclang -disable-llvm-passes";
    Printed surveyed = shop.run(plus(survey, words(unoptimised)), Map.of(), ADVICE);
    NarrowNumbers.refuseWarnedOf(surveyed.errors());
    List<LlvmFile> files = LlvmFile.split(surveyed.output());
    if (isProgram && files.stream().noneMatch(it -> MAIN.matcher(it.text).find())) {
      throw new Refusal("it has no main, and does not include quarry.h");
    }
    Places places = new Places();
    for (LlvmFile file : files) {
      String text = LongChecks.addTo(CallChecks.addTo(file, files, places), file, places);
      clang.add(Files.writeString(shop.scratch.resolve(file.name + ".ll"), text).toString());
    }

    List<String> flow = plus(clang, words("-fno-unroll-loops" + AS_TEXT));
    String optimised = shop.run(flow, Map.of(), ADVICE).output();
    NarrowNumbers.refuseCalledIn(optimised);
    // The user's flags, such as -std, must fit the language of the checks.
    boolean hasCpp = !sources.stream().allMatch(it -> it.endsWith(".c"));
    String checks = (isProgram ? "" : PointerChecks.source(files, optimised)) + places.source();
    String support = isProgram ? "program.c" : "checks.c";
    clang.add(shop.unpack(support, hasCpp ? "checks.cpp" : "checks.c", checks));
    clang.addAll(plus(flags, words(hasCpp ? "-lc++ -lc++abi " + LINK : LINK)));
    clang.add(isProgram ? "-mexec-model=command" : "-mexec-model=reactor");
    clang.addAll(List.of("-o", shop.module.toString(), "-Xlinker", "-Map=" + shop.map));
    try {
      shop.run(clang, Map.of(), ADVICE);
    } catch (Refusal e) {
      // The linker names only its temporary files.
      if (sources.size() > 1 && String.valueOf(e.getMessage()).contains("duplicate symbol")) {
        throw new Refusal(e.getMessage() + "\n" + ALL_SOURCES + String.join(", ", sources), e);
      }
      throw e;
    }
    return LinkerMap.addGlobals(shop.module, shop.map, files);
  }

  /** Debian's packages of one version install only a name such as {@code clang-19}. */
  private static String find() {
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
}
