package quarry.wasm.toolchain;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The functions and globals of a job's files, from LLVM text. Names are unique in the program. */
final class LlvmProgram {
  private static final String NAME = "(?:\"[^\"]*\"|[-\\w.$]+)";
  private static final Pattern VALUE =
      Pattern.compile("@" + NAME + "|%(?!\"?(?:struct|class|union)\\.)" + NAME);
  private static final Pattern DEFINITION =
      Pattern.compile("(?m)^(?:define [^@]*)?(@" + NAME + ").*");
  private static final Pattern INSTRUCTION =
      Pattern.compile("  (?:(%" + NAME + ") = )?(?:\\w*tail )?(store ptr\\b|\\w+)(.*)");
  private static final Pattern CALLEE = Pattern.compile("([@%]" + NAME + ")\\((.*)");

  /**
   * Each operand has the values that it names. A call's first operand is its callee. A store of a
   * pointer is of a kind of its own.
   */
  record Instruction(String function, String result, String kind, List<List<String>> operands) {
    List<String> operand(int index) {
      return index < operands.size() ? operands.get(index) : List.of();
    }

    String callee() {
      return kind.equals("call") ? operand(0).stream().findFirst().orElse("") : "";
    }
  }

  final List<Instruction> instructions = new ArrayList<>();
  final Map<String, List<String>> parameters = new HashMap<>();
  final Map<String, String> texts = new HashMap<>();

  LlvmProgram(String llvm) {
    LlvmFile.split(llvm).forEach(this::read);
  }

  private void read(LlvmFile file) {
    Set<String> internal =
        DEFINITION
            .matcher(file.text)
            .results()
            .filter(it -> it.group().matches("(define|\\S+ =) (internal|private) .*"))
            .map(it -> it.group(1))
            .collect(Collectors.toSet());
    UnaryOperator<String> global = name -> internal.contains(name) ? name + "/" + file.name : name;
    String function = "";
    for (String line : file.text.lines().toList()) {
      Matcher definition = DEFINITION.matcher(line);
      Matcher instruction = INSTRUCTION.matcher(line.replace(" volatile ", " "));
      if (instruction.matches()) {
        instructions.add(instruction(instruction, function, global));
      } else if (line.startsWith("define") && definition.matches()) {
        function = global.apply(definition.group(1));
        parameters.put(function, values(line.substring(definition.end(1)), function, global));
      } else if (definition.matches()) {
        texts.put(global.apply(definition.group(1)), file.textOf(definition.group(1)));
      }
    }
  }

  private static Instruction instruction(
      MatchResult line, String function, UnaryOperator<String> global) {
    Matcher call = CALLEE.matcher(line.group(3));
    String operands =
        line.group(2).equals("call") && call.find()
            ? call.group(1) + "," + call.group(2)
            : line.group(3);
    return new Instruction(
        function,
        line.group(1) == null ? "" : line.group(1) + function,
        line.group(2),
        split(operands).stream().map(it -> values(it, function, global)).toList());
  }

  /** At the commas that no bracket encloses. */
  private static List<String> split(String operands) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int i = 0, depth = 0; i < operands.length(); i++) {
      char c = operands.charAt(i);
      depth += "([{<".indexOf(c) >= 0 ? 1 : ")]}>".indexOf(c) >= 0 ? -1 : 0;
      if (c == ',' && depth == 0) {
        parts.add(operands.substring(start, i));
        start = i + 1;
      }
    }
    parts.add(operands.substring(start));
    return parts;
  }

  private static List<String> values(String text, String function, UnaryOperator<String> global) {
    return VALUE
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(name -> name.startsWith("%") ? name + function : global.apply(name))
        .toList();
  }
}
