package quarry.wasm.job;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.wasm.job.LlvmProgram.Instruction;

/**
 * Finds a global that one task writes and another only reads. The second would see what the
 * constructors left. A task that also writes it is taken to use it as scratch, or as a cache.
 */
final class LostGlobals {
  private static final String MAIN = "@quarry_main";
  private static final Pattern SPAWN = Pattern.compile("@quarry_(spawn|forward|then)_");

  /** The libraries' functions that write through an argument, each with that argument's number. */
  private static final Pattern WRITTEN_ARGUMENT =
      Pattern.compile(
          "@((llvm\\.)?mem(cpy|move|set).*|st[rp]n?(cpy|cat)|strtok|fread|fgets|v?sn?i?printf|_ZN[^K].*):1"
              + "|@(quarry_copy|strto\\w+|_ZN.*basic_istream.*E(rs|4read|3get|7getline)E.*):2|@quarry_input_read_:3|@[sf]scanf:([3-9]|\\d\\d)");

  /** It is one only if a task leaves that global, or else what lies behind it, changed. */
  record Fault(String symbol, boolean isBehind, String message) {
    /** In C, from the linker's map. */
    String test(String map) {
      Pattern place =
          Pattern.compile(
              "(?m)^ *(\\p{XDigit}+) +\\S+ +(\\p{XDigit}+) .*:\\(\\.t?(?:data|bss)\\.%s(?:\\.\\d+)*\\)$"
                  .formatted(Pattern.quote(symbol)));
      return isBehind
          ? "has_heap_changed()"
          : place
              .matcher(map)
              .results()
              .map(it ->
                  "quarry_has_changed_((char *)0x%1$s, (char *)0x%1$s + 0x%2$s)"
                      .formatted(it.group(1), it.group(2)))
              .reduce((one, other) -> one + " || " + other)
              .orElse("has_any_changed()");
    }
  }

  private enum Use {
    NONE,
    READ,
    UNKNOWN,
    WRITE
  }

  private final LlvmProgram program;
  private final Map<String, AddressFlow> tasks = new LinkedHashMap<>();

  /** For a global, those that start with pointers to it alone. */
  private final Map<String, List<String>> pointingAt = new LinkedHashMap<>();

  /** What a call through a pointer may run. */
  private final AddressFlow callbacks;

  private LostGlobals(LlvmProgram program, AddressFlow all) {
    this.program = program;
    program
        .variables
        .keySet()
        .forEach(pointer -> {
          List<String> targets = program.initialisers.getOrDefault(pointer, List.of());
          if (Set.copyOf(targets).size() == 1) {
            pointingAt.computeIfAbsent(targets.getFirst(), _ -> new ArrayList<>()).add(pointer);
          }
        });
    Set<String> entries =
        all.sourcesOf(
            all.instructions.stream()
                .filter(it -> SPAWN.matcher(it.callee()).matches())
                .flatMap(it -> it.operand(it.callee().contains("then") ? 2 : 1).stream())
                .toList());
    entries.add(MAIN);
    entries.retainAll(program.functions.keySet());
    entries.forEach(it -> tasks.put(it, new AddressFlow(program, reached(List.of(it), entries))));
    Stream<List<String>> taken =
        all.instructions.stream()
            .filter(it -> !it.callee().endsWith("atexit"))
            .flatMap(it -> it.operands().stream().skip(it.kind().equals("call") ? 1 : 0));
    callbacks =
        new AddressFlow(
            program,
            reached(
                Stream.concat(taken, initialisers())
                    .flatMap(List::stream)
                    .filter(it -> program.functions.containsKey(it) && !entries.contains(it))
                    .toList(),
                entries));
  }

  static List<Fault> find(LlvmProgram program, AddressFlow all) {
    LostGlobals search = new LostGlobals(program, all);
    return program.variables.keySet().stream()
        .flatMap(it -> Stream.concat(search.faults(it, false), search.faults(it, true)))
        .toList();
  }

  private Stream<List<String>> initialisers() {
    return program.initialisers.entrySet().stream()
        .filter(it -> !it.getKey().startsWith("@llvm."))
        .map(Map.Entry::getValue);
  }

  /** A task's function is reached only by a call. Others are by any mention. */
  private Set<String> reached(Collection<String> starts, Set<String> entries) {
    return AddressFlow.closure(
        starts,
        from ->
            Stream.concat(
                program.initialisers.getOrDefault(from, List.of()).stream(),
                program.functions.getOrDefault(from, List.of()).stream()
                    .flatMap(it ->
                        it.operands().stream()
                            .flatMap(List::stream)
                            .filter(to -> !entries.contains(to) || to.equals(it.callee())))));
  }

  private Stream<Fault> faults(String global, boolean isBehind) {
    Use indirect = use(callbacks, global, isBehind);
    Optional<String> writer =
        tasks.entrySet().stream()
            .filter(task -> use(task.getValue(), global, isBehind) == Use.WRITE)
            .map(task -> program.functionNames.getOrDefault(task.getKey(), ""))
            .findFirst();
    return writer.stream()
        .flatMap(name ->
            tasks.entrySet().stream()
                .filter(task -> !task.getKey().equals(MAIN))
                .filter(task -> use(task.getValue(), global, isBehind) == Use.READ)
                .filter(task -> indirect.compareTo(Use.READ) <= 0 || isDirect(task.getValue()))
                .map(task ->
                    "%s sets the global %s and %s reads it, but no task sees another's changes. Pass it in a state or a value"
                        .formatted(
                            name,
                            program.variables.get(global),
                            program.functionNames.get(task.getKey()))))
        .limit(1)
        .map(message ->
            new Fault(global.replaceAll("^@|(\\.\\d+)*(/\\d+)?$", ""), isBehind, message));
  }

  private static boolean isDirect(AddressFlow task) {
    return task.instructions.stream().noneMatch(it -> it.callee().startsWith("%"));
  }

  /** Of the global itself, or of what lies behind its pointers. */
  private Use use(AddressFlow flow, String global, boolean isBehind) {
    Set<String> own = flow.madeFrom(List.of(global));
    own.addAll(flow.behind(flow.madeFrom(pointingAt.getOrDefault(global, List.of()))));
    Use ofOwn = use(flow, own);
    if (!isBehind) {
      return ofOwn;
    }
    Use behind = use(flow, flow.behind(own));
    return behind == Use.READ && ofOwn != Use.READ ? Use.UNKNOWN : behind;
  }

  private Use use(AddressFlow flow, Set<String> addresses) {
    return addresses.stream()
        .flatMap(address ->
            flow.usersOf(address)
                .flatMap(it ->
                    IntStream.range(0, it.operands().size())
                        .filter(i -> it.operand(i).contains(address))
                        .mapToObj(i -> use(it, i))))
        .max(Use::compareTo)
        .orElse(Use.NONE);
  }

  private Use use(Instruction it, int operand) {
    if (it.kind().matches("store.*|atomicrmw|cmpxchg")) {
      return operand == 0 && it.kind().startsWith("store") ? Use.UNKNOWN : Use.WRITE;
    }
    if (it.callee().isEmpty() || program.functions.containsKey(it.callee())) {
      return it.kind().startsWith("load") ? Use.READ : Use.NONE;
    }
    if (it.callee().startsWith("%") && operand > 0) {
      return Use.UNKNOWN;
    }
    return WRITTEN_ARGUMENT.matcher(it.callee() + ":" + operand).matches() ? Use.WRITE : Use.READ;
  }
}
