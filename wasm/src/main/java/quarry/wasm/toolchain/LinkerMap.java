package quarry.wasm.toolchain;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  /** Of the standard libraries and of the SDK: their files, and their sections in other files. */
  private static final Pattern LIBRARY =
      Pattern.compile(
          "\\blib(c|c\\+\\+|c\\+\\+abi|clang_rt[\\w.-]*)\\.a\\(|\\bcrt1"
              + "|:\\(\\.\\w+\\.(quarry_|__tls_guard|_Z(GV)?Z?N?K?St|_ZL\\d+quarry_)"
              + "|  <?(std|core|alloc)::");

  /** How Rust names the data of a {@code thread_local!}. */
  private static final Pattern RUST_THREAD_LOCAL =
      Pattern.compile("(::\\{[^:]*|::__getit)+::(__RUST_STD_INTERNAL_VAL|VAL|__KEY)$");

  private LinkerMap() {}

  /** The module with its regions. {@code files} are those in C and C++. */
  static byte[] addGlobals(Path module, Path map, List<LlvmFile> files)
      throws Refusal, IOException {
    List<Region> regions = new ArrayList<>();
    int end = 0;
    for (MatchResult it : DATA.matcher(Workshop.textOf(map)).results().toList()) {
      int address = Integer.parseInt(it.group(1), 16);
      end = address + Integer.parseInt(it.group(2), 16);
      Region region = regionAt(address, it, files);
      if (regions.isEmpty()
          || regions.getLast().rule() != region.rule()
          || !regions.getLast().name().equals(region.name())) {
        regions.add(region);
      }
    }
    regions.add(new Region(end, Rule.PER_TASK, ""));
    return Region.addTo(Workshop.read(module), regions);
  }

  private static Region regionAt(int address, MatchResult data, List<LlvmFile> files) {
    if (data.group(4).startsWith(".rodata")) {
      return new Region(address, Rule.FROZEN, "");
    } else if (LIBRARY.matcher(data.group()).find()) {
      return new Region(address, Rule.PER_TASK, "");
    }
    String symbol = data.group(4).replaceFirst("^\\.t?(data|bss)\\.", "");
    Matcher name = RUST_THREAD_LOCAL.matcher(data.group(5) == null ? symbol : data.group(5));
    boolean isThreadLocal =
        name.find()
            || files.stream()
                .anyMatch(it -> data.group(3).contains(it.name) && it.isThreadLocal(symbol));
    return new Region(
        address, isThreadLocal ? Rule.THREAD_LOCAL : Rule.FROZEN, name.replaceFirst(""));
  }
}
