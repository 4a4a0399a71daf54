package quarry.lab.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import quarry.lab.records.ShareRecord.Resources;
import quarry.lab.records.ShareRecord.Second;
import quarry.lab.script.Fault;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Recipe;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.sim.history.Checker;
import quarry.sim.history.History;
import quarry.sim.history.Report;
import quarry.sim.history.Violation;
import quarry.sim.history.Waits;

/** Makes one report from the records of all the machines of a run. */
public final class Merger {
  private static final double TAIL_SHARE = 0.05;

  private record Line(int peer, Entry entry) {}

  private final List<ShareRecord> shares = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private final List<Entry.Run> liarsRuns = new ArrayList<>();
  private final History history = History.empty();

  private Merger() {}

  /** Searches the folders, at any depth. */
  public static Report merge(List<Path> folders) throws IOException {
    Merger merger = new Merger();
    for (Path folder : folders) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(path -> path.endsWith(ShareRecord.FILE_NAME)).toList()) {
          merger.read(file);
        }
      }
    }
    merger.requireOneWholeRun();
    return merger.report();
  }

  private void read(Path file) throws IOException {
    ShareRecord share = ShareRecord.read(file);
    shares.add(share);
    history.plans().addAll(share.history().plans());
    history.attempts().addAll(share.history().attempts());
    history.sightings().addAll(share.history().sightings());
    for (int peer = share.share(); peer < share.setup().peers(); peer += share.shares()) {
      for (Entry entry : Entry.read(ShareRecord.peerFile(file.resolveSibling(""), peer))) {
        lines.add(new Line(peer, entry));
      }
    }
  }

  private void requireOneWholeRun() throws IOException {
    if (shares.isEmpty()) {
      throw new IOException("found no " + ShareRecord.FILE_NAME + " there");
    }
    ShareRecord first = shares.getFirst();
    if (shares.stream()
        .anyMatch(it -> it.startMs() != first.startMs() || !it.setup().equals(first.setup()))) {
      throw new IOException("those records are of different runs");
    }
    List<Integer> found = shares.stream().map(ShareRecord::share).sorted().toList();
    if (found.size() != first.shares() || Set.copyOf(found).size() != first.shares()) {
      throw new IOException("the run had " + first.shares() + " shares, and these are " + found);
    }
  }

  private Report report() {
    Setup setup = shares.getFirst().setup();
    lines.sort(Comparator.comparingLong(line -> line.entry().atUs()));
    Script script = script();
    for (Line line : lines) {
      if (line.entry() instanceof Entry.Run run
          && run.finished()
          && !script.conductOf(line.peer()).isHonest()) {
        liarsRuns.add(run);
      }
    }
    Map<String, Double> runsPerStep = tallyByExample(setup.collusion());
    Report report =
        new Report(setup.scenario(), setup.peers(), setup.seed())
            .check(history)
            .put("collusion", setup.collusion())
            .put("tasks", setup.waiting() ? "wait" : "compute")
            .add("faults_injected", shares.stream().mapToLong(ShareRecord::faults).sum())
            .measure(history, this::offeredMs);
    List<Checker.Finished> finished = new Checker(history).finished();
    long endMs = finished.stream().mapToLong(Checker.Finished::endMs).max().orElse(0);
    double cpuMs = finished.stream().mapToLong(job -> job.plan().cpuMs()).sum();
    if (setup.scenario().equals(RealScenario.TREE.toString()) && !finished.isEmpty()) {
      addBenchmark(report, setup, cpuMs, endMs - finished.getFirst().startMs());
    }
    if (setup.scenario().equals(RealScenario.ALONE.toString())) {
      Alone.addTo(report, finished, setup.peers() * setup.slots());
    }
    report
        .put("finished", finished.size())
        .put("sequential_cpu_s", cpuMs / 1000)
        .put("offered_core_s", coreMs(0, endMs, Second::offeredMs) / 1000)
        .put("used_core_s", coreMs(0, endMs, Second::usedMs) / 1000);
    if (!finished.isEmpty()) {
      double offeredMs = offeredMs(0, tailStartMs());
      report.put("goodput_before_tail", (1 - TAIL_SHARE) * cpuMs / offeredMs);
    }
    addPeerFigures(report, setup, endMs);
    if (setup.fleet() != null) {
      FleetTally tally = new FleetTally(script, setup.fleet(), setup.collusion());
      long startMs = shares.getFirst().startMs();
      lines.forEach(it -> tally.add(it.peer(), it.entry().atUs() / 1000 - startMs, it.entry()));
      tally.addTo(report, history, this::offeredMs);
    }
    report.put("longest_stall_s", longestStallMs() / 1000.0);
    for (History.Attempt attempt : history.attempts()) {
      report.atLeast("slowest_answer_s", (attempt.answeredMs() - attempt.sentMs()) / 1000.0);
    }
    shares.stream().map(ShareRecord::findings).forEach(findings -> findings.addTo(report));
    report.put("runs_per_step_by_example", runsPerStep).put("resources", resources());
    shares.stream().flatMap(share -> share.notes().stream()).distinct().forEach(report::note);
    return report;
  }

  /** Protocol work on a spare core counts as offered too, and so do the steps that liars ran. */
  private double offeredMs(long fromMs, long toMs) {
    double liarsUs = 0;
    for (Entry.Run run : liarsRuns) {
      long atMs = run.atUs() / 1000 - shares.getFirst().startMs();
      liarsUs += fromMs <= atMs && atMs <= toMs ? run.cpuUs() : 0;
    }
    return liarsUs / 1000 + coreMs(fromMs, toMs, it -> Math.max(it.offeredMs(), it.usedMs()));
  }

  private Script script() {
    Setup setup = shares.getFirst().setup();
    return RealScenario.find(setup.scenario()).orElseThrow().write(setup);
  }

  /** When all but the tail's share of the steps' CPU time had been spent. */
  private long tailStartMs() {
    long startMs = shares.getFirst().startMs();
    List<Entry.Run> runs = new ArrayList<>();
    for (Line line : lines) {
      if (line.entry() instanceof Entry.Run run && run.finished() && run.atUs() >= 1000 * startMs) {
        runs.add(run);
      }
    }
    double tailUs = TAIL_SHARE * runs.stream().mapToLong(Entry.Run::cpuUs).sum();
    for (Entry.Run run : runs.reversed()) {
      tailUs -= run.cpuUs();
      if (tailUs <= 0) {
        return Math.max(1, run.atUs() / 1000 - startMs);
      }
    }
    return 1;
  }

  /** The longest time with a saved job unfinished, in which no step ended and no result came. */
  private long longestStallMs() {
    Map<String, Long> endsMs = new HashMap<>();
    history.sightings().stream()
        .filter(sighting -> sighting.state().isFinal())
        .forEach(end -> endsMs.merge(end.id(), end.answeredMs(), Math::min));
    NavigableSet<Long> progressMs = new TreeSet<>(endsMs.values());
    for (Line line : lines) {
      if (line.entry() instanceof Entry.Run run && run.finished()) {
        progressMs.add(run.atUs() / 1000 - shares.getFirst().startMs());
      }
    }
    long longestMs = 0;
    for (History.Attempt attempt : history.attempts()) {
      long lastMs = attempt.answeredMs();
      long endMs = endsMs.getOrDefault(attempt.id(), lastMs);
      if (attempt.reply() == History.Reply.SAVED && endMs > lastMs) {
        for (long atMs : progressMs.subSet(lastMs, false, endMs, true)) {
          longestMs = Math.max(longestMs, atMs - lastMs);
          lastMs = atMs;
        }
      }
    }
    return longestMs;
  }

  /** Tells the history which jobs ran, and gives each example's mean runs per step. */
  private Map<String, Double> tallyByExample(int collusion) {
    Map<Long, History.Attempt> attempts = new HashMap<>();
    for (History.Attempt attempt : history.attempts()) {
      if (attempt.id() != null) {
        attempts.put(Hash.fromHex(attempt.id()).a(), attempt);
      }
    }
    Set<String> ran = new HashSet<>();
    Map<String, StepTally> tallies = new HashMap<>();
    for (Line line : lines) {
      if (line.entry() instanceof Entry.Run run && attempts.containsKey(run.step().job())) {
        History.Attempt attempt = attempts.get(run.step().job());
        ran.add(attempt.id());
        // A plan's name begins with its example's.
        String example = attempt.plan().substring(0, attempt.plan().indexOf(' '));
        tallies.computeIfAbsent(example, _ -> new StepTally(collusion)).add(run);
      }
    }
    history.ran().addAll(ran);
    Map<String, Double> means = new TreeMap<>();
    tallies.forEach(
        (name, tally) -> means.put(name, Math.round(100 * tally.runsPerStep()) / 100.0));
    return means;
  }

  private static void addBenchmark(Report report, Setup setup, double cpuMs, long wallMs) {
    Recipe tree = setup.tree();
    long tasks = tree.shape().equals("wide") ? tree.leaves() + 1L : 2L * tree.leaves() - 1;
    report
        .put("job", tree.toString())
        .put("efficiency", cpuMs / ((double) setup.peers() * setup.slots() * wallMs))
        .put("tasks_per_s", Math.round(tasks * 1000.0 / wallMs));
  }

  private void addPeerFigures(Report report, Setup setup, long endMs) {
    long startUs = 1000 * shares.getFirst().startMs();
    Script script = script();
    List<Fault> cuts =
        script.faults().stream().filter(fault -> fault.kind() == Fault.Kind.CUT).toList();
    StepTally tally = new StepTally(setup.collusion());
    ReworkTally rework =
        new ReworkTally(setup.collusion(), peer -> script.conductOf(peer).isHonest());
    Set<Long> transposing = transposingJobs();
    LiarTally liars = new LiarTally(script);
    Waits waits = new Waits();
    Map<Integer, Long> sunkUs = new HashMap<>();
    double messages = 0;
    double requests = 0;
    for (Line line : lines) {
      long atUs = line.entry().atUs() - startUs;
      boolean measured = atUs >= 0 && atUs <= 1000 * (endMs + 1000);
      if (atUs < 0 || cuts.stream().anyMatch(cut -> cut.isUnderWayAt(atUs / 1000))) {
        waits.split(line.entry().atUs());
      }
      switch (line.entry()) {
        case Entry.Run run -> {
          if (atUs >= 0) {
            tally.add(run);
            if (!transposing.contains(run.step().job())) {
              rework.add(line.peer(), run);
            }
          }
        }
        case Entry.Load load -> {
          // Nobody owes a liar work, and the warm-up's tasks are no part of the run.
          boolean counts =
              script.conductOf(line.peer()).isHonest() && (atUs >= 0 || load.view().ready() == 0);
          waits.observe(line.peer(), load.atUs(), counts ? load.view() : Waits.View.AWAY);
        }
        case Entry.Tick tick -> {
          sunkUs.put(line.peer(), tick.sunkUs());
          liars.lied(line.peer(), tick.lies());
          double seconds = Math.max(1, tick.spanUs() / 1e6);
          messages = Math.max(messages, measured ? tick.messages() / seconds : 0);
          requests = Math.max(requests, measured ? tick.requests() / seconds : 0);
        }
        case Entry.Traffic _, Entry.Leaf _ -> {}
        case Entry.Shun shun -> liars.shunned(shun, line.peer());
        case Entry.Bug bug -> {
          if (script.conductOf(line.peer()).isHonest()) {
            report.broken(
                new Violation(Violation.Kind.PEER_BUGS, "peer " + line.peer(), bug.trace()));
          }
        }
        case Entry.Stop stop -> {
          waits.observe(line.peer(), stop.atUs(), Waits.View.AWAY);
          long lostUs = stop.killed() && measured ? sunkUs.getOrDefault(line.peer(), 0L) : 0;
          rework.stopped(line.peer(), stop.atUs(), lostUs);
        }
      }
    }
    tally.addTo(report);
    rework.addTo(report);
    liars.addTo(report);
    long proofLeaves = script.orders().stream().mapToLong(it -> it.recipe().proofLeaves()).sum();
    if (proofLeaves > 0) {
      report.put("checks_over_proof_tree", tally.checksInLeaves() / proofLeaves);
    }
    report
        .put("wait_for_work_s", waits.spread(lines.getLast().entry().atUs()))
        .put("busiest_victim_requests_per_s", Math.round(requests))
        .put("busiest_peer_messages_per_s", Math.round(messages));
  }

  /** These reach one position by several paths, and so repeat steps with no fault. */
  private Set<Long> transposingJobs() {
    Set<Long> jobs = new HashSet<>();
    for (History.Attempt attempt : history.attempts()) {
      if (attempt.id() != null && attempt.plan().startsWith("ConnectFour ")) {
        jobs.add(Hash.fromHex(attempt.id()).a());
      }
    }
    return jobs;
  }

  private double coreMs(long fromMs, long toMs, ToDoubleFunction<Second> measure) {
    double total = 0;
    for (ShareRecord share : shares) {
      for (int second = 0; second < share.seconds().size(); second++) {
        long overlapMs = Math.min(toMs, 1000L * second + 1000) - Math.max(fromMs, 1000L * second);
        total +=
            Math.max(0, overlapMs) / 1000.0 * measure.applyAsDouble(share.seconds().get(second));
      }
    }
    return total;
  }

  /** Each column over time, so that a leak shows as a rising row. */
  private Map<String, List<Long>> resources() {
    SortedMap<Long, Resources> worst = new TreeMap<>();
    shares.forEach(
        share -> share.resources().forEach(it -> worst.merge(it.atS(), it, Resources::max)));
    Map<String, List<Long>> rows = new LinkedHashMap<>();
    rows.put("at_s", List.copyOf(worst.keySet()));
    rows.put("memory_mb", worst.values().stream().map(Resources::memoryMb).toList());
    rows.put("disk_mb", worst.values().stream().map(Resources::diskMb).toList());
    rows.put("sockets", worst.values().stream().map(Resources::sockets).toList());
    return rows;
  }
}
