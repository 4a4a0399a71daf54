package quarry.wasm.toolchain;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The places in a job's sources: what is written there, and a number for failures to name. */
final class Places {
  /** The file is a path as LLVM escapes it, or empty. */
  record Place(String file, int line, int column) {
    boolean isInLibrary() {
      return LIBRARY.matcher(file).matches();
    }
  }

  private static final Pattern LIBRARY =
      Pattern.compile(
          "|.*(c\\+\\+\\W+v1|include\\W+wasm32-wasi\\w*|lib\\W+clang)\\W.*|.*[/\\\\]quarry\\.h");

  private final Map<String, Integer> numbers = new LinkedHashMap<>();
  private final Map<String, List<String>> sources = new HashMap<>();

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

  String lineAt(Place place) {
    List<String> lines = linesOf(place.file);
    return place.line > 0 && place.line <= lines.size() ? lines.get(place.line - 1) : "";
  }

  /** A character stands for a byte, as columns count those. */
  List<String> linesOf(String file) {
    return sources.computeIfAbsent(
        file,
        _ -> {
          File source = new File(LlvmFile.unescape(file));
          try {
            return source.isFile() ? Files.readAllLines(source.toPath(), ISO_8859_1) : List.of();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
