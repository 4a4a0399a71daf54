package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Parts;
import quarry.sim.grid.SetUp;
import quarry.sim.world.Machine;
import quarry.sim.world.SimDisk;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.JobListing;
import quarry.wire.Payload;
import quarry.wire.Submission;

/** Open bugs that cost a saved job its data or its one end. */
class KnownLossesTest {
  @Test
  @ExpectedToFail(
      value = "no peer remembers an end that came after every backup",
      withExceptions = AssertionError.class)
  void aWholeGridRestoredFromBeforeACancellationGivesNoSecondEnd() {
    Bench bench = new Bench(SetUp.SEED, 8).start();
    Chain job = save(bench, bench.draft());
    List<SimDisk.Snapshot> backups =
        bench.stations.stream().map(it -> it.machine.disk().snapshot()).toList();
    JobStatus first =
        SetUp.get(
            () -> Bench.got(bench.await(done -> bench.client().cancel(job.id(), done), 10_000)));
    SetUp.require(first.chain().state() == JobListing.State.CANCELLED, "the job is cancelled");

    bench.stations.forEach(it -> it.machine.powerOff());
    for (int i = 0; i < backups.size(); i++) {
      bench.stations.get(i).machine.disk().restoreFiles(backups.get(i));
    }
    bench.stations.forEach(it -> it.machine.restart());
    bench.finish(job.id());
    bench.world.runFor(120_000);

    assertThat(SetUp.get(() -> bench.status(job.id())).chain().state())
        .isNotEqualTo(JobListing.State.DONE);
  }

  @Test
  void threeKeepersStillHaveAllOfALargeInput() {
    Bench bench = new Bench(SetUp.SEED, 8).start();
    Chain job;
    Payload chunk;
    int tries = 0;
    // A gateway that is not among a chunk's five holders has a sixth copy, in its cache.
    do {
      ByteString input = largeInput(tries);
      job = save(bench, bench.draft().setInputTree(bench.inputs(input)));
      chunk = Bench.lastChunk(input);
    } while (copies(bench, chunk) > 5 && ++tries < 20);

    holdersFirst(bench, job, chunk).subList(0, 5).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);

    assertThat(read(bench, job, chunk)).isInstanceOf(Answer.Got.class);
  }

  @Test
  @ExpectedToFail(
      value = "keepers copy each other's segments only after 15 s in their seats",
      withExceptions = AssertionError.class)
  void alsoIfTheOthersGoJustAfterTheSave() {
    Bench bench = new Bench(SetUp.SEED, 8).start();
    Chain job;
    Payload chunk;
    int tries = 0;
    do {
      ByteString input = largeInput(tries);
      job = SetUp.get(() -> bench.save(bench.draft().setInputTree(bench.inputs(input))));
      chunk = Bench.lastChunk(input);
    } while (copies(bench, chunk) > 5 && ++tries < 20);
    SetUp.require(copies(bench, chunk) <= 5, "three keepers lack the chunk");
    for (Station keeper : bench.keepersOf(job)) {
      if (has(keeper, chunk)) {
        keeper.machine.powerOff();
      }
    }
    bench.world.runFor(60_000);
    assertThat(read(bench, job, chunk)).isInstanceOf(Answer.Got.class);
  }

  @Test
  void threeLiarsCannotEraseAJobThatHasRunForAWholeRetention() {
    Bench bench = new Bench(SetUp.SEED, 8);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(300_000));
    Set<Station> liars = new HashSet<>();
    bench.stations.forEach(it -> it.sayJobsAreOver(() -> liars.contains(it)));
    Chain job = save(bench.start(), bench.draft());
    bench.world.runFor(400_000);
    SetUp.require(bench.isRunning(job.id()), "the job outlasts the retention");

    Machine sleeper = bench.stations.getLast().machine;
    sleeper.powerOff();
    liars.addAll(bench.stations.subList(0, 3));
    bench.world.runFor(120_000);
    liars.clear();
    sleeper.restart();
    bench.finish(job.id());
    bench.world.runFor(60_000);

    bench.assertAnswer(job.id());
  }

  @Test
  @ExpectedToFail(
      value = "only eight peers have a result, however many are left",
      withExceptions = AssertionError.class)
  void aResultCanBeReadAfterItsEightHoldersStopAtOnce() {
    Bench bench = new Bench(SetUp.SEED, 24).start();
    Chain job = save(bench, bench.draft());
    end(bench, job);

    holders(bench, job).stream().limit(8).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);

    bench.assertAnswer(job.id());
  }

  @Test
  void anOutcomeThatIsNotFinalOutlivesTwoLaterLosses() {
    Bench bench = new Bench(SetUp.SEED, 24).start();
    Chain job = save(bench, bench.draft());
    List<Station> keepers = bench.keepersOf(job);
    keepers.subList(2, 8).forEach(it -> it.machine.powerOff());
    bench.finish(job.id());
    SetUp.get(() -> bench.notFinal(job.id()));
    bench.world.runFor(300_000);
    // An heir may have the code, and would run the whole job again.
    bench.outcomes.clear();

    keepers.subList(0, 2).forEach(it -> it.machine.powerOff());
    bench.world.runFor(60_000);

    assertThat(bench.notFinal(job.id()).outcome().getValue()).isEqualTo(Bench.ANSWER);
  }

  @Test
  void revocationsLeaveAResultEnoughCopiesForTwoLosses() {
    Bench bench = new Bench(SetUp.SEED, 12).start();
    Chain job = save(bench, bench.draft());
    bench.strangersTo(job).forEach(it -> it.machine.disk().setFull(true));
    end(bench, job);

    bench.keepersOf(job).forEach(it -> revokeUnlessItObjects(bench, it));

    SetUp.require(!holders(bench, job).isEmpty(), "the last holder objects");
    assertThat(holders(bench, job)).hasSizeGreaterThan(2);
  }

  @Test
  void revocationsLeaveAJobEnoughKeepersForTwoLosses() {
    Bench bench = new Bench(SetUp.SEED, 12).start();
    Chain job = save(bench, bench.draft());
    bench.strangersTo(job).forEach(it -> it.machine.disk().setFull(true));

    bench.keepersOf(job).forEach(it -> revokeUnlessItObjects(bench, it));
    holders(bench, job).subList(0, 2).forEach(it -> it.machine.powerOff());
    bench.finish(job.id());

    bench.assertAnswer(job.id());
  }

  @Test
  void aResultThatEndedWhileAllDatesWereAMonthBehindPassesToNewcomers() {
    long errorMs = Duration.ofDays(31).toMillis();
    Bench bench = new Bench(SetUp.SEED, 8).start();
    List<Station> first = bench.up();
    first.forEach(it -> it.machine.shiftWallClock(-errorMs));
    Chain job = save(bench, bench.draft());
    end(bench, job);
    first.forEach(it -> it.machine.shiftWallClock(errorMs));

    for (Station holder : first) {
      bench.join();
      bench.world.runFor(120_000);
      holder.machine.powerOff();
    }

    bench.assertAnswer(job.id());
  }

  /** As {@code quarry revoke} does without {@code --force}. */
  private static void revokeUnlessItObjects(Bench bench, Station member) {
    Client client = bench.laptop.client(List.of(member));
    ClientReply.Arrears arrears =
        SetUp.get(() ->
            Bench.got(bench.await(done -> client.arrears(member.machine.id(), done), 10_000)));
    if (arrears.getSole() == 0 && arrears.getScarce() == 0) {
      Charter charter =
          bench.world.cooperative().amend(body -> body.addRevoked(member.machine.id().bytes()));
      member.machine.powerOff();
      bench.up().forEach(it -> it.machine.env().trust().update(charter));
      bench.world.runFor(120_000);
    }
  }

  private static Chain save(Bench bench, Submission.Body.Builder draft) {
    Chain job = SetUp.get(() -> bench.save(draft));
    bench.world.runFor(30_000);
    return job;
  }

  private static void end(Bench bench, Chain job) {
    bench.finish(job.id());
    SetUp.get(() -> bench.end(job.id(), bench.keepersOf(job).getFirst()));
    bench.world.runFor(60_000);
  }

  private static List<Station> holders(Bench bench, Chain job) {
    return bench.up().stream().filter(it -> it.holds(job.id())).toList();
  }

  private static ByteString largeInput(long salt) {
    byte[] bytes = new byte[9 << 20];
    new SplittableRandom(salt).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static long copies(Bench bench, Payload chunk) {
    return bench.stations.stream().filter(it -> has(it, chunk)).count();
  }

  private static boolean has(Station station, Payload chunk) {
    return station.machine.disk().payloads().has(chunk);
  }

  private static List<Station> holdersFirst(Bench bench, Chain job, Payload chunk) {
    List<Station> keepers =
        bench.keepersOf(job).stream().sorted(Comparator.comparing(it -> !has(it, chunk))).toList();
    SetUp.require(
        read(bench, job, chunk, keepers.getFirst()) instanceof Answer.Got,
        "the chunk can be read at first");
    return keepers;
  }

  private static Answer<ByteString> read(Bench bench, Chain job, Payload chunk, Station... via) {
    return SetUp.get(() ->
        bench.await(
            done ->
                bench
                    .client(via)
                    .inputPart(job.id(), Parts.of(chunk, 0), ByteString.EMPTY, 6_000, done),
            120_000));
  }
}
