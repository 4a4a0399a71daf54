package quarry.lab.records;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quarry.lab.script.Script;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;

/** Who lied, and whom the honest peers shunned. */
final class LiarTally {
  private final Script script;
  private final Map<Integer, Long> lies = new HashMap<>();

  /** For each shunned peer, when each honest peer first shunned it. */
  private final Map<Integer, Map<Integer, Long>> shunners = new TreeMap<>();

  LiarTally(Script script) {
    this.script = script;
  }

  void lied(int peer, long times) {
    lies.merge(peer, times, Long::sum);
  }

  void shunned(Entry.Shun shun, int by) {
    if (script.conductOf(by).isHonest()) {
      shunners.computeIfAbsent(shun.peer(), _ -> new TreeMap<>()).putIfAbsent(by, shun.atUs());
    }
  }

  void addTo(Report report) {
    report.add("lies_told", lies.values().stream().mapToLong(Long::longValue).sum());
    shunners.forEach((peer, by) -> {
      if (script.conductOf(peer).isHonest()) {
        report.broken(
            new Violation(
                Violation.Kind.HONEST_PEERS_SHUNNED, "peer " + peer, "by peers " + by.keySet()));
      }
      long spreadUs = Collections.max(by.values()) - Collections.min(by.values());
      report.atLeast("shunned_everywhere_s", spreadUs / 1e6);
    });
    List<Map<String, Object>> liars = new ArrayList<>();
    script
        .conducts()
        .forEach((peer, conduct) -> {
          if (conduct.lie() != null) {
            Map<String, Object> row = new TreeMap<>();
            row.put("kind", conduct.toString());
            row.put("lies", lies.getOrDefault(peer, 0L));
            row.put("shunned_by", shunners.getOrDefault(peer, Map.of()).size());
            liars.add(row);
          }
        });
    if (!liars.isEmpty()) {
      report.put("liars", liars);
    }
  }
}
