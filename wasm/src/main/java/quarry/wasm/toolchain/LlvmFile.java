package quarry.wasm.toolchain;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import quarry.wasm.toolchain.Places.Place;

/** One source file as LLVM text, with its globals and its debug information. */
final class LlvmFile {
  static final Pattern REFERENCE = Pattern.compile("!\\d+");

  private static final Pattern DEFINITION = Pattern.compile("(?m)^([!@]\\S+) = (.*)");
  private static final Pattern TEXT = Pattern.compile(" c\"([^\"]*)\\\\00\"");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(\\p{XDigit}{2})");
  private static final Pattern FIELD = Pattern.compile("[( ](\\w+): (?:\"([^\"]*)|([^,)]*))");
  private static final Pattern LOCATION = Pattern.compile(" !dbg (!\\d+)");

  /** The name of its object file begins with this. */
  final String name;

  final String text;

  /** What follows the equals sign, for each global and each node. */
  final Map<String, String> definitions = new HashMap<>();

  private LlvmFile(String name, String text) {
    this.name = name;
    this.text = text;
    DEFINITION.matcher(text).results().forEach(it -> definitions.put(it.group(1), it.group(2)));
  }

  static List<LlvmFile> split(String llvm) {
    String[] files = llvm.split("(?m)^; ModuleID.*", -1);
    return IntStream.range(1, files.length)
        .mapToObj(i -> new LlvmFile("quarry_" + i + "_", files[i]))
        .toList();
  }

  String definitionOf(String name) {
    return definitions.getOrDefault(name, "");
  }

  /** The string in a global, still escaped, or nothing. */
  String textOf(String global) {
    return TEXT.matcher(definitionOf(global))
        .results()
        .map(it -> it.group(1))
        .findFirst()
        .orElse("");
  }

  boolean isThreadLocal(String symbol) {
    return definitionOf("@" + symbol).matches("[\\w ]*\\bthread_local\\b.*");
  }

  /** Whether a library's header defines that global, or the one that it is the guard of. */
  boolean isOfLibrary(String symbol) {
    Matcher found = LOCATION.matcher(definitionOf("@" + symbol.replaceFirst("^_ZGV", "_Z")));
    String file = found.find() ? pathOf(get(get(found.group(1), "var"), "file")) : "";
    return symbol.equals("__tls_guard") || (!file.isEmpty() && new Place(file, 0).isInLibrary());
  }

  /** A field of a node, or nothing. */
  String get(String node, String key) {
    for (Matcher field = FIELD.matcher(definitionOf(node)); field.find(); ) {
      if (field.group(1).equals(key)) {
        return field.group(field.group(2) == null ? 3 : 2);
      }
    }
    return "";
  }

  /** LLVM leaves out a 0. The length of an array that has no fixed one counts as 0 too. */
  long number(String node, String key) {
    String digits = get(node, key);
    return digits.matches("\\d+") ? Long.parseLong(digits) : 0;
  }

  Place placeOf(String instruction) {
    Matcher found = LOCATION.matcher(instruction);
    String at = found.find() ? found.group(1) : "";
    String file = pathOf(get(get(at, "scope"), "file"));
    return new Place(file, (int) number(at, "line"));
  }

  private String pathOf(String file) {
    String path = get(file, "filename");
    return path.matches("|(/|\\w:).*") ? path : get(file, "directory") + "/" + path;
  }

  /** LLVM escapes a byte with two hexadecimal digits. In C the literal must end after them. */
  static String literalOf(String escaped) {
    return '"' + ESCAPE.matcher(escaped).replaceAll("\\\\x$1\"\"") + '"';
  }
}
