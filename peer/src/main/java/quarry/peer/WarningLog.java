package quarry.peer;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.core.cache.Lru;

/** Logs each warning once, until there are none. Those about several contacts take turns. */
final class WarningLog {
  private final Map<String, Boolean> logged = new Lru<>(64);

  void note(List<String> warnings, Consumer<String> log) {
    warnings.stream().filter(warning -> logged.put(warning, true) == null).forEach(log);
    if (warnings.isEmpty()) {
      logged.clear();
    }
  }
}
