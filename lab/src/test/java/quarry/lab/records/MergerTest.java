package quarry.lab.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.lab.records.ShareRecord.Second;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Recipe;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.sim.history.History;
import quarry.sim.history.History.State;
import quarry.sim.history.Report;
import quarry.sim.scenarios.fleet.FleetOptions;

/** Two machines with a peer each, and figures that can be worked out by hand. */
class MergerTest {
  private static final Hash JOB = new Hash(1, 2, 3, 4);
  private Setup setup =
      new Setup("burst", 2, 1, 1, 1, 2000, false, Recipe.tree("wide", 2, 1), null, false, null);

  @TempDir Path dir;

  @Test
  void protocolWorkBeyondTheSlotsCountsAsOffered() throws IOException {
    writeShare(0, history("42"), 1000, List.of(run(1, true), run(2, false)));
    writeShare(1, History.empty(), 1500, List.of(run(2, true), run(1, false)));
    Report report = Merger.merge(List.of(dir));
    assertThat(report.ok()).isTrue();
    assertThat(report.number("goodput")).isEqualTo(1000.0 / (2000 + 3000));
    // The steps end half a second into the job's two.
    assertThat(report.number("goodput_before_tail")).isEqualTo(950.0 / (500 + 750));
    assertThat(report.number("check_cost")).isEqualTo(1);
    assertThat(report.number("runs_per_step")).isEqualTo(2);
    assertThat(report.number("rework")).isZero();
  }

  @Test
  void aSecondHostingAndItsCheckAreRework() throws IOException {
    writeShare(0, history("42"), 1000, List.of(run(1, true), run(1, true)));
    writeShare(1, History.empty(), 1000, List.of(run(1, false), run(1, false)));
    assertThat(Merger.merge(List.of(dir)).number("rework")).isEqualTo(1);
  }

  @Test
  void aPositionThatIsReachedTwiceIsNoRework() throws IOException {
    writeShare(0, history("ConnectFour #0", "42"), 1000, List.of(run(1, true), run(1, true)));
    writeShare(1, History.empty(), 1000, List.of(run(1, false), run(1, false)));
    Report report = Merger.merge(List.of(dir));
    assertThat(report.number("runs_per_step")).isEqualTo(4);
    assertThat(report.number("rework")).isZero();
  }

  @Test
  void aWrongAnswerBreaksTheRunAndEarnsNoGoodput() throws IOException {
    writeShare(0, history("41"), 1000, List.of(run(1, true)));
    writeShare(1, History.empty(), 1000, List.of());
    Report report = Merger.merge(List.of(dir));
    assertThat(report.number("wrong")).isEqualTo(1);
    assertThat(report.toMap()).doesNotContainKey("goodput");
  }

  @Test
  void aStallLastsFromTheLastStepToTheResult() throws IOException {
    writeShare(0, history("42"), 1000, List.of(run(1, true)));
    writeShare(1, History.empty(), 1000, List.of());
    assertThat(Merger.merge(List.of(dir)).number("longest_stall_s")).isEqualTo(1.5);
  }

  @Test
  void shunningAnHonestPeerBreaksTheRun() throws IOException {
    writeShare(0, history("42"), 1000, List.of(new Entry.Shun(1, 1)));
    writeShare(1, History.empty(), 1000, List.of(new Entry.Shun(250_001, 1)));
    Report report = Merger.merge(List.of(dir));
    assertThat(report.number("honest_peers_shunned")).isEqualTo(1);
    assertThat(report.number("shunned_everywhere_s")).isEqualTo(0.25);
    assertThat(report.ok()).isFalse();
  }

  @Test
  void aSwallowedExceptionBreaksTheRun() throws IOException {
    writeShare(0, history("42"), 1000, List.of(run(1, true)));
    writeShare(1, History.empty(), 1000, List.of(new Entry.Bug(1, "Overflow at Peer.receive")));
    Report report = Merger.merge(List.of(dir));
    assertThat(report.number("peer_bugs")).isEqualTo(1);
    assertThat(report.violations().toString()).contains("peer 1: Overflow at Peer.receive");
  }

  @Test
  void recordsFromBeforeDrillsStillOpen() throws IOException {
    writeShare(0, history("42"), 1000, List.of(run(1, true)));
    writeShare(1, History.empty(), 1000, List.of());
    double goodput = Merger.merge(List.of(dir)).number("goodput");
    Path file = dir.resolve("machine-0").resolve(ShareRecord.FILE_NAME);
    String now = Files.readString(file);
    String before =
        now.replaceAll(",\"(lie|oneOwner|longestTaskMs)\":\\w+|,\"findings\":.*(?=}$)", "")
            .replace("\"collusion\":1,\"cpuMs", "\"cpuMs")
            .replace("\"version\":" + ShareRecord.VERSION, "\"version\":1");
    assertThat(now).contains("oneOwner", "findings", "longestTaskMs", "\"collusion\":1,\"cpuMs");
    assertThat(before)
        .contains("\"version\":1")
        .doesNotContain("oneOwner", "findings", "longestTask");
    Files.writeString(file, before);
    assertThat(Merger.merge(List.of(dir)).ok()).isTrue();
    assertThat(Merger.merge(List.of(dir)).number("goodput")).isEqualTo(goodput);
  }

  @Test
  void aFleetOfVersionTwoIsTheHeavyOne() throws IOException {
    FleetOptions options = FleetOptions.lasting(60_000);
    setup = new Setup("fleet", 2, 1, 1, 1, 60_000, true, setup.tree(), null, false, options);
    writeShare(0, history("42"), 1000, List.of());
    Path file = dir.resolve("machine-0").resolve(ShareRecord.FILE_NAME);
    assertThat(ShareRecord.read(file).setup()).isEqualTo(setup);
    Files.writeString(
        file,
        Files.readString(file).replace("\"version\":" + ShareRecord.VERSION, "\"version\":2"));
    assertThat(ShareRecord.read(file).setup().scenario()).isEqualTo("fleet-heavy");
  }

  @Test
  void aLiarsStepsCountAsOffered() throws IOException {
    setup = new Setup("bloc", 2, 1, 1, 1, 2000, false, setup.tree(), null, false, null);
    int liar = RealScenario.BLOC.write(setup).conducts().firstKey();
    Entry second = new Entry.Run(1, new Entry.Step(JOB.a(), 1, 1, true), 1_000_000, 1, true);
    writeShare(liar, history("42"), 1000, List.of(second));
    writeShare(1 - liar, History.empty(), 1000, List.of(second));
    assertThat(Merger.merge(List.of(dir)).number("goodput")).isEqualTo(1000.0 / (4000 + 1000));
  }

  @Test
  void aJobAloneIsSetAgainstItsTarget() throws IOException {
    setup = new Setup("alone", 2, 1, 1, 1, 2000, false, setup.tree(), null, false, null);
    writeShare(0, history("42"), 1000, List.of(run(1, true)));
    writeShare(1, History.empty(), 1000, List.of());
    double targetMs = 1.25 * (2 * 1000 / 2.0 + 150 + 50) + 1000;
    assertThat(Merger.merge(List.of(dir)).number("worst_over_target"))
        .isCloseTo(2000 / targetMs, within(1e-4));
  }

  @Test
  void aMissingShareIsRefused() throws IOException {
    writeShare(1, History.empty(), 1000, List.of());
    assertThatThrownBy(() -> Merger.merge(List.of(dir))).hasMessageContaining("2 shares");
  }

  private static Entry run(long task, boolean hosted) {
    return new Entry.Run(500_000, new Entry.Step(JOB.a(), task, 1, hosted), 500, 500, true);
  }

  private static History history(String result) {
    return history("Tree #0", result);
  }

  private static History history(String plan, String result) {
    History history = History.empty();
    history.plans().add(new History.Plan(plan, "researcher", State.DONE, "42", 1, 1000, 150, 50));
    history.attempts().add(new History.Attempt(plan, 0, 10, History.Reply.SAVED, JOB.hex()));
    history.sightings().add(new History.Sighting(JOB.hex(), 10, 2000, State.DONE, result));
    return history;
  }

  private void writeShare(int share, History history, double usedMs, List<Entry> entries)
      throws IOException {
    Path folder = Files.createDirectory(dir.resolve("machine-" + share));
    List<Second> seconds = List.of(new Second(1000, usedMs), new Second(1000, usedMs));
    new ShareRecord(
            ShareRecord.VERSION,
            setup,
            share,
            2,
            0,
            history,
            0,
            seconds,
            List.of(),
            List.of(),
            Findings.none())
        .write(folder);
    Files.writeString(
        ShareRecord.peerFile(folder, share),
        entries.stream().map(Entry::toLine).collect(Collectors.joining()));
  }
}
