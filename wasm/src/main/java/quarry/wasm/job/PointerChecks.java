package quarry.wasm.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

  /** With these, it prints them optimised, so that addresses can be followed. */
  static final String FLOW_FLAGS =
      "-DQUARRY_CHECK_POINTERS_ -w -g -O2 -fno-unroll-loops -fno-lto -fsyntax-only"
          + " -Xclang -emit-llvm -Xclang -o -Xclang -";

  private static final Pattern SITE =
      Pattern.compile("(?m)^@.*?[ (](@\\S+?),? .*section \"quarry:([^\"]*)\".* !dbg (!\\d+)");
  private static final Pattern ESCAPE = Pattern.compile("\\\\(\\p{XDigit}{2})");

  private static final Pattern TEXT = Pattern.compile("(?m)^(@\\S+) = .* c\"([^\"]*)\\\\00\"");

  /** In a template, one place has a type for each function that is made from it. */
  record Site(String place, String function) {}

  /** It is linked before the job's files. See {@code pointer-checks.c}. */
  static final String FIRST_FILE = "char quarry_first_data_ = 1, quarry_first_zero_ = 0;\n";

  private final List<LostGlobals.Fault> lost;
  private final Map<Site, Set<String>> sites;

  PointerChecks(String survey, String optimised) {
    LlvmProgram program = new LlvmProgram(optimised);
    AddressFlow flow = new AddressFlow(program, program.functions.keySet());
    lost = LostGlobals.find(program, flow);
    sites = sitesIn(survey, CastPointers.find(program, flow));
  }

  /** Whether a site copies a pointer, or a task may set a global for another. */
  boolean areNeeded() {
    return !sites.isEmpty() || !lost.isEmpty();
  }

  /** Takes the linker's map of a build that had this source, or nothing for that build. */
  String source(String map) throws IOException {
    StringBuilder source = new StringBuilder();
    try (InputStream in = PointerChecks.class.getResourceAsStream("pointer-checks.c")) {
      source.append(new String(Objects.requireNonNull(in).readAllBytes(), UTF_8));
    }
    source.append("static void check_globals(void) {\n");
    lost.forEach(it ->
        source.append(
            "if (%s) quarry_fail(%s);\n".formatted(it.test().apply(map), literal(it.message()))));
    source.append("}\n");
    source.append("static void check_site(Copy copy) {\n");
    sites.forEach((site, checks) -> {
      source.append(
          "if (!strcmp(copy.site, %s) && !strcmp(copy.function, %s)) {\n"
              .formatted(literal(site.place), literal(site.function)));
      checks.forEach(source::append);
      source.append("}\n");
    });
    return source + "}\n";
  }

  private static Map<Site, Set<String>> sitesIn(String survey, CastPointers casts) {
    Map<Site, Set<String>> sites = new LinkedHashMap<>();
    for (String file : survey.split("(?m)^; ModuleID", -1)) {
      DebugTypes types = new DebugTypes(file);
      Map<String, String> texts = new HashMap<>();
      TEXT.matcher(file).results().forEach(text -> texts.put(text.group(1), text.group(2)));
      for (MatchResult found : SITE.matcher(file).results().toList()) {
        Site site = new Site(found.group(2), Objects.requireNonNull(texts.get(found.group(1))));
        List<Pointer> pointers = types.pointersBehind(found.group(3));
        Set<String> checks = sites.computeIfAbsent(site, _ -> new LinkedHashSet<>());
        pointers.forEach(it -> checks.add(check(it, types)));
        if ((casts.asPointers().contains(site) && pointers.isEmpty())
            || (casts.asIntegers().contains(site)
                && pointers.stream().noneMatch(it -> it.target().isEmpty()))) {
          checks.add("check_all(copy);\n");
        }
      }
    }
    sites.values().removeIf(Set::isEmpty);
    return sites;
  }

  private static String check(Pointer pointer, DebugTypes types) {
    Field field = pointer.field();
    StringBuilder loops = new StringBuilder();
    StringBuilder offset = new StringBuilder().append(field.offset());
    for (int i = 0; i < field.arrays().size(); i++) {
      Dimension array = field.arrays().get(i);
      String end =
          array.count() > 0 ? "< " + array.count() : "<= copy.size / " + array.strideBytes();
      loops.append("for (size_t i%1$s = 0; i%1$s %2$s; i%1$s++) ".formatted(i, end));
      offset.append(" + i" + i + " * " + array.strideBytes());
    }
    String name =
        field.path().contains(".")
            ? "the field " + field.path().replaceFirst("^\\.", "")
            : "what is copied";
    return "%scheck_%s(copy, %s, %s);\n"
        .formatted(
            loops,
            types.isHandle(pointer) ? "handle" : types.leadsOn(pointer) ? "link" : "pointer",
            offset,
            literal(name));
  }

  /** LLVM escapes a byte with two hexadecimal digits. In C the literal must end after them. */
  private static String literal(String llvmText) {
    return '"' + ESCAPE.matcher(llvmText).replaceAll("\\\\x$1\"\"") + '"';
  }
}
