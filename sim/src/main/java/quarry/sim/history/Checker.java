package quarry.sim.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import quarry.sim.history.History.Attempt;
import quarry.sim.history.History.Plan;
import quarry.sim.history.History.Reply;
import quarry.sim.history.History.Sighting;
import quarry.sim.history.History.State;
import quarry.sim.history.Violation.Kind;

/**
 * Judges a finished history against the promises. It knows only what clients know, and shares no
 * code with the protocols. The history must end after the faults do, with time for jobs to finish.
 */
public final class Checker {
  private static final long ANSWER_LIMIT_MS = 10_000;

  /** The promise adds the time to carry what a job has beyond a megabyte: here, at 2 Mbit/s. */
  private static final long FREE_BYTES = 1 << 20;

  private static final long CARRIED_BYTES_PER_MS = 250;

  /** A plan that came to its right result, from its first attempt to the first sight of that. */
  public record Finished(Plan plan, long startMs, long endMs) {}

  private final Map<String, Plan> plans = new HashMap<>();
  private final Map<String, Long> firstSentMs = new HashMap<>();
  private final Map<String, Long> cancelledMs = new HashMap<>();
  private final Set<String> ran;
  private final List<Violation> violations = new ArrayList<>();
  private final Map<String, Finished> finished = new LinkedHashMap<>();

  public Checker(History history) {
    ran = new HashSet<>(history.ran());
    history.plans().forEach(plan -> plans.put(plan.name(), plan));
    history.cancels().forEach(cancel -> cancelledMs.merge(cancel.id(), cancel.sentMs(), Math::min));
    Map<String, List<Attempt>> attempts = new LinkedHashMap<>();
    for (Attempt attempt : sorted(history.attempts(), Comparator.comparingLong(Attempt::sentMs))) {
      firstSentMs.putIfAbsent(attempt.plan(), attempt.sentMs());
      checkAnswered(attempt);
      if (attempt.id() != null) {
        attempts.computeIfAbsent(attempt.id(), _ -> new ArrayList<>()).add(attempt);
      }
    }
    Map<String, List<Sighting>> sightings =
        sorted(history.sightings(), Comparator.comparingLong(Sighting::answeredMs)).stream()
            .collect(Collectors.groupingBy(Sighting::id));
    attempts.forEach((id, tries) -> checkJob(id, tries, sightings.getOrDefault(id, List.of())));
  }

  /** At most one of each kind for each job, but one for each late answer. */
  public List<Violation> violations() {
    return List.copyOf(violations);
  }

  public List<Finished> finished() {
    return List.copyOf(finished.values());
  }

  private void checkAnswered(Attempt attempt) {
    long tookMs = attempt.answeredMs() - attempt.sentMs();
    long carryingMs = Math.max(0, attempt.fileBytes() - FREE_BYTES) / CARRIED_BYTES_PER_MS;
    if (tookMs > ANSWER_LIMIT_MS + carryingMs) {
      report(Kind.LATE, attempt.plan(), attempt.reply() + " after " + tookMs + " ms");
    }
  }

  private void checkJob(String id, List<Attempt> tries, List<Sighting> seen) {
    Plan plan = Objects.requireNonNull(plans.get(tries.getFirst().plan()), "an attempt's plan");
    List<Sighting> ends = seen.stream().filter(sighting -> sighting.state().isFinal()).toList();
    Optional<Sighting> wrong = seen.stream().filter(it -> !isRight(plan, it)).findFirst();
    wrong.ifPresent(
        end -> report(Kind.WRONG, id, text(end) + ", not " + plan.state() + " " + plan.result()));
    List<String> results = ends.stream().map(Checker::text).distinct().toList();
    if (results.size() > 1) {
      report(Kind.CHANGED, id, String.join(", then ", results));
    }
    Reply last = tries.getLast().reply();
    boolean existed = seen.stream().anyMatch(sighting -> sighting.state() != State.NO_SUCH_JOB);
    Optional<Attempt> saved = tries.stream().filter(t -> t.reply() == Reply.SAVED).findFirst();
    if (last == Reply.BUSY || last == Reply.REFUSED) {
      if (existed || saved.isPresent() || ran.contains(id)) {
        report(Kind.BUSY_BUT_RAN, id, "the last reply was " + last);
      }
    } else if (ends.isEmpty() && (saved.isPresent() || existed)) {
      report(Kind.LOST, id, plan.name() + " never reached a result");
    } else if (saved.isPresent()) {
      seen.stream()
          .filter(s -> s.state() == State.NO_SUCH_JOB && s.askedMs() > saved.get().answeredMs())
          .findFirst()
          .ifPresent(s -> report(Kind.LOST, id, "said not to exist at " + s.answeredMs() + " ms"));
    }
    if (wrong.isEmpty() && results.size() == 1 && ends.getFirst().state() != State.CANCELLED) {
      long startMs = firstSentMs.getOrDefault(plan.name(), 0L);
      finished.putIfAbsent(plan.name(), new Finished(plan, startMs, ends.getFirst().answeredMs()));
    }
  }

  private boolean isRight(Plan plan, Sighting seen) {
    return switch (seen.state()) {
      case RUNNING, NO_SUCH_JOB -> true;
      case CANCELLED -> cancelledMs.getOrDefault(seen.id(), Long.MAX_VALUE) <= seen.answeredMs();
      case NOT_FINAL -> seen.result().equals(plan.result());
      case DONE, FAILED -> seen.state() == plan.state() && seen.result().equals(plan.result());
    };
  }

  private void report(Kind kind, String id, String detail) {
    violations.add(new Violation(kind, id, detail));
  }

  private static String text(Sighting end) {
    return (end.state() + " " + end.result()).strip();
  }

  private static <T> List<T> sorted(List<T> list, Comparator<T> order) {
    return list.stream().sorted(order).toList();
  }
}
