package quarry.wasm;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import quarry.runtime.sandbox.support.StepThread;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Trap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the specification's tests, as {@code wast2json} writes them. See scripts/test-wasm-spec. */
final class Specification {
  private static final String PASSED = "passed";
  private static final String FAILED = "FAILED";
  private static final String SKIPPED = "skipped: its module is refused, or linked to another";

  private final Map<String, BareInstance> instances = new HashMap<>();
  private final Path script;
  private final boolean splits;

  private Specification(Path script, boolean splits) {
    this.script = script;
    this.splits = splits;
  }

  public static void main(String[] scripts) throws Exception {
    FutureTask<Boolean> passes =
        new FutureTask<>(() -> passes(scripts, false) && passes(scripts, true));
    new StepThread(passes, "specification").start();
    System.exit(passes.get() ? 0 : 1);
  }

  private static boolean passes(String[] scripts, boolean splits) {
    Map<String, Integer> counts = new TreeMap<>();
    for (String script : scripts) {
      Specification run = new Specification(Path.of(script), splits);
      for (JsonNode command : JsonMapper.shared().readTree(run.script).get("commands")) {
        String verdict = run.judge(command);
        counts.merge(verdict, 1, Integer::sum);
        if (verdict.startsWith(FAILED)) {
          System.out.println(run.script.getFileName() + " " + verdict + " " + command);
        }
      }
    }
    System.out.println(splits ? "With every function split:" : "With whole functions:");
    counts.forEach((verdict, count) -> System.out.printf("%7d %s%n", count, verdict));
    return counts.containsKey(PASSED)
        && counts.keySet().stream().noneMatch(it -> it.startsWith(FAILED));
  }

  private String judge(JsonNode command) {
    String type = command.get("type").asString();
    try {
      if (command.has("action")) {
        return act(type, command);
      } else if (type.equals("register")) {
        // What other modules would do to it through their imports is not done.
        BareInstance exporter = instances.get(command.path("name").asString(""));
        instances.values().removeIf(it -> it == exporter);
        return SKIPPED;
      } else if (type.equals("assert_unlinkable")) {
        return SKIPPED;
      } else if (command.get("filename").asString().endsWith(".wat")) {
        return "skipped: the text format";
      }
      if (type.equals("module")) {
        instances.remove("");
      }
      BareInstance instance = instantiate(command);
      instances.put("", instance);
      instances.put(command.path("name").asString(""), instance);
      return type.equals("module") ? PASSED : FAILED;
    } catch (BadModule e) {
      if (!type.equals("module")) {
        return PASSED;
      }
      String reason = e.getMessage().replaceFirst("(, such as| \\(in ).*", "");
      return (reason.startsWith("jobs cannot use") ? "refused: " : FAILED + ": ") + reason;
    } catch (Trap e) {
      return type.matches("assert_(trap|exhaustion|uninstantiable)") ? PASSED : FAILED;
    }
  }

  private BareInstance instantiate(JsonNode command) {
    try {
      byte[] code = Files.readAllBytes(script.resolveSibling(command.get("filename").asString()));
      BareInstance instance = new BareInstance(WasmModule.read(code), splits);
      instance.module.start.ifPresent(function -> instance.call(function));
      return instance;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String act(String type, JsonNode command) {
    JsonNode action = command.get("action");
    BareInstance instance = instances.get(action.path("module").asString(""));
    if (instance == null
        || instance.module.imports.stream().anyMatch(it -> !it.module().equals("spectest"))) {
      return SKIPPED;
    } else if (!action.has("args")) {
      return "skipped: the host reads a global";
    }
    long[] args = action.get("args").valueStream().mapToLong(Specification::bits).toArray();
    long[] results = instance.call(action.get("field").asString(), args);
    boolean isRight = type.matches("action|assert_return");
    for (int i = 0; type.equals("assert_return") && i < command.get("expected").size(); i++) {
      isRight &= matches(results[i], command.get("expected").get(i));
    }
    return isRight ? PASSED : FAILED;
  }

  /** Where the specification allows any NaN of a kind, a job must get the canonical one. */
  private static boolean matches(long found, JsonNode expected) {
    if (!expected.get("value").asString().startsWith("nan")) {
      return found == bits(expected);
    }
    return isNarrow(expected) ? ((int) found << 1) == 0xFF800000 : (found << 1) == (0xFFF0L << 48);
  }

  private static long bits(JsonNode value) {
    long bits = Long.parseUnsignedLong(value.get("value").asString());
    return isNarrow(value) ? (int) bits : bits;
  }

  private static boolean isNarrow(JsonNode value) {
    return value.get("type").asString().endsWith("32");
  }
}
