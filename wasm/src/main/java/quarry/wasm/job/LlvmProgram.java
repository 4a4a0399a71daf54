package quarry.wasm.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.wasm.job.DebugTypes.Origin;

/** The functions and globals of a job's files, from LLVM text. Names are unique in the program. */
final class LlvmProgram {
  private static final String NAME = "(?:\"[^\"]*\"|[-\\w.$]+)";
  private static final Pattern VALUE =
      Pattern.compile("@" + NAME + "|%(?!\"?(?:struct|class|union)\\.)" + NAME);
  private static final Pattern DEFINITION =
      Pattern.compile("(?m)^(?:define [^@]*)?(@" + NAME + ").*");
  private static final Pattern INSTRUCTION =
      Pattern.compile("  (?:(%" + NAME + ") = )?(?:\\w*tail )?((?:load|store) ptr\\b|\\w+)(.*)");
  private static final Pattern CALLEE = Pattern.compile("([@%]" + NAME + ")\\((.*)");
  private static final Pattern VARIABLE = Pattern.compile("[^\"]* global .* !dbg (!\\d+).*");
  private static final Pattern LABEL = Pattern.compile("(" + NAME + "):.*");
  private static final Pattern LOCATION = Pattern.compile(" !dbg (!\\d+)");
  private static final Pattern TEXT = Pattern.compile(".* c\"([^\"]*)\\\\00\".*");

  /**
   * Each operand has the values that it names. A call's first operand is its callee. A load or a
   * store of a pointer is of a kind of its own. A function's first block has no name.
   */
  record Instruction(
      String function,
      String block,
      String result,
      String kind,
      List<List<String>> operands,
      String firstOperandText,
      Supplier<Origin> origin) {
    Stream<String> values() {
      return operands.stream().flatMap(List::stream);
    }

    List<String> operand(int index) {
      return index < operands.size() ? operands.get(index) : List.of();
    }

    String callee() {
      return kind.equals("call") ? operand(0).stream().findFirst().orElse("") : "";
    }
  }

  final Map<String, List<Instruction>> functions = new LinkedHashMap<>();
  final Map<String, List<String>> parameters = new HashMap<>();

  /** The values that each global starts with. */
  final Map<String, List<String>> initialisers = new HashMap<>();

  /** The globals that can change, with their names in the source. */
  final Map<String, String> variables = new LinkedHashMap<>();

  final Map<String, String> functionNames = new HashMap<>();
  final Map<String, String> texts = new HashMap<>();

  LlvmProgram(String llvm) {
    String[] files = llvm.split("(?m)^; ModuleID", -1);
    for (int i = 0; i < files.length; i++) {
      read(files[i], "/" + i);
    }
  }

  private void read(String file, String suffix) {
    Set<String> internal =
        DEFINITION
            .matcher(file)
            .results()
            .filter(it -> it.group().matches("(define|\\S+ =) (internal|private) .*"))
            .map(it -> it.group(1))
            .collect(Collectors.toSet());
    UnaryOperator<String> global = name -> internal.contains(name) ? name + suffix : name;
    DebugTypes types = new DebugTypes(file);
    String function = "";
    String block = "";
    // Each case of a switch has a line.
    for (String line : file.replaceAll("\n    (?=i\\d)", " ").lines().toList()) {
      Matcher label = LABEL.matcher(line);
      Matcher definition = DEFINITION.matcher(line);
      Matcher instruction = INSTRUCTION.matcher(line.replace(" volatile ", " "));
      if (instruction.matches()) {
        functions
            .computeIfAbsent(function, _ -> new ArrayList<>())
            .add(instruction(instruction, function, block, global, types));
      } else if (label.matches() && functions.containsKey(function)) {
        block = "%" + label.group(1) + function;
      } else if (line.startsWith("define") && definition.matches()) {
        block = "";
        function = global.apply(definition.group(1));
        parameters.put(function, values(line.substring(definition.end(1)), function, global));
        functionNames.put(function, types.nameOf(line.replaceFirst(".* !dbg (!\\d+).*", "$1")));
      } else if (definition.matches()) {
        String name = global.apply(definition.group(1));
        Matcher variable = VARIABLE.matcher(line);
        Matcher text = TEXT.matcher(line);
        initialisers.put(name, values(line.substring(definition.end(1)), "", global));
        if (variable.matches()) {
          variables.put(name, types.nameOf(variable.group(1)));
        } else if (text.matches()) {
          texts.put(name, text.group(1));
        }
      }
    }
  }

  Origin originOf(Instruction it) {
    Origin inlined = it.origin.get();
    return inlined.calls().isEmpty()
        ? new Origin(inlined.function(), functionNames.getOrDefault(it.callee(), ""))
        : inlined;
  }

  private static Instruction instruction(
      MatchResult line,
      String function,
      String block,
      UnaryOperator<String> global,
      DebugTypes types) {
    Matcher located = LOCATION.matcher(line.group(3));
    String location = located.find() ? located.group(1) : "";
    Matcher call = CALLEE.matcher(line.group(3));
    String operands =
        line.group(2).equals("call") && call.find()
            ? call.group(1) + "," + call.group(2)
            : line.group(3);
    return new Instruction(
        function,
        block,
        line.group(1) == null ? "" : line.group(1) + function,
        line.group(2),
        split(operands).stream().map(it -> values(it, function, global)).toList(),
        split(operands).getFirst(),
        () -> types.originOf(location));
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
