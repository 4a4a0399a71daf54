package quarry.wasm.job;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quarry.wasm.job.LlvmProgram.Instruction;

/**
 * Finds a global that one task writes and another only reads. The second would see what the
 * constructors left. A task that also writes it is taken to use it as scratch, or as a cache,
 * unless it begins by reading what the root has set with code of its own.
 */
final class LostGlobals {
  private static final String MAIN = "@quarry_main";
  private static final Pattern SPAWN = Pattern.compile("@quarry_(spawn|forward|then)_");

  /** The C library's generators, by the functions that seed them. */
  private static final Map<String, String> GENERATORS =
      new TreeMap<>(Map.of("@srand", "@rand", "@srandom", "@random", "@srand48", "@[dlm]rand48"));

  /**
   * It is one only if its test holds when a task ends. That is in C, made from the linker's map.
   */
  record Fault(UnaryOperator<String> test, String message) {}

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
    Stream<Stream<Fault>> ofGlobals =
        program.variables.keySet().stream()
            .flatMap(it ->
                Stream.of(
                    search.faults(it, false), search.faults(it, true), search.rootsFaults(it)));
    return Stream.concat(
            ofGlobals,
            GENERATORS.entrySet().stream().map(it -> search.lostSeeds(it.getKey(), it.getValue())))
        .flatMap(it -> it)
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
                .map(task -> lost(name, global, task.getKey())))
        .limit(1)
        .map(message ->
            new Fault(map -> isBehind ? "has_heap_changed()" : hasChanged(global, map), message));
  }

  /** A table that each task fills on first use is none, since they all have that code. */
  private Stream<Fault> rootsFaults(String global) {
    AddressFlow root = tasks.get(MAIN);
    if (root == null) {
      return Stream.empty();
    }
    // A tally that the root only adds to is each task's own.
    boolean isTally = readsFirst(MAIN, root, global);
    Set<String> setters =
        functionsOf(
            root.usersOf(global)
                .filter(it -> writes(root, it, global))
                .filter(it ->
                    !(isTally
                        && it.kind().equals("store")
                        && program.originOf(it).calls().isEmpty())));
    return tasks.entrySet().stream()
        .filter(task -> !functionsOf(task.getValue().usersOf(global)).containsAll(setters))
        .filter(task -> !isFlag(global, root, task.getValue()))
        .filter(task -> readsFirst(task.getKey(), task.getValue(), global))
        .limit(1)
        .map(task ->
            new Fault(
                map -> "quarry_own_.is_root && (%s)".formatted(hasChanged(global, map)),
                lost("quarry_main", global, task.getKey())
                    + ". If it is scratch data, set it before reading it"));
  }

  /** Whether both give it one and the same constant, and nothing else. */
  private static boolean isFlag(String global, AddressFlow root, AddressFlow task) {
    List<String> stored = storedIn(global, root);
    return stored.size() == 1
        && !stored.getFirst().contains("%")
        && stored.equals(storedIn(global, task));
  }

  private static List<String> storedIn(String global, AddressFlow flow) {
    return flow.usersOf(global)
        .filter(it -> it.kind().equals("store"))
        .map(Instruction::firstOperandText)
        .distinct()
        .toList();
  }

  private boolean readsFirst(String task, AddressFlow flow, String global) {
    return new FirstUse(program, flow.madeFrom(List.of(global)), use(callbacks, global, false))
        .isRead(task);
  }

  /** As the source has them, whatever was inlined. */
  private Set<String> functionsOf(Stream<Instruction> instructions) {
    return instructions
        .map(it -> program.originOf(it).function())
        .filter(it -> !it.isEmpty())
        .collect(Collectors.toSet());
  }

  /** Whether this mention of the global leads to a write. */
  private boolean writes(AddressFlow flow, Instruction it, String global) {
    List<String> parameters = program.parameters.getOrDefault(it.callee(), List.of());
    List<String> next =
        it.kind().equals("getelementptr")
            ? List.of(it.result())
            : IntStream.range(0, parameters.size())
                .filter(i -> it.operand(i + 1).contains(global))
                .mapToObj(parameters::get)
                .toList();
    return Use.of(program, it, Set.of(global)) == Use.WRITE
        || Use.of(program, flow, flow.madeFrom(next)) == Use.WRITE;
  }

  private Stream<Fault> lostSeeds(String seeder, String generator) {
    return tasks.keySet().stream()
        .filter(task -> calls(MAIN, seeder) && calls(task, generator) && !calls(task, seeder))
        .limit(1)
        .map(task ->
            new Fault(
                _ -> "quarry_own_.is_root",
                "quarry_main calls %s, but no task sees another's seed, so each %s would draw the same numbers. Seed in each task, from its state"
                    .formatted(seeder.substring(1), program.functionNames.get(task))));
  }

  private boolean calls(String task, String callees) {
    return Stream.ofNullable(tasks.get(task))
        .flatMap(it -> it.instructions.stream())
        .anyMatch(it -> it.callee().matches(callees));
  }

  private String lost(String writer, String global, String reader) {
    return "%s sets the global %s and %s reads it, but no task sees another's changes. Pass it in a state or a value"
        .formatted(writer, program.variables.get(global), program.functionNames.get(reader));
  }

  private static String hasChanged(String global, String map) {
    String symbol = global.replaceAll("^@|(\\.\\d+)*(/\\d+)?$", "");
    return Pattern.compile(
            "(?m)^ *(\\p{XDigit}+) +\\S+ +(\\p{XDigit}+) .*:\\(\\.t?(?:data|bss)\\.%s(?:\\.\\d+)*\\)$"
                .formatted(Pattern.quote(symbol)))
        .matcher(map)
        .results()
        .map(it ->
            "quarry_has_changed_((char *)0x%1$s, (char *)0x%1$s + 0x%2$s)"
                .formatted(it.group(1), it.group(2)))
        .reduce((one, other) -> one + " || " + other)
        .orElse("has_any_changed()");
  }

  private static boolean isDirect(AddressFlow task) {
    return task.instructions.stream().noneMatch(it -> it.callee().startsWith("%"));
  }

  /** Of the global itself, or of what lies behind its pointers. */
  private Use use(AddressFlow flow, String global, boolean isBehind) {
    Set<String> own = flow.madeFrom(List.of(global));
    own.addAll(flow.behind(flow.madeFrom(pointingAt.getOrDefault(global, List.of()))));
    Use ofOwn = Use.of(program, flow, own);
    if (!isBehind) {
      return ofOwn;
    }
    Use behind = Use.of(program, flow, flow.behind(own));
    return behind == Use.READ && ofOwn != Use.READ ? Use.UNKNOWN : behind;
  }
}
