package quarry.lab.records;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;

/** What a drill has found that the clients' history does not show. */
public record Findings(Map<String, Number> figures, List<Violation> violations) {
  public static Findings none() {
    return new Findings(new LinkedHashMap<>(), new ArrayList<>());
  }

  public void add(String key, long amount) {
    figures.put(key, figures.getOrDefault(key, 0).longValue() + amount);
  }

  /** Keeps the longest of the times under this key, in seconds. */
  public void worst(String key, long ms) {
    atLeast(key, ms / 1000.0);
  }

  public void atLeast(String key, double value) {
    figures.merge(key, value, (a, b) -> Math.max(a.doubleValue(), b.doubleValue()));
  }

  public void broken(Violation.Kind kind, String id, String detail) {
    violations.add(new Violation(kind, id, detail));
  }

  void addTo(Report report) {
    figures.forEach(report::put);
    violations.forEach(report::broken);
  }
}
