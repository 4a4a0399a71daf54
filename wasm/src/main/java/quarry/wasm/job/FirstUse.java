package quarry.wasm.job;

import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quarry.wasm.job.LlvmProgram.Instruction;

/** What a task does first with a global, on each path through its code. */
final class FirstUse {
  /** These read an object of the C++ library only to discard its contents. */
  private static final Pattern RESETS = Pattern.compile("clear|assign|operator=|swap|reset|str");

  private static final Pattern FREES = Pattern.compile("@(free|_Zd[al]Pv.*)");

  private final LlvmProgram program;
  private final Set<String> addresses;

  /** That of a call through a pointer. */
  private final Use indirect;

  private final Map<String, Set<Use>> known = new HashMap<>();

  FirstUse(LlvmProgram program, Set<String> addresses, Use indirect) {
    this.program = program;
    this.addresses = addresses;
    this.indirect = indirect;
  }

  /** Whether the function needs what was there: it reads it, and never writes it before that. */
  boolean isRead(String function) {
    return in(function).stream().max(Use::compareTo).orElse(Use.NONE) == Use.READ;
  }

  /** {@code NONE} stands for a path that returns without a use. */
  private Set<Use> in(String function) {
    Set<Use> earlier = known.putIfAbsent(function, Set.of(Use.NONE));
    if (earlier != null) {
      return earlier;
    }
    Map<String, List<Instruction>> blocks =
        program.functions.getOrDefault(function, List.of()).stream()
            .collect(Collectors.groupingBy(Instruction::block));
    Set<Use> found = EnumSet.noneOf(Use.class);
    AddressFlow.closure(List.of(""), block -> follow(blocks.getOrDefault(block, List.of()), found));
    known.put(function, found);
    return found;
  }

  /** Adds the block's first uses, and gives the blocks that can follow it without one. */
  private Stream<String> follow(List<Instruction> block, Set<Use> found) {
    for (Instruction it : block) {
      Set<Use> uses = of(it);
      uses.stream().filter(use -> use != Use.NONE || it.kind().equals("ret")).forEach(found::add);
      if (!uses.contains(Use.NONE)) {
        return Stream.empty();
      }
    }
    return block.reversed().stream().limit(1).flatMap(Instruction::values);
  }

  private boolean isOnlyFreed(Instruction load) {
    List<Instruction> users =
        program.functions.getOrDefault(load.function(), List.of()).stream()
            .filter(it -> !it.kind().equals("icmp") && it.values().anyMatch(load.result()::equals))
            .toList();
    return !users.isEmpty() && users.stream().allMatch(it -> FREES.matcher(it.callee()).matches());
  }

  private Set<Use> of(Instruction it) {
    boolean isNamed = it.values().anyMatch(addresses::contains);
    if (isNamed && (RESETS.matcher(program.originOf(it).calls()).matches() || isOnlyFreed(it))) {
      return Set.of(Use.WRITE);
    }
    Set<Use> uses = EnumSet.of(Use.of(program, it, addresses));
    if (it.callee().startsWith("%")) {
      uses.add(indirect == Use.READ ? Use.NONE : indirect);
    } else if (program.functions.containsKey(it.callee())) {
      // Other calls may give it the global, while this one gives it something else.
      List<String> parameters = program.parameters.getOrDefault(it.callee(), List.of());
      if (isNamed || Collections.disjoint(parameters, addresses)) {
        uses.clear();
      }
      uses.addAll(in(it.callee()));
    }
    return uses;
  }
}
