package quarry.wasm.toolchain;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives each variadic argument in LLVM text 8 bytes, as Linux does. WebAssembly packs them, so
 * {@code printf("%d %d", v.size(), n)} would print the size's upper half for n. The libraries'
 * build compiles this class alone, and a change to it builds them again.
 */
final class VariadicCalls {
  /** Up to the first argument, with the types of the fixed parameters. */
  private static final Pattern CALL =
      Pattern.compile(
          "  [^@\"]*?\\b(?:call|invoke) [^@\"]*?\\(([^()]*)\\.\\.\\.\\) (?:[@%]\"[^\"]*\"|\\S+?)\\(");

  private static final Pattern NARROW =
      Pattern.compile(
          " ?(i1|i8|i16|i32|float)(?: noundef| signext| zeroext| nofpclass\\([^)]*\\))* (.*)");

  private final StringBuilder text = new StringBuilder();
  private int slots;

  private VariadicCalls() {}

  /** Rewrites that file. */
  public static void main(String[] args) throws IOException {
    Path file = Path.of(args[0]);
    Files.writeString(file, widen(Files.readAllLines(file, ISO_8859_1)), ISO_8859_1);
  }

  static String widen(List<String> lines) {
    VariadicCalls calls = new VariadicCalls();
    lines.forEach(calls::copy);
    return calls.text.toString();
  }

  private void copy(String line) {
    Matcher call = CALL.matcher(line);
    if (!line.contains("...) ") || !call.lookingAt() || call.group().contains("@llvm.")) {
      text.append(line).append('\n');
      return;
    }
    List<String> args = argumentsIn(line.substring(call.end()));
    String rest = line.substring(call.end() + String.join(",", args).length());
    int fixed = argumentsIn(call.group(1) + ")").size() - 1;
    args.subList(fixed, args.size()).replaceAll(this::widened);
    text.append(call.group()).append(String.join(",", args)).append(rest).append('\n');
  }

  /** The upper half is zero, as it is in a register of x86-64. */
  private String widened(String argument) {
    Matcher narrow = NARROW.matcher(argument);
    if (!narrow.matches()) {
      return argument;
    }
    String value = narrow.group(1) + " " + narrow.group(2);
    if (narrow.group(1).equals("float")) {
      value = "i32 " + add("bitcast " + value + " to i32");
    }
    return " i64 " + add("zext " + value + " to i64");
  }

  private String add(String instruction) {
    String name = "%quarry.slot." + slots++;
    text.append("  ").append(name).append(" = ").append(instruction).append('\n');
    return name;
  }

  /** Those before the bracket that closes the list. */
  static List<String> argumentsIn(String list) {
    List<String> args = new ArrayList<>();
    int start = 0;
    int depth = 0;
    for (int at = 0; depth >= 0; at++) {
      switch (list.charAt(at)) {
        case '"' -> at = list.indexOf('"', at + 1);
        case '(', '[', '{', '<' -> depth++;
        case ')', ']', '}', '>' -> depth--;
        default -> {}
      }
      if (depth < 0 || (depth == 0 && list.charAt(at) == ',')) {
        args.add(list.substring(start, at));
        start = at + 1;
      }
    }
    return args;
  }
}
