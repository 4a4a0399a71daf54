package quarry.wasm.toolchain;

import static quarry.wasm.toolchain.LlvmFile.literalOf;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import quarry.wasm.toolchain.DebugTypes.Dimension;
import quarry.wasm.toolchain.DebugTypes.Field;
import quarry.wasm.toolchain.DebugTypes.Pointer;

/**
 * Writes the C code that tests the pointers in a job's states and values. A site is one call of
 * {@code quarry_bytes}, which {@code quarry.h} marks with a global in a section named after it.
 */
final class PointerChecks {
  private static final Pattern SITE =
      Pattern.compile("(?m)^@.*?[ (](@\\S+?),? .*section \"quarry:([^\"]*)\".* !dbg (!\\d+)");

  /** In a template, one place has a type for each function that is made from it. */
  record Site(String place, String function) {}

  private PointerChecks() {}

  /** For {@code checks.c}. Types come from the files, and the flow of addresses from the rest. */
  static String source(List<LlvmFile> files, String optimised) {
    StringBuilder source = new StringBuilder("static void check_site(Copy copy) {\n");
    Map<Site, Set<String>> sites = sitesIn(files, CastPointers.find(new LlvmProgram(optimised)));
    sites.forEach((site, checks) -> {
      source.append(
          "if (!strcmp(copy.site, %s) && !strcmp(copy.function, %s)) {\n"
              .formatted(literalOf(site.place), literalOf(site.function)));
      checks.forEach(source::append);
      source.append("}\n");
    });
    return source + "}\n";
  }

  private static Map<Site, Set<String>> sitesIn(List<LlvmFile> files, CastPointers casts) {
    Map<Site, Set<String>> sites = new LinkedHashMap<>();
    for (LlvmFile file : files) {
      DebugTypes types = new DebugTypes(file);
      for (MatchResult found : SITE.matcher(file.text).results().toList()) {
        Site site = new Site(found.group(2), file.textOf(found.group(1)));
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
        .formatted(loops, types.isHandle(pointer) ? "handle" : "pointer", offset, literalOf(name));
  }
}
