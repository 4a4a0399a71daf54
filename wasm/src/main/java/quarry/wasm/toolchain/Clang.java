package quarry.wasm.toolchain;

import static quarry.wasm.toolchain.Workshop.plus;
import static quarry.wasm.toolchain.Workshop.setting;
import static quarry.wasm.toolchain.Workshop.words;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.wasm.binary.Region.Rule;

/** Builds C and C++: from the sources to LLVM text, and with checks added to that, to a module. */
final class Clang {
  /** The stack lies first, so that filling it traps and overwrites no data. */
  private static final String FLAGS =
      "-nodefaultlibs -Wno-deprecated -O2 -DQUARRY_WITH_CHECKS_ -iquote . -idirafter ."
          + " -Werror=sizeof-array-argument -Werror=incompatible-pointer-types"
          + " -Wno-unused-command-line-argument"
          + " -Wno-error=incompatible-pointer-types-discards-qualifiers"
          + " -Wl,--strip-debug,--compress-relocations,--stack-first";

  private static final String OF_A_JOB =
      "-fno-exceptions -Wl,-z,stack-size=1048576,--wrap="
          + String.join(",--wrap=", CallChecks.OF_RANDOMNESS);

  /** Linux's stack and errno, and what gcc allows in older sources with a warning. */
  private static final String OF_A_PROGRAM =
      "-fexceptions -fignore-exceptions -fmath-errno -Wl,-z,stack-size=8388608 -Wno-error=implicit-int"
          + " -Wno-deprecated-non-prototype"
          + " -Wno-error=c++11-narrowing -Wno-error=register -Wno-reserved-user-defined-literal"
          + " -D_WASI_EMULATED_SIGNAL -D_WASI_EMULATED_PROCESS_CLOCKS -D_WASI_EMULATED_MMAN"
          + " -lwasi-emulated-signal -lwasi-emulated-mman";

  private static final List<String> POSIX_HEADERS =
      words("stdio.h unistd.h sys/resource.h sys/unistd.h fstream random bits/stdc++.h");

  private static final String AS_TEXT =
      " -g -fstandalone-debug -fno-lto -fsyntax-only -Xclang -emit-llvm -Xclang -o -Xclang -";

  /** The checks rest on the files' order, which a whole-program build gives up. */
  private static final String LINK = "-fno-lto -lc -lclang_rt.builtins";

  /** Older ones mix a table of 32 bits with this memory, and cannot read the C++ library. */
  private static final int OLDEST = 19;

  private static final String ADVICE =
      """
      A job in C or C++ needs clang with its WebAssembly linker, of version 19 or later. On Debian or Ubuntu:
        sudo apt install clang-19 lld-19
      Elsewhere, unpack the WASI SDK and set QUARRY_CLANG to its bin/clang.\
      """;

  private static final String ALL_SOURCES =
      "Every source in the job's folder and its subfolders is compiled. Move other programs and build folders out, or begin their names with a dot. The sources are: ";

  /** The name of the file that the build adds, and the beginning of its object file's. */
  private static final String SUPPORT = "quarry_checks_";

  /** A job includes it, and a program does not. */
  private static final Pattern SDK = Pattern.compile("[ /\\\\]quarry\\.h\\s");

  private static final Pattern MAIN = Pattern.compile("(?m)^define .* @(main|__main_argc_argv)\\(");

  private Clang() {}

  static boolean compiles(String name) {
    return name.matches(".*\\.(c|cpp|cc|cxx|c\\+\\+|C)");
  }

  static byte[] build(Workshop shop, List<String> sources) throws Refusal, IOException {
    shop.unpack("/sdk/c/quarry.h", "quarry.h", "");
    shop.unpack("quarry-failures.h", "quarry-failures.h", "");
    List<String> flags = words(setting("QUARRY_CFLAGS", ""));
    boolean hasCpp = !sources.stream().allMatch(it -> it.endsWith(".c"));
    List<String> clang = new ArrayList<>(List.of(find(shop), "-I", shop.scratch.toString()));
    Path libraries = shop.scratch.resolve("libraries");
    clang.add("--config=" + Libraries.unpack(libraries, hasCpp || !flags.isEmpty()));
    clang.add("-ffile-prefix-map=" + shop.scratch + "=" + Places.QUARRYS_FOLDER);
    clang.addAll(words(FLAGS));
    List<String> given = plus(sources.stream().map(it -> "./" + it).toList(), flags);
    List<String> listing = plus(plus(clang, given), words(OF_A_PROGRAM + " -MM -MG"));
    boolean isProgram = !SDK.matcher(shop.run(listing, Map.of(), ADVICE)).find();
    for (String header : isProgram ? POSIX_HEADERS : List.<String>of()) {
      shop.unpack("posix/" + header, header, "");
    }
    clang.addAll(words(isProgram ? OF_A_PROGRAM : OF_A_JOB));

    List<String> survey = plus(clang, given);
    String unoptimised = AS_TEXT + " -Xclang -disable-llvm-passes";
    String surveyed = shop.run(plus(survey, words(unoptimised)), Map.of(), ADVICE);
    List<LlvmFile> files = LlvmFile.split(surveyed);
    if (isProgram && files.stream().noneMatch(it -> MAIN.matcher(it.text).find())) {
      throw new Refusal("it has no main, and does not include quarry.h");
    }
    CallChecks calls = new CallChecks();
    Prototypes prototypes =
        new Prototypes(Files.readAllLines(libraries.resolve("prototypes.ll")), files);
    for (LlvmFile file : files) {
      List<String> lines = prototypes.fit(file);
      String text = VariadicCalls.widen(isProgram ? lines : calls.addTo(lines, file));
      clang.add(Files.writeString(shop.scratch.resolve(file.name + ".ll"), text).toString());
    }

    List<String> flow = plus(clang, words("-fno-unroll-loops" + AS_TEXT));
    String optimised = shop.run(flow, Map.of(), ADVICE);
    LongDoubles.refuseCalledIn(optimised);
    // The user's flags, such as -std, must fit the language of the checks.
    String checks = isProgram ? "" : PointerChecks.source(files, optimised) + calls.places.source();
    String support = isProgram ? "program.c" : "checks.c";
    clang.add(shop.unpack(support, SUPPORT + (hasCpp ? ".cpp" : ".c"), checks));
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
    return LinkerMap.addGlobals(shop.module, shop.map, it -> ruleOf(it, libraries, files));
  }

  /** A library's data is in its archive, or in a job's file that includes its definition. */
  private static Rule ruleOf(LinkerMap.Datum datum, Path libraries, List<LlvmFile> files) {
    for (LlvmFile file : files) {
      if (datum.file().contains(file.name)) {
        return file.isOfLibrary(datum.symbol())
            ? Rule.PER_TASK
            : file.isThreadLocal(datum.symbol()) ? Rule.THREAD_LOCAL : Rule.FROZEN;
      }
    }
    return datum.file().startsWith(libraries.toString()) || datum.file().contains(SUPPORT)
        ? Rule.PER_TASK
        : Rule.FROZEN;
  }

  private static String find(Workshop shop) throws Refusal, IOException {
    String clang = setting("QUARRY_CLANG", newest());
    String version = shop.run(List.of(clang, "-dumpversion"), Map.of(), ADVICE).strip();
    if (IntStream.range(1, OLDEST).anyMatch(it -> version.startsWith(it + "."))) {
      throw new Refusal(clang + " has version " + version + ". " + ADVICE);
    }
    return clang;
  }

  /** Debian's packages of one version install only a name such as {@code clang-19}. */
  private static String newest() {
    List<String> folders = List.of(setting("PATH", "").split(File.pathSeparator, -1));
    return IntStream.iterate(40, n -> n >= OLDEST, n -> n - 1)
        .filter(version ->
            folders.stream()
                .anyMatch(folder ->
                    new File(folder, "clang-" + version).canExecute()
                        && new File(folder, "wasm-ld-" + version).canExecute()))
        .mapToObj(version -> "clang-" + version)
        .findFirst()
        .orElse("clang");
  }
}
