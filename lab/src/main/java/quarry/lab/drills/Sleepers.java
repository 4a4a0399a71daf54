package quarry.lab.drills;

import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import quarry.lab.records.Findings;
import quarry.lab.records.Stock;
import quarry.lab.script.Fault;
import quarry.model.Hash;

/** Sees what the script's sleepers say and hold once they wake. */
final class Sleepers {
  private Sleepers() {}

  static void play(Stage stage) throws IOException, InterruptedException {
    List<Hash> ended = askOnWaking(stage);
    Fault sleep = stage.script().faults().getFirst();
    stage.awaitFreed(sleepers(stage), "a job that ended while it slept", anyLive(ended));
    long sinceWakingMs = stage.time().nowMs() - sleep.atMs() - sleep.forMs();
    stage.findings().worst("freed_after_waking_s", sinceWakingMs);

    stage.scriptEnded().await();
    List<Hash> all = stage.endedJobs();
    stage.awaitFreed(stage.peers(), "an ended job", anyLive(all));
    stage.askEach(stage.peers(), all);
  }

  /** Returns the jobs that ended during the sleep. */
  static List<Hash> askOnWaking(Stage stage) throws IOException, InterruptedException {
    Findings findings = stage.findings();
    List<Integer> sleepers = sleepers(stage);
    Fault sleep = stage.script().faults().getFirst();
    stage.time().sleepUntil(sleep.atMs());
    List<Hash> endedBefore = stage.endedJobs();
    stage.time().sleepUntil(sleep.atMs() + sleep.forMs());
    List<Hash> ended = stage.endedJobs().stream().filter(id -> !endedBefore.contains(id)).toList();
    findings.add("jobs_ended_during_the_sleep", ended.size());
    findings.add("sleepers_that_woke_with_one", stage.holding(sleepers, anyLive(ended)).size());

    // Being asked may be how a peer learns of an end, so it is left to find out half of them.
    List<Hash> asked =
        IntStream.range(0, ended.size() / 2).mapToObj(i -> ended.get(2 * i)).toList();
    stage.askEach(sleepers, asked);
    return ended;
  }

  private static List<Integer> sleepers(Stage stage) {
    return stage.script().faults().stream().map(Fault::target).toList();
  }

  private static Predicate<Stock> anyLive(List<Hash> jobs) {
    return stock -> jobs.stream().anyMatch(stock::hasLiveState);
  }
}
