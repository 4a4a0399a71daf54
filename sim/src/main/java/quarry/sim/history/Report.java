package quarry.sim.history;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import quarry.sim.history.Checker.Finished;

/**
 * The verdict and the figures of one lab run, simulated or real, under the names that scripts use.
 */
public final class Report {
  /** The core time that honest, awake peers offered between two times, and that liars worked. */
  public interface Capacity {
    double coreMs(long fromMs, long toMs);
  }

  /** The keys that every report has, and that add up over runs. */
  public static final List<String> COUNTS =
      List.of(
          "jobs",
          "wrong",
          "lost",
          "changed",
          "busy_but_ran",
          "late",
          "honest_peers_shunned",
          "peer_bugs",
          "never_saved",
          "refused",
          "withheld",
          "lies_told",
          "faults_injected");

  private final Map<String, Object> figures = new LinkedHashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  public Report(String scenario, int peers, long seed) {
    put("scenario", scenario).put("peers", peers).put("seed", seed);
    COUNTS.forEach(key -> put(key, 0));
  }

  /** Checks a history, and adds its jobs, refusals and violations to the counts. */
  public Report check(History history) {
    new Checker(history).violations().forEach(this::broken);
    long refused =
        history.attempts().stream()
            .filter(a -> a.reply() == History.Reply.BUSY || a.reply() == History.Reply.REFUSED)
            .count();
    long saved =
        history.attempts().stream()
            .filter(a -> a.reply() == History.Reply.SAVED)
            .map(History.Attempt::plan)
            .distinct()
            .count();
    return add("jobs", history.plans().size())
        .add("never_saved", history.plans().size() - saved)
        .add("refused", refused);
  }

  /** For figures from the middle of a run, whose counts would be 0 whatever has happened. */
  public Report unchecked() {
    COUNTS.forEach(figures::remove);
    return note("NOT CHECKED YET: whether any job is wrong, lost, changed or late.");
  }

  public Report broken(Violation violation) {
    violations.add(violation);
    return add(key(violation.kind()), 1);
  }

  /** Adds another run's counts and violations to this one's. */
  public Report include(Report other) {
    violations.addAll(other.violations);
    COUNTS.forEach(key -> add(key, (long) other.number(key)));
    return this;
  }

  /** Sets goodput and slowdown, if any job came to its right result. */
  public Report measure(History history, Capacity capacity) {
    List<Finished> jobs = new Checker(history).finished();
    if (jobs.isEmpty()) {
      return this;
    }
    long fromMs = history.attempts().stream().mapToLong(History.Attempt::sentMs).min().orElse(0);
    long toMs = jobs.stream().mapToLong(Finished::endMs).max().orElse(0);
    double offeredMs = capacity.coreMs(fromMs, toMs);
    Map<Finished, Double> slowdowns = Slowdowns.of(jobs, offeredMs / (toMs - fromMs));
    Map<String, List<Double>> classes = new TreeMap<>();
    slowdowns.forEach((job, x) ->
        classes.computeIfAbsent(Slowdowns.sizeClass(job), _ -> new ArrayList<>()).add(x));
    Map<String, Spread> bySize = new TreeMap<>();
    classes.forEach((name, samples) -> bySize.put(name, Spread.of(samples)));
    return put("seconds", (toMs - fromMs) / 1000.0)
        .put("goodput", jobs.stream().mapToLong(job -> job.plan().cpuMs()).sum() / offeredMs)
        .put("slowdown", Spread.of(slowdowns.values()))
        .put("slowdown_by_size", bySize);
  }

  /** The value is a number, a string, a {@link Spread}, or a list or map of those. */
  public Report put(String key, Object value) {
    figures.put(key, value instanceof Double x ? (Object) round(x) : value);
    return this;
  }

  public Report add(String key, long amount) {
    return put(key, ((Number) figures.getOrDefault(key, 0)).longValue() + amount);
  }

  /** Keeps the larger of the figure and the value. */
  public Report atLeast(String key, double value) {
    return put(key, Math.max(value, ((Number) figures.getOrDefault(key, value)).doubleValue()));
  }

  /** Something that a reader of the figures has to know, such as a raised fault rate. */
  public Report note(String note) {
    notes.add(note);
    return this;
  }

  public double number(String key) {
    return ((Number) Objects.requireNonNull(figures.get(key), key)).doubleValue();
  }

  public Spread spread(String key) {
    return (Spread) Objects.requireNonNull(figures.get(key), key);
  }

  public List<Violation> violations() {
    return List.copyOf(violations);
  }

  /** Whether every promise was kept. */
  public boolean ok() {
    return violations.isEmpty();
  }

  /** The whole report, to be written as one JSON object. */
  public Map<String, Object> toMap() {
    Map<String, Object> all = new LinkedHashMap<>(figures);
    all.put("violations", violations());
    all.put("notes", List.copyOf(notes));
    return all;
  }

  /** One figure a line, then the violations and notes. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    figures.forEach((key, value) -> text.append("%-32s %s%n".formatted(key, value)));
    violations.forEach(violation -> text.append("BROKEN: %s%n".formatted(violation)));
    notes.forEach(note -> text.append("%s%n".formatted(note)));
    return text.toString();
  }

  /** To the precision of a report's figures. */
  public static double round(double x) {
    return Math.round(x * 10_000) / 10_000.0;
  }

  private static String key(Violation.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
