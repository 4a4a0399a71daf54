package quarry.wasm.toolchain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import quarry.wasm.toolchain.LlvmProgram.Instruction;

/** Where addresses go within a program, short of being stored in memory. */
final class AddressFlow {
  private static final Set<String> PASSING =
      Set.of("phi", "freeze", "bitcast", "zext", "sext", "trunc");

  final List<Instruction> instructions;

  private final Map<String, List<String>> later = new HashMap<>();
  private final Map<String, List<String>> earlier = new HashMap<>();
  private final Map<String, List<Instruction>> users = new HashMap<>();

  AddressFlow(LlvmProgram program) {
    instructions = program.instructions;
    Map<String, List<String>> returned = new HashMap<>();
    for (Instruction it : instructions) {
      for (int i = 0; i < it.operands().size(); i++) {
        for (String value : it.operand(i)) {
          users.computeIfAbsent(value, _ -> new ArrayList<>()).add(it);
          if (it.kind().equals("ret")) {
            returned.computeIfAbsent(it.function(), _ -> new ArrayList<>()).add(value);
          } else if (passes(it, i)) {
            link(value, it.result());
          }
        }
      }
    }
    returned.replaceAll(
        (_, values) -> sourcesOf(values).stream().filter(it -> !earlier.containsKey(it)).toList());
    for (Instruction it : instructions) {
      List<String> parameters = program.parameters.getOrDefault(it.callee(), List.of());
      for (int i = 0; i < parameters.size(); i++) {
        for (String value : it.operand(i + 1)) {
          link(value, parameters.get(i));
        }
      }
      // One call's result has nothing to do with another's arguments, or with its result.
      for (String source : returned.getOrDefault(it.callee(), List.of())) {
        if (parameters.contains(source)) {
          it.operand(parameters.indexOf(source) + 1).forEach(value -> link(value, it.result()));
        } else {
          later.computeIfAbsent(source, _ -> new ArrayList<>()).add(it.result());
        }
      }
    }
  }

  private static boolean passes(Instruction it, int operand) {
    return switch (it.kind()) {
      case "getelementptr" -> operand == 1;
      case "select" -> operand > 0;
      case "call" -> operand == 1 && it.callee().startsWith("@llvm.threadlocal");
      default -> PASSING.contains(it.kind());
    };
  }

  private void link(String from, String to) {
    later.computeIfAbsent(from, _ -> new ArrayList<>()).add(to);
    earlier.computeIfAbsent(to, _ -> new ArrayList<>()).add(from);
  }

  /** These values, and those that are made from them. */
  Set<String> madeFrom(Collection<String> values) {
    return closure(values, it -> later.getOrDefault(it, List.of()).stream());
  }

  /** These values, and those that they are made from. */
  Set<String> sourcesOf(Collection<String> values) {
    return closure(values, it -> earlier.getOrDefault(it, List.of()).stream());
  }

  Stream<Instruction> usersOf(String value) {
    return users.getOrDefault(value, List.of()).stream();
  }

  static Set<String> closure(Collection<String> starts, Function<String, Stream<String>> next) {
    Set<String> found = new LinkedHashSet<>(starts);
    Deque<String> open = new ArrayDeque<>(found);
    while (!open.isEmpty()) {
      next.apply(open.remove()).filter(found::add).forEach(open::add);
    }
    return found;
  }
}
