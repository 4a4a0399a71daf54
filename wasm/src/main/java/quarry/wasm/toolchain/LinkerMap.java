package quarry.wasm.toolchain;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.wasm.binary.Region;
import quarry.wasm.binary.Region.Rule;

/** Tells from the linker's map what lies where in a module's memory. */
final class LinkerMap {
  /** The address, size, file and section of a piece of data, and then its name in the source. */
  private static final Pattern DATA =
      Pattern.compile(
          "(?m)^ *(\\p{XDigit}+) +\\S+ +(\\p{XDigit}+) {9}(\\S.*):\\((.*?)(?:\\.\\d+)*\\)$"
              + "(?:\\R *\\S+ +\\S+ +\\S+ {17}(?:guard variable for )?(.*?)(?: \\(\\.\\d+\\)|\\.\\d+)*$)?");

  /** How Rust names the data of a {@code thread_local!}. */
  private static final Pattern RUST_THREAD_LOCAL =
      Pattern.compile("(::\\{[^:]*|::__getit)+::(__RUST_STD_INTERNAL_VAL|VAL|__KEY)$");

  private LinkerMap() {}

  /** A global, with the object file or the archive's member that has it. */
  record Datum(String file, String symbol) {
    static Datum of(MatchResult data) {
      return new Datum(data.group(3), data.group(4).replaceAll("^\\.t?(data|bss)\\.|\\.llvm$", ""));
    }
  }

  static Stream<Datum> dataIn(Path map) throws IOException {
    return DATA.matcher(Workshop.textOf(map)).results().map(Datum::of);
  }

  /** The module with its regions. */
  static byte[] addGlobals(Path module, Path map, Function<Datum, Rule> rules)
      throws Refusal, IOException {
    List<Region> regions = new ArrayList<>();
    int end = 0;
    for (MatchResult it : DATA.matcher(Workshop.textOf(map)).results().toList()) {
      int address = Integer.parseInt(it.group(1), 16);
      end = address + Integer.parseInt(it.group(2), 16);
      Region region = regionAt(address, it, rules);
      if (regions.isEmpty()
          || regions.getLast().rule() != region.rule()
          || !regions.getLast().name().equals(region.name())) {
        regions.add(region);
      }
    }
    regions.add(new Region(end, Rule.PER_TASK, ""));
    return Region.addTo(Workshop.read(module), regions);
  }

  private static Region regionAt(int address, MatchResult data, Function<Datum, Rule> rules) {
    if (data.group(4).startsWith(".rodata")) {
      return new Region(address, Rule.FROZEN, "");
    }
    Datum datum = Datum.of(data);
    Rule rule = rules.apply(datum);
    if (rule == Rule.PER_TASK) {
      return new Region(address, rule, "");
    }
    Matcher name = RUST_THREAD_LOCAL.matcher(data.group(5) == null ? datum.symbol : data.group(5));
    return new Region(address, name.find() ? Rule.THREAD_LOCAL : rule, name.replaceFirst(""));
  }
}
