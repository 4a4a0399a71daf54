package quarry.wasm.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import quarry.wasm.job.DebugTypes.Dimension;
import quarry.wasm.job.DebugTypes.Field;
import quarry.wasm.job.DebugTypes.Pointer;

/**
 * Writes the C code that tests the pointers in a job's states and values. A site is one call of
 * {@code quarry_bytes}, which {@code quarry.h} marks with a global in a section named after it.
 */
final class PointerChecks {
  /** With these, clang prints each source as LLVM text, with its sites and their types. */
  static final String SURVEY_FLAGS =
      "-DQUARRY_SURVEY_ -w -g -fstandalone-debug -fsyntax-only -Xclang -emit-llvm"
          + " -Xclang -disable-llvm-passes -Xclang -o -Xclang -";

  private static final Pattern SITE =
      Pattern.compile("(?m)^@.* section \"quarry:([^\"]*)\".* !dbg (!\\d+)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(\\p{XDigit}{2})");

  private PointerChecks() {}

  /** Empty if no site copies a pointer. */
  static Optional<String> sourceFor(String survey) throws IOException {
    Map<String, List<Pointer>> sites = sitesIn(survey);
    if (sites.isEmpty()) {
      return Optional.empty();
    }
    StringBuilder source = new StringBuilder();
    try (InputStream in = PointerChecks.class.getResourceAsStream("pointer-checks.c")) {
      source.append(new String(Objects.requireNonNull(in).readAllBytes(), UTF_8));
    }
    source.append("static void check_site(Copy copy) {\n");
    sites.forEach((site, pointers) -> {
      source.append("if (!strcmp(copy.site, " + literal(site) + ")) {\n");
      pointers.forEach(pointer -> source.append(check(pointer)));
      source.append("}\n");
    });
    return Optional.of(source + "}\n");
  }

  /** A site in a template may have several types, and keeps only the pointers that all have. */
  private static Map<String, List<Pointer>> sitesIn(String survey) {
    Map<String, List<Pointer>> sites = new TreeMap<>();
    for (String file : survey.split("(?m)^; ModuleID", -1)) {
      DebugTypes types = new DebugTypes(file);
      for (MatchResult site : SITE.matcher(file).results().toList()) {
        sites.merge(
            site.group(1),
            types.pointersBehind(site.group(2)),
            (some, others) -> some.stream().filter(others::contains).toList());
      }
    }
    sites.values().removeIf(List::isEmpty);
    return sites;
  }

  private static String check(Pointer pointer) {
    Field field = pointer.field();
    StringBuilder loops = new StringBuilder();
    StringBuilder offset = new StringBuilder().append(field.offset());
    for (int i = 0; i < field.arrays().size(); i++) {
      Dimension array = field.arrays().get(i);
      loops.append("for (size_t i%1$s = 0; i%1$s < %2$s; i%1$s++) ".formatted(i, array.count()));
      offset.append(" + i" + i + " * " + array.strideBytes());
    }
    String name =
        field.path().contains(".")
            ? "the field " + field.path().replaceFirst("^\\.", "")
            : "what is copied";
    return "%scheck_%s(copy, %s, %s);\n"
        .formatted(loops, pointer.isHandle() ? "handle" : "pointer", offset, literal(name));
  }

  /** LLVM escapes a byte with two hexadecimal digits. In C the literal must end after them. */
  private static String literal(String llvmText) {
    return '"' + ESCAPE.matcher(llvmText).replaceAll("\\\\x$1\"\"") + '"';
  }
}
