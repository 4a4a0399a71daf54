package quarry.lab.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Conviction;
import quarry.core.facts.LieProofs;
import quarry.core.job.Job;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Network;
import quarry.core.kernel.Workers;
import quarry.core.stealing.Workload;
import quarry.core.work.Work;
import quarry.lab.fleet.Roll;
import quarry.lab.records.Entry;
import quarry.peer.Metrics;
import quarry.sim.faults.Misconduct;
import quarry.sim.history.Waits;
import quarry.sim.jobs.SyntheticEngine;
import quarry.sim.liars.Liar;
import quarry.sim.world.Engine;
import quarry.wire.StepReport;

/** Writes down what a peer's cores and queues really do. All of it runs on the peer's thread. */
final class Recorder {
  private static final long TICK_MS = 1000;
  private static final String BUGS = "peer_bugs";

  private final OutputStream file;
  private final List<Timed> running = new ArrayList<>();
  private final Map<String, Long> counted = new HashMap<>();
  private final Set<Integer> shunned = new HashSet<>();
  private @Nullable Clock clock;
  private @Nullable Workload workload;
  private @Nullable ShapedNetwork line;
  private long startedSteps;
  private boolean lookIsDue;
  private Waits.View last = Waits.View.AWAY;

  Recorder(Path records) throws IOException {
    // Unbuffered, so that a kill loses nothing.
    file = new FileOutputStream(records.toFile(), true);
  }

  void noteLeaves(Job job, Engine.Step step) {
    for (SyntheticEngine.Leaf leaf : SyntheticEngine.leavesOf(step)) {
      write(new Entry.Leaf(Entry.nowUs(), job.id().a() ^ leaf.key(), leaf.costUs()));
    }
  }

  /** Traffic is recorded only on a line. */
  void watch(Work work, Metrics metrics, @Nullable ShapedNetwork line) {
    this.line = line;
    workload = work.workload();
    tick(metrics, work.lies(), Entry.nowUs());
  }

  Workers wrap(Workers workers, Clock clock) {
    this.clock = clock;
    return Misconduct.workers(
        workers,
        (job, order, done) -> {
          startedSteps++;
          lookSoon();
          Entry.Step name =
              new Entry.Step(
                  job.id().a(),
                  job.taskId(order.getTask()).a(),
                  order.getTask().getDepth(),
                  !order.hasMaxFuel());
          return new Timed(name, report -> workers.run(job, order, report), done);
        });
  }

  Network wrap(Network network) {
    return (to, message) -> {
      network.send(to, message);
      lookSoon();
    };
  }

  /** Tasks and idle cores come and go only in events that start or end a step, or send. */
  private void lookSoon() {
    if (!lookIsDue && clock != null) {
      lookIsDue = true;
      clock.after(0, () -> look(false));
    }
  }

  private void look(boolean always) {
    lookIsDue = false;
    if (workload == null) {
      return;
    }
    Waits.View view = Waits.View.of(workload, startedSteps);
    if (always || !view.equals(last)) {
      last = view;
      write(new Entry.Load(Entry.nowUs(), view));
    }
  }

  private void noteShuns(LieProofs lies) {
    for (Conviction conviction : lies.convictions()) {
      int peer = Roll.peerOf(conviction.liar());
      if (shunned.add(peer)) {
        write(new Entry.Shun(Entry.nowUs(), peer));
      }
    }
  }

  private void noteBugs(Metrics metrics) {
    if (since(metrics, BUGS) > 0) {
      String trace =
          metrics.events().reversed().stream()
              .filter(event -> event.name().equals(BUGS))
              .map(Metrics.Event::detail)
              .findFirst()
              .orElse("see its log");
      write(new Entry.Bug(Entry.nowUs(), trace));
    }
  }

  private void tick(Metrics metrics, LieProofs lies, long lastTickUs) {
    long nowUs = Entry.nowUs();
    write(
        new Entry.Tick(
            nowUs,
            nowUs - lastTickUs,
            since(metrics, "net_messages_sent") + since(metrics, "net_messages_received"),
            since(metrics, "stealing_requests_received"),
            since(metrics, Liar.LIES),
            running.stream().mapToLong(Timed::ranUs).sum()));
    if (line != null) {
      write(
          new Entry.Traffic(
              nowUs,
              line.takeCarriedBytes(),
              since(metrics, Engine.INPUT_BYTES_READ),
              metrics.gauges().getOrDefault("net_links", 0L)));
    }
    noteShuns(lies);
    noteBugs(metrics);
    look(true);
    requireNonNull(clock).after(TICK_MS, () -> tick(metrics, lies, nowUs));
  }

  private long since(Metrics metrics, String counter) {
    long before = counted.getOrDefault(counter, 0L);
    long now = metrics.counter(counter);
    counted.put(counter, now);
    return now - before;
  }

  void write(Entry entry) {
    try {
      file.write(entry.toLine().getBytes(US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A step, and how long it has had a core. */
  private final class Timed implements Workers.Step {
    private final Entry.Step name;
    private final Workers.Step step;
    private long resumedUs = Entry.nowUs();
    private long ranBeforeUs;
    private boolean paused;

    Timed(
        Entry.Step name,
        Function<Consumer<StepReport>, Workers.Step> start,
        Consumer<StepReport> done) {
      this.name = name;
      running.add(this);
      step =
          start.apply(report -> {
            end(report.getCpuMicros(), report.hasOutcome() || report.hasGraph());
            done.accept(report);
          });
    }

    long ranUs() {
      return ranBeforeUs + (paused ? 0 : Entry.nowUs() - resumedUs);
    }

    @Override
    public void setPaused(boolean pause) {
      ranBeforeUs = ranUs();
      resumedUs = Entry.nowUs();
      paused = pause;
      step.setPaused(pause);
    }

    @Override
    public void supplyFrom(Workers.InputSupply supply) {
      step.supplyFrom(supply);
    }

    @Override
    public void hurry() {
      step.hurry();
    }

    @Override
    public void cancel() {
      step.cancel();
      end(ranUs(), false);
    }

    private void end(long cpuUs, boolean finished) {
      if (running.remove(this)) {
        write(new Entry.Run(Entry.nowUs(), name, cpuUs, ranUs(), finished));
        lookSoon();
      }
    }
  }
}
