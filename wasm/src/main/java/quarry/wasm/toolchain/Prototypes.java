package quarry.wasm.toolchain;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Fits calls in LLVM text to the definitions of their functions. Older C often declares one with no
 * parameters, or with an {@code int} for a {@code long} or for nothing. That works on Linux, and
 * WebAssembly would trap.
 */
final class Prototypes {
  private static final String TYPE = "(void|i\\d+|ptr|float|double)";
  private static final String NAME = " (@[\\w.$]+)\\(";
  private static final Pattern HEAD =
      Pattern.compile("(?:define|declare)[^@]*? (signext |zeroext |)" + TYPE + NAME + "(.*)");
  private static final Pattern CALL =
      Pattern.compile("  (?:(%[\\w.]+) = )?call (?:[^@]*? )?" + TYPE + NAME + "(.*)");
  private static final Pattern EXTENSION = Pattern.compile(" (signext|zeroext)\\b");

  /** Each part is a type, and perhaps how it is extended. */
  private record Prototype(String extension, String result, List<String> parameters) {
    static Prototype of(Matcher head) {
      List<String> parameters = new ArrayList<>();
      for (String it : listIn(head.group(4))) {
        Matcher extension = EXTENSION.matcher(it);
        parameters.add(typeOf(it) + (extension.find() ? extension.group() : ""));
      }
      return new Prototype(head.group(1), head.group(2), parameters);
    }

    boolean isPlain() {
      return parameters.stream().allMatch(it -> typeOf(it).matches(TYPE));
    }
  }

  private final Map<String, Prototype> shared = new HashMap<>();
  private final List<String> lines = new ArrayList<>();

  /** {@code library} has the first lines of the C library's functions, which a job may replace. */
  Prototypes(List<String> library, List<LlvmFile> files) {
    Stream<String> own = files.stream().flatMap(it -> it.text.lines());
    Stream.concat(library.stream(), own)
        .filter(it -> !it.startsWith("define internal"))
        .forEach(it -> note(it, shared));
  }

  private static void note(String line, Map<String, Prototype> defined) {
    Matcher head = HEAD.matcher(line);
    if (line.startsWith("define") && head.matches()) {
      defined.put(head.group(3), Prototype.of(head));
    }
  }

  /** Gives the file's lines. */
  List<String> fit(LlvmFile file) {
    Map<String, Prototype> own = new HashMap<>();
    file.text.lines().forEach(it -> note(it, own));
    lines.clear();
    for (String line : file.text.lines().toList()) {
      boolean declares = line.startsWith("declare");
      Matcher use = (declares ? HEAD : CALL).matcher(line);
      Prototype real =
          use.matches() ? own.getOrDefault(use.group(3), shared.get(use.group(3))) : null;
      if (real == null || !real.isPlain()) {
        lines.add(line);
      } else if (declares) {
        String parameters = String.join(", ", real.parameters);
        lines.add(
            real.equals(Prototype.of(use))
                ? line
                : "declare %s%s %s(%s)"
                    .formatted(real.extension, real.result, use.group(3), parameters));
      } else {
        addCall(use, real);
      }
    }
    return List.copyOf(lines);
  }

  /** LLVM itself drops or adds arguments and results, but converts none. */
  private void addCall(Matcher call, Prototype real) {
    List<String> args = new ArrayList<>(listIn(call.group(4)));
    String rest = call.group(4).substring(String.join(",", args).length());
    boolean isChanged = false;
    for (int i = 0; i < Math.min(args.size(), real.parameters.size()); i++) {
      String from = typeOf(args.get(i));
      String to = real.parameters.get(i);
      if (converts(from, typeOf(to))) {
        String value = args.get(i).replaceFirst("^ ?\\w+( noundef| signext| zeroext)* ", "");
        String name = "%quarry.argument." + lines.size();
        addConversion(name, from, value, typeOf(to));
        args.set(i, to + " " + name);
        isChanged = true;
      }
    }
    String result = call.group(1);
    boolean convertsResult = converts(real.result, call.group(2));
    String given = convertsResult ? "%quarry.result." + lines.size() : result;
    lines.add(
        !isChanged && !convertsResult
            ? call.group()
            : "  %scall %s %s(%s%s"
                .formatted(
                    given == null ? "" : given + " = ",
                    convertsResult ? real.result : call.group(2),
                    call.group(3),
                    args.stream().map(String::strip).collect(joining(", ")),
                    rest));
    if (convertsResult) {
      addConversion(result, real.result, given, call.group(2));
    }
  }

  private static boolean converts(String from, String to) {
    return !from.equals(to) && (from + " " + to).matches("(i\\d+|ptr) (i\\d+|ptr)");
  }

  /** The upper half of a wider number is zero, as it is in a register of x86-64. */
  private void addConversion(String name, String from, String value, String to) {
    String operation;
    if (from.equals("ptr") || to.equals("ptr")) {
      operation = from.equals("ptr") ? "ptrtoint" : "inttoptr";
    } else {
      boolean narrows = Integer.parseInt(to.substring(1)) < Integer.parseInt(from.substring(1));
      operation = narrows ? "trunc" : "zext";
    }
    lines.add("  %s = %s %s %s to %s".formatted(name, operation, from, value, to));
  }

  private static List<String> listIn(String text) {
    return text.startsWith(")") ? List.of() : VariadicCalls.argumentsIn(text);
  }

  private static String typeOf(String argument) {
    return argument.strip().split(" ", 2)[0];
  }
}
