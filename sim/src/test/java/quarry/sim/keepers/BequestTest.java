package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Message;
import quarry.wire.Outcome;

/** Machines that leave for good, and erase their disks once nothing needs them. */
class BequestTest {
  private static final Content VALUE = Content.synthetic(1, 20 << 20);

  @ParameterizedTest(name = "all eight leave within {0} ms")
  @ValueSource(ints = {1, 500, 3_000})
  void resultsAndJobsOutliveAllTheirHolders(int withinMs) {
    Bench bench = new Bench(withinMs, 20).start();
    Chain large = endWithValue(bench);
    List<Chain> small = Stream.generate(() -> bench.save()).limit(20).toList();
    small.subList(0, 15).forEach(job -> bench.finish(job.id()));
    bench.world.runFor(20_000);
    assertThat(leave(bench, bench.keepersOf(large), withinMs)).containsOnly(0);

    assertThat(bench.up())
        .hasSize(12)
        .filteredOn(it -> it.machine.disk().payloads().has(VALUE.payload()))
        .hasSizeGreaterThanOrEqualTo(8);
    assertThat(bench.end(large.id()).payloads()).containsExactly(VALUE.payload());
    small.forEach(job -> bench.finish(job.id()));
    small.forEach(job -> bench.assertAnswer(job.id()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void heirsThatHaveSignedForASeatWaitForItAndPassItOn(long seed) {
    Bench bench = new Bench(seed, 24).start();
    Chain job = bench.save();
    List<Station> strangers = bench.strangersTo(job);
    Set<Machine> signed = new HashSet<>();
    SimNetwork.Undo deafness =
        bench
            .world
            .network()
            .filter((from, to, message) -> {
              if (message.getKeepers().hasAcceptance()
                  && strangers.stream().anyMatch(it -> it.machine.equals(from))) {
                signed.add(from);
              }
              return !(message.hasKeepers() && signed.contains(to));
            });
    List<Integer> answers = new ArrayList<>();
    bench.keepersOf(job).forEach(keeper -> keeper.bequeath(answers::add));
    bench.world.runFor(2_000);
    List<Station> heirs = strangers.stream().filter(it -> signed.contains(it.machine)).toList();
    assertThat(heirs).hasSizeGreaterThan(2);

    heirs.forEach(heir -> heir.bequeath(answers::add));
    bench.world.runFor(2_000);
    deafness.undo();
    bench.world.runFor(90_000);

    assertThat(answers).hasSize(8 + heirs.size()).containsOnly(0);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aHandOverThatNoHeirHasConfirmedIsRefusedEachTime() {
    Bench bench = new Bench(1, 16).start();
    Chain job = bench.save();
    List<Station> keepers = bench.keepersOf(job);
    List<Machine> strangers = bench.strangersTo(job).stream().map(it -> it.machine).toList();
    Set<Machine> signed = new HashSet<>();
    SimNetwork.Undo deafness =
        bench
            .world
            .network()
            .filter((from, to, message) -> {
              if (message.getKeepers().hasAcceptance() && strangers.contains(from)) {
                signed.add(from);
              }
              return !(message.hasKeepers() && signed.contains(to));
            });
    assertThat(leave(bench, keepers, 1)).containsOnly(1);
    assertThat(leave(bench, keepers, 1)).containsOnly(1);

    deafness.undo();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void aFormerKeeperOfAJobThatAllHaveDroppedMayLeave() {
    Bench bench = new Bench(1, 9);
    bench.world.cooperative().amend(charter -> charter.setRetentionMs(60_000));
    Chain job = bench.start().save();
    Station former = bench.keepersOf(job).getFirst();
    former.leave(former.machine::powerOff);
    bench.world.runFor(20_000);
    bench.finish(job.id());
    assertThat(
            bench.world.runUntil(
                () -> bench.up().stream().noneMatch(it -> it.holds(job.id())), 7_200_000))
        .isTrue();
    former.machine.restart();
    bench.world.runFor(5_000);
    assertThat(former.holds(job.id())).isTrue();

    assertThat(leave(bench, List.of(former), 1)).containsExactly(0);
  }

  @Test
  void aReceiptThatWasNotNeededHoldsNobodyBack() {
    Bench bench = new Bench(1, 9).start();
    Chain job = bench.save();
    Station heir = bench.strangersTo(job).getFirst();
    List<Message> receipts = new ArrayList<>();
    bench
        .world
        .network()
        .filter((from, _, message) ->
            !(from.equals(heir.machine)
                && message.getKeepers().hasAcceptance()
                && receipts.add(message)));
    Station keeper = bench.keepersOf(job).getFirst();
    keeper.keepers.leave(keeper.keepers::stay);
    bench.world.runFor(20_000);
    assertThat(receipts).isNotEmpty();

    assertThat(leave(bench, List.of(heir), 1)).containsExactly(0);
  }

  @Test
  void aLoneHolderPassesAResultOnThoughItIsStillTheClosest() {
    Bench bench = new Bench(1, 2).start();
    Chain job = endWithValue(bench);
    assertThat(leave(bench, bench.keepersOf(job), 1)).containsExactly(0);
    assertThat(bench.up().getFirst().machine.disk().payloads().has(VALUE.payload())).isTrue();
    assertThat(bench.end(job.id()).payloads()).containsExactly(VALUE.payload());
  }

  @Test
  void holdersStayIfNobodyElseHasRoom() {
    Bench bench = new Bench(1, 12).start();
    Chain job = endWithValue(bench);
    bench.strangersTo(job).forEach(it -> it.machine.disk().payloads().setRoomBytes(0));
    assertThat(leave(bench, bench.keepersOf(job), 1)).contains(1);
    assertThat(bench.up()).anyMatch(it -> it.machine.disk().payloads().has(VALUE.payload()));
  }

  /** A holder that took seats again would count as a copy for the others, while it goes too. */
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"asked again", "woken"})
  void theLastHoldersDoNotVouchForEachOther(String interruption) {
    Bench bench = new Bench(1, 8).start();
    endWithValue(bench);
    List<Integer> answers = new ArrayList<>();
    bench.stations.forEach(holder -> holder.bequeath(answers::add));
    bench.world.runFor(10_000);
    for (Station holder : bench.stations) {
      if (interruption.equals("woken")) {
        holder.keepers.stay();
      } else {
        holder.bequeath(answers::add);
      }
    }
    bench.world.runFor(90_000);

    assertThat(answers).hasSize(8).contains(1);
    assertThat(bench.up()).anyMatch(it -> it.machine.disk().payloads().has(VALUE.payload()));
  }

  @Test
  void withNoHeirsKeepersGoOnlyWhileTheRestOutliveARestart() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    assertThat(IntStream.range(0, 3).mapToObj(_ -> leave(bench, bench.up().subList(0, 1), 1)))
        .containsExactly(List.of(0), List.of(0), List.of(1));
    Station restarted = bench.up().getLast();
    restarted.machine.crash();
    restarted.machine.restart();
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void membersWithoutRoomAreNoHeirs(int full) {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    for (int i = 0; i < full; i++) {
      bench.join().machine.disk().setFull(true);
    }
    bench.world.runFor(5_000);
    List<Station> keepers = bench.keepersOf(job);
    assertThat(IntStream.range(0, 3).mapToObj(i -> leave(bench, keepers.subList(i, i + 1), 1)))
        .containsExactly(List.of(0), List.of(0), List.of(1));
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void keepersThatHaveJustFallenSilentAreNotCountedOn() {
    Bench bench = new Bench(1, 8).start();
    bench.save();
    bench.world.runFor(2_000);
    bench.stations.subList(0, 2).forEach(it -> it.machine.pause(Machine.SleepClock.LEAPS));
    assertThat(leave(bench, bench.stations.subList(7, 8), 1)).containsExactly(1);
  }

  /** Each input is worth 30 s of patience, besides the first 35. */
  @ParameterizedTest(name = "{0} jobs, copied after {1} ms")
  @CsvSource({"1, 40000", "3, 80000"})
  void aHandOverThatTookLongIsNotRefused(int jobs, long copyingMs) {
    Bench bench = new Bench(1, 8).start();
    ByteString input = ByteString.copyFrom(new byte[30 << 20]);
    for (int i = 0; i < jobs; i++) {
      bench.save(bench.draft().setInputTree(bench.inputs(input)));
    }
    bench.join();
    bench.world.runFor(5_000);
    SimNetwork.Undo stall = bench.world.network().filter((_, _, message) -> !message.hasPayloads());
    List<Integer> answers = new ArrayList<>();
    bench.stations.getFirst().keepers.bequeath(answers::add);
    bench.world.runFor(copyingMs);
    stall.undo();
    bench.world.runFor(60_000);
    assertThat(answers).containsExactly(0);
  }

  @Test
  void aKeeperWaitsForASlowHeir() {
    Bench bench = new Bench(1, 8).start();
    ByteString input = ByteString.copyFrom(new byte[2 << 20]);
    Chain job = bench.save(bench.draft().setInputTree(bench.inputs(input)));
    bench.join();
    bench.world.runFor(5_000);
    SimNetwork.Undo stall = bench.world.network().filter((_, _, message) -> !message.hasPayloads());
    List<Integer> answers = new ArrayList<>();
    bench.keepersOf(job).getFirst().keepers.bequeath(answers::add);
    bench.world.runFor(10_000);
    assertThat(answers).isEmpty();
    stall.undo();
    bench.world.runFor(30_000);
    assertThat(answers).containsExactly(0);
    assertThat(bench.seated(job.id()).epoch()).isOne();
  }

  private static Chain endWithValue(Bench bench) {
    Chain job = bench.save();
    bench.keepersOf(job).getFirst().machine.disk().payloads().make(VALUE);
    bench.finish(
        job.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(VALUE.payload()).build());
    bench.world.runFor(20_000);
    return job;
  }

  /** How many jobs each could not pass on. */
  private static List<Integer> leave(Bench bench, List<Station> leavers, int withinMs) {
    Random random = new Random(withinMs);
    List<Integer> answers = new ArrayList<>();
    for (Station leaver : leavers) {
      bench.world.after(random.nextInt(withinMs), () -> leaver.bequeath(answers::add));
    }
    bench.world.runFor(90_000);
    assertThat(answers).hasSameSizeAs(leavers);
    return answers;
  }
}
