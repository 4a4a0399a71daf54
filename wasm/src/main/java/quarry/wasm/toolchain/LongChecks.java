package quarry.wasm.toolchain;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.wasm.toolchain.Places.Place;

/**
 * Fails a task where a {@code long} loses what it would keep on a 64-bit machine. In LLVM text an
 * {@code int} and a {@code long} are alike, but clang's sanitizers test all integers and name their
 * types. This keeps the tests of longs, and the optimiser drops the rest.
 */
final class LongChecks {
  static final String FLAGS =
      "-fsanitize=signed-integer-overflow,unsigned-integer-overflow,shift-exponent,"
          + "float-cast-overflow,implicit-integer-truncation,implicit-integer-sign-change"
          + " -fno-builtin-lround -fno-builtin-lroundf -fno-builtin-lrint -fno-builtin-lrintf";

  private static final String SUPPORT =
      """
      declare void @quarry_overflows_(i32) cold noreturn nounwind
      define internal void @quarry_same_(i64 %a, i64 %b, i32 %place) alwaysinline {
        %same = icmp eq i64 %a, %b
        br i1 %same, label %right, label %wrong
      wrong:
        call void @quarry_overflows_(i32 %place)
        unreachable
      right:
        ret void
      }
      """;

  private static final Pattern HANDLER =
      Pattern.compile(
          "  call void @__ubsan_handle_(\\w+)\\(ptr (@\\d+), i32 (\\S+?)(?:, i32 (\\S+))?\\) .*");
  private static final String SIGNED_TYPE = ".*\\{ i16 0, i16 (7|9|11),.*";
  private static final Pattern TYPE = Pattern.compile("@\\d+");
  private static final Pattern INSTRUCTION =
      Pattern.compile(
          "  (%\\S+) = (extractvalue \\{ i32, i1 } \\S+ 0|trunc i64 (\\S+) to i32|zext i32 (\\S+) to i64|uitofp i32 (\\S+) to \\w+),.*");
  private static final Pattern SHIFT = Pattern.compile("  (%\\S+) = shl i32 (\\S+), (\\S+),.*");
  private static final String LONG = "((?:(?:un)?signed +)?long(?: +(?:un)?signed)?(?: +int)?)";
  private static final Pattern ALIAS =
      Pattern.compile("typedef +" + LONG + " +(\\w+) *;|using +(\\w+) *= *" + LONG + " *;");
  private static final Pattern CAST =
      Pattern.compile("\\w[\\w ]*?(?= *\\) *$| *> *\\( *$)|\\w+(?= *\\( *$)");
  private static final Pattern MACRO = Pattern.compile("(?m)^ *# *define +(\\w+)(.*)");
  private static final Pattern ANY_CAST =
      Pattern.compile("(?<!sizeof|sizeof )[(<] *([\\w ]+?) *[)>]");
  private static final Pattern WRITES_UNSIGNED_LONG =
      Pattern.compile(
          "unsigned +long(?! +long)|(?<!long )long +unsigned(?! +long)|\\bu_?long\\b|\\b\\d\\w*(?i:(?<!l)(ul|lu))\\b");

  /** The rest of the standard libraries computes only with sizes, and allows for 32 bits. */
  private static final Pattern GENERIC = Pattern.compile(".*(numeric|operations\\.h|valarray).*");

  /** A {@code size_t} is an {@code unsigned long} that may wrap, as hashes and indexes do. */
  private enum Kind {
    LONG,
    UNSIGNED_LONG,
    SIZE,
    OTHER
  }

  private record Operation(String name, String left, String right, Place place) {}

  private final LlvmFile file;
  private final Places places;
  private final boolean isC;
  private final boolean hasUnsignedLongs;
  private final Map<String, String> aliases = new HashMap<>();
  private final Map<String, String> macros = new HashMap<>();
  private final StringBuilder out = new StringBuilder();

  /** This function's results that are unsigned only in 32 bits, or that may have wrapped. */
  private final Map<String, Operation> operations = new HashMap<>();

  /** Its values that were signed before they became unsigned. */
  private final Set<String> signed = new HashSet<>();

  private String lastResult = "";
  private int temporaries;

  /** What to do at the first instruction after a sanitizer's test. */
  private Consumer<String> afterTest = _ -> {};

  private LongChecks(LlvmFile file, Places places) {
    this.file = file;
    this.places = places;
    isC = !file.text.contains("DW_LANG_C_plus_plus");
    String source =
        file.ownPaths().flatMap(it -> places.linesOf(it).stream()).collect(joining("\n"));
    // Clang often forgets that an unsigned long is a size_t. Without this word, each one is.
    hasUnsignedLongs = WRITES_UNSIGNED_LONG.matcher(source).find();
    Workshop.words("quarry_spawn quarry_forward quarry_then quarry_then_with quarry_bytes assert")
        .forEach(it -> macros.put(it, ""));
    MACRO
        .matcher(source.replace("\\\n", " "))
        .results()
        .forEach(it -> macros.put(it.group(1), it.group(2)));
    for (MatchResult it : ALIAS.matcher(source).results().toList()) {
      boolean isTypedef = it.group(1) != null;
      aliases.put(it.group(isTypedef ? 2 : 3), it.group(isTypedef ? 1 : 4));
    }
  }

  static String addTo(List<String> lines, LlvmFile file, Places places) {
    LongChecks checks = new LongChecks(file, places);
    lines.forEach(checks::copy);
    return checks.out + SUPPORT;
  }

  private void copy(String line) {
    Matcher handler = HANDLER.matcher(line);
    if (handler.matches()) {
      Place place = file.placeOf(line);
      if (!place.isInLibrary() || GENERIC.matcher(place.file()).matches()) {
        replace(handler, place);
      }
      return;
    } else if (line.startsWith("define")) {
      operations.clear();
      signed.clear();
    } else if (line.startsWith(" ") && !line.startsWith("  br label")) {
      afterTest.accept(line);
      afterTest = _ -> {};
    }
    out.append(line).append('\n');
    Matcher it = INSTRUCTION.matcher(line);
    if (it.matches()) {
      String widened = it.group(4) == null ? it.group(5) : it.group(4);
      if (it.group(3) != null) {
        checkCast(it.group(3), it.group(1), file.placeOf(line));
      } else if (widened == null) {
        lastResult = it.group(1);
      } else if (operations.containsKey(widened)) {
        same(wide(widened), extend(widened, false), file.placeOf(line));
      }
    }
  }

  /** In place of a call that runs when a sanitizer's test has failed. */
  private void replace(MatchResult handler, Place place) {
    List<String> types =
        TYPE.matcher(file.definitionOf(handler.group(2)))
            .results()
            .map(MatchResult::group)
            .toList();
    String name = handler.group(1).replaceFirst("_.*", "");
    String left = handler.group(3);
    Kind kind = kindOf(name.equals("shift") ? types.getFirst() : types.getLast());
    boolean isLong = kind == Kind.LONG || kind == Kind.UNSIGNED_LONG;
    if (name.equals("implicit")) {
      Kind from = kindOf(types.getFirst());
      if (kind != Kind.OTHER && file.definitionOf(types.getFirst()).matches(SIGNED_TYPE)) {
        signed.add(handler.group(4));
      }
      Operation result = operations.get(left);
      if (kind == Kind.LONG && result != null) {
        // In x += y both have one place, and x is the long.
        if (result.place.equals(place)) {
          signed.add(result.left);
        }
        afterTest = _ -> same(wide(left), extend(left, true), place);
      }
      isLong &= result == null && from != Kind.SIZE;
    } else if (name.matches("add|sub|mul") && (kind == Kind.SIZE || kind == Kind.UNSIGNED_LONG)) {
      operations.put(lastResult, new Operation(name, left, handler.group(4), place));
      // The last round of while (n--) wraps on every machine.
      isLong &= !(name.equals("sub") && handler.group(4).equals("1"));
    } else if (name.equals("shift") && isLong) {
      afterTest = next -> checkShift(SHIFT.matcher(next), handler, kind == Kind.LONG, place);
    }
    if (isLong) {
      out.append("call void @quarry_overflows_(i32 " + places.numberOf(place) + ")\n");
    }
  }

  private Kind kindOf(String type) {
    String name = file.textOf(type);
    if (name.matches(".*'(const |volatile )*unsigned long'\\)?")) {
      boolean isSize = !hasUnsignedLongs || name.matches(".*(size_t|uintptr_t).*");
      return isSize ? Kind.SIZE : Kind.UNSIGNED_LONG;
    }
    return name.matches(".*'(const |volatile )*long'\\)?") ? Kind.LONG : Kind.OTHER;
  }

  /** The sanitizer tests only the distance. A shift of constants leaves no instruction. */
  private void checkShift(Matcher shift, MatchResult handler, boolean isSigned, Place place) {
    boolean isLeft = shift.matches();
    if (isLeft || places.lineAt(place).startsWith("<<", place.column() - 1)) {
      String value = handler.group(3);
      String distance = isLeft ? shift.group(3) : handler.group(4);
      String exact = add("shl i64 " + extend(value, isSigned) + ", " + extend(distance, false));
      same(exact, extend(add("shl i32 " + value + ", " + distance), isSigned), place);
    }
  }

  /** No sanitizer tests a cast, so its type is read from the source. */
  private void checkCast(String before, String after, Place place) {
    String line = place.isInLibrary() ? "" : places.lineAt(place);
    int start = Math.clamp(place.column() - 1, 0, line.length());
    // In C the place is that of the cast, and in C++ that of its operand.
    int end = isC && line.startsWith("(", start) ? line.indexOf(')', start) + 1 : isC ? 0 : start;
    Matcher cast = CAST.matcher(line).region(0, end);
    // All that comes from a macro has the place of its name, so any cast there counts.
    String macro = macros.get(line.substring(start).split("\\W", 2)[0]);
    String expanded = macro == null ? "" : macro + line.substring(start);
    Stream.concat(
            cast.results().limit(1).map(MatchResult::group),
            ANY_CAST.matcher(expanded).results().map(it -> it.group(1)))
        .map(it -> aliases.getOrDefault(it, it))
        .filter(it -> it.matches(LONG))
        .findFirst()
        .ifPresent(it -> same(before, extend(after, !it.contains("unsigned")), place));
  }

  /** The value as a 64-bit machine computes it. */
  private String wide(String value) {
    Operation it = operations.get(value);
    return it == null
        ? extend(value, signed.contains(value))
        : add(it.name + " i64 " + wide(it.left) + ", " + wide(it.right));
  }

  private String extend(String value, boolean isSigned) {
    return add((isSigned ? "sext" : "zext") + " i32 " + value + " to i64");
  }

  private String add(String instruction) {
    String result = "%quarry." + temporaries++;
    out.append(result + " = " + instruction + "\n");
    return result;
  }

  private void same(String one, String other, Place place) {
    out.append(
        "call void @quarry_same_(i64 %s, i64 %s, i32 %d)\n"
            .formatted(one, other, places.numberOf(place)));
  }
}
