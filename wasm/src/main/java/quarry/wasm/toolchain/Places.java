package quarry.wasm.toolchain;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Numbers the places in a job's sources, for failures to name. */
final class Places {
  /** What clang calls the build's scratch folder, with the SDK and the standard libraries. */
  static final String QUARRYS_FOLDER = "/quarry-libraries";

  /** The file is a path as LLVM escapes it, or empty. */
  record Place(String file, int line) {
    boolean isInLibrary() {
      return LIBRARY.matcher(file).matches();
    }
  }

  private static final Pattern LIBRARY = Pattern.compile("|" + QUARRYS_FOLDER + "\\W.*");

  private final Map<String, Integer> numbers = new LinkedHashMap<>();

  int numberOf(Place place) {
    String name = place.file.replaceFirst(".*(/|\\\\\\\\)", "") + ":" + place.line + ": ";
    return numbers.computeIfAbsent(name, _ -> numbers.size() + 1);
  }

  /** The table of {@code checks.c}, in which 0 stands for no place. */
  String source() {
    return numbers.keySet().stream()
        .map(LlvmFile::literalOf)
        .collect(
            Collectors.joining(",\n", "const char *const quarry_places_[] = {\"\",\n", "};\n"));
  }
}
