package quarry.peer.volunteer;

import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.VolunteerStatus;

/** The running totals of what this machine has given, and of how much it is awake. */
public final class Ledger {
  private static final int MAX_RESEARCHERS = 1000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** A longer gap between two ticks was a sleep or a shutdown. */
  private static final long LONGEST_TICK_MS = 10_000;

  private static final double NEW_MACHINE_SHARE = 0.5;
  private static final double BECOMES_STEADY_SHARE = 0.75;
  private static final double STAYS_STEADY_SHARE = 0.7;

  private final VolunteerStatus.Totals.Builder totals;
  private long lastMs;
  private long lastBytes;
  private boolean mostlyAwake;
  private final Set<Entry> running = new HashSet<>();
  private volatile String lackedRuntime = "";

  /** Carries on from the last saved status. */
  Ledger(VolunteerStatus saved, Instant now) {
    totals = saved.getTotals().toBuilder();
    lastMs = saved.hasTotals() ? saved.getUpdatedMs() : now.toEpochMilli();
    if (!saved.hasTotals()) {
      totals.setAwakeShare(NEW_MACHINE_SHARE);
    }
  }

  /** CPU time in seconds, the most served researcher first. */
  public static Map<String, Double> secondsByResearcher(VolunteerStatus.Totals totals, int most) {
    Map<String, Double> given = new LinkedHashMap<>();
    totals.getCpuMicrosByResearcherMap().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(most)
        .forEach(entry -> given.put(entry.getKey(), entry.getValue() / 1e6));
    return given;
  }

  /** The same workers, with every finished or cancelled step entered here. */
  public Workers metering(Workers workers) {
    return new ForwardingWorkers(workers) {
      @Override
      public boolean canRun(Job job) {
        if (!job.runtime().isEmpty() && !runtimes().contains(job.runtime())) {
          lackedRuntime = job.runtime();
        }
        return workers.canRun(job);
      }

      @Override
      public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
        Entry entry =
            new Entry(job.submission().getSignature().getSigner().getMember().getBody().getName());
        entry.setRunning(true);
        Step step =
            workers.run(
                job,
                order,
                report -> {
                  entry.end();
                  credit(entry.researcher, report);
                  done.accept(report);
                });
        return new Step() {
          @Override
          public void setPaused(boolean paused) {
            entry.setRunning(!paused);
            step.setPaused(paused);
          }

          @Override
          public void supplyFrom(InputSupply supply) {
            step.supplyFrom(supply);
          }

          @Override
          public void hurry() {
            step.hurry();
          }

          @Override
          public long cpuMicros() {
            return entry.cpuMicros();
          }

          @Override
          public void cancel() {
            credit(entry.researcher, StepReport.newBuilder().setCpuMicros(entry.end()).build());
            step.cancel();
          }
        };
      }
    };
  }

  synchronized void credit(String researcher, StepReport report) {
    if (report.hasTrouble()) {
      return;
    }
    boolean listed =
        totals.containsCpuMicrosByResearcher(researcher)
            || totals.getCpuMicrosByResearcherCount() < MAX_RESEARCHERS;
    String name = listed ? researcher : "others";
    totals
        .setCpuMicros(totals.getCpuMicros() + report.getCpuMicros())
        .setTasks(totals.getTasks() + report.getTasks())
        .putCpuMicrosByResearcher(
            name, totals.getCpuMicrosByResearcherOrDefault(name, 0) + report.getCpuMicros());
  }

  /**
   * Divides the workers' CPU time since the last tick among the running steps, which get a thread
   * each. A cancelled step sends no report, and this stands in for it.
   */
  synchronized void observe(Instant now, double workerCores) {
    long gapMs = now.toEpochMilli() - lastMs;
    if (gapMs > 0 && gapMs <= LONGEST_TICK_MS) {
      for (Entry entry : running) {
        entry.observedMicros +=
            Math.round(Math.min(1, workerCores / running.size()) * 1000 * (double) gapMs);
      }
    }
  }

  /** Brings the totals up to now. {@code bytes} is all traffic since the process started. */
  synchronized VolunteerStatus.Totals tick(Instant now, long bytes) {
    long gapMs = Math.max(0, now.toEpochMilli() - lastMs);
    lastMs = now.toEpochMilli();
    double kept = Math.exp(-(double) gapMs / DAY_MS);
    double share = totals.getAwakeShare() * kept + (gapMs > LONGEST_TICK_MS ? 0 : 1 - kept);
    mostlyAwake = share >= (mostlyAwake ? STAYS_STEADY_SHARE : BECOMES_STEADY_SHARE);
    long day = lastMs / DAY_MS;
    long earlierBytes = day == totals.getTrafficDay() ? totals.getTrafficBytes() : 0;
    totals
        .setAwakeShare(share)
        .setTrafficDay(day)
        .setTrafficBytes(earlierBytes + bytes - lastBytes);
    lastBytes = bytes;
    return totals.build();
  }

  /** What to tell the volunteer once the peer has had to turn down another release's job. */
  Optional<String> runtimeWarning() {
    return lackedRuntime.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Some jobs need the runtime %s, which this Quarry lacks. Install the latest release; your profile stays valid."
                .formatted(lackedRuntime));
  }

  synchronized boolean isMostlyAwake() {
    return mostlyAwake;
  }

  synchronized int runningSteps() {
    return running.size();
  }

  /** The researcher of each step that runs now. */
  public synchronized List<String> runningFor() {
    return running.stream().map(entry -> entry.researcher).toList();
  }

  /** One step, which may be cancelled after it has finished. */
  private final class Entry {
    private final String researcher;
    private final long startedNanos = System.nanoTime();
    private long observedMicros;
    private boolean ended;

    Entry(String researcher) {
      this.researcher = researcher;
    }

    /** A step that is seen at one tick is charged for all the time since the last. */
    long cpuMicros() {
      synchronized (Ledger.this) {
        return Math.min(observedMicros, (System.nanoTime() - startedNanos) / 1000);
      }
    }

    /** Returns the CPU time that was observed, the first time, and then none. */
    long end() {
      synchronized (Ledger.this) {
        long micros = ended ? 0 : observedMicros;
        ended = true;
        running.remove(this);
        return micros;
      }
    }

    void setRunning(boolean now) {
      synchronized (Ledger.this) {
        if (now && !ended) {
          running.add(this);
        } else {
          running.remove(this);
        }
      }
    }
  }
}
