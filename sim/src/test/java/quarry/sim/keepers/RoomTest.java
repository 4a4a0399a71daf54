package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Parts;
import quarry.model.Hash;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.JobListing;
import quarry.wire.Message;
import quarry.wire.Outcome;
import quarry.wire.Part;
import quarry.wire.Payload;

/** Keepers and gateways whose room for values runs out. */
class RoomTest {
  private static final int MB = 1 << 20;

  @Test
  void aJobWhoseInputFitsOnlyWithoutTheResultsIsNotSigned() {
    Bench bench = new Bench(1, 8).start();
    bench.stations.forEach(it -> setRoom(it, 6 * MB));
    Chain first = bench.save();
    finish(bench, first, Content.synthetic(1, 2 * MB));
    bench.end(first.id());
    bench.world.runFor(10_000);

    ByteString input = ByteString.copyFrom(new byte[5 * MB]);
    Bench.Attempt large =
        bench.submit(bench.client(), bench.draft().setInputTree(bench.inputs(input)));
    assertThat(large.reply).isInstanceOf(Submitted.Busy.class);
    assertThat(large.ticket).isNull();
    bench.save(bench.draft().setInputTree(bench.inputs(input.substring(0, 3 * MB))));
  }

  @Test
  void anHeirWhoseResultsLeaveNoRoomStaysWithinItsLimit() {
    Bench bench = new Bench(1, 8).start();
    Chain first = bench.save();
    Content value = Content.synthetic(1, 2 * MB);
    finish(bench, first, value);
    bench.end(first.id());
    bench.world.runFor(10_000);
    Station heir = bench.stations.getLast();
    heir.machine.powerOff();
    Station other = bench.join();
    bench.world.runFor(60_000);
    byte[] input = new byte[5 * MB];
    new Random(1).nextBytes(input);
    Chain job = bench.save(bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input))));
    setRoom(heir, 6 * MB);
    heir.machine.restart();
    bench.world.runFor(10_000);
    other.machine.powerOff();
    bench.world.runFor(60_000);
    assertThat(heir.machine.disk().payloads().has(value.payload())).isTrue();
    assertThat(heir.machine.monitor().value("payloads_disk_bytes")).isLessThanOrEqualTo(6 * MB);
    bench.finish(job.id());
    bench.assertAnswer(job.id());
  }

  @Test
  void jobsThatWereSavedTogetherFillOnlyTheirResearchersShare() {
    int codeBytes = 100;
    Bench bench = new Bench(1, 8).start();
    bench.stations.forEach(it -> setRoom(it, 20 * MB + codeBytes));
    List<Chain> jobs = Stream.generate(() -> bench.save()).limit(12).toList();
    for (int i = 0; i < jobs.size(); i++) {
      finish(bench, jobs.get(i), Content.synthetic(i, 2 * MB));
      bench.world.runFor(1_000);
    }
    bench.world.runFor(60_000);
    List<Chain> waiting =
        jobs.stream().filter(job -> !bench.status(job.id()).chain().hasEnded()).toList();
    assertThat(waiting).hasSize(6);
    assertThat(waiting)
        .as("a root holds its value's room")
        .noneMatch(job -> bench.isRunning(job.id()));

    Client other = new Laptop(bench).client(bench.stations);
    Chain small = Chain.verify(bench.submit(other, bench.draft()).ticket, bench.signatures());
    finish(bench, small, Content.synthetic(99, 2 * MB));
    assertThat(bench.end(small.id()).state()).isEqualTo(JobListing.State.DONE);

    for (Chain job : waiting) {
      assertThat(bench.status(job.id()).progress().getWaitReason())
          .contains("too few peers have room");
    }
    bench.client().cancel(waiting.getFirst().id(), _ -> {});
    assertThat(bench.end(waiting.getFirst().id()).state()).isEqualTo(JobListing.State.CANCELLED);
    bench.stations.forEach(it -> setRoom(it, 200 * MB));
    assertThat(bench.end(waiting.getLast().id()).state()).isEqualTo(JobListing.State.DONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void keepersWithoutRoomHandTheJobToPeersThatHaveIt(int cramped) {
    Bench bench = new Bench(1, 30).start();
    Chain job = bench.save();
    bench.keepersOf(job).subList(8 - cramped, 8).forEach(it -> setRoom(it, MB));
    bench.strangersTo(job).subList(0, 14).forEach(it -> setRoom(it, MB));
    Content value = Content.synthetic(1, 3 * MB);
    finish(bench, job, value);
    bench.world.runFor(120_000);
    assertThat(bench.end(job.id()).epoch()).isBetween(1, cramped);
    assertThat(bench.up().stream().filter(it -> it.machine.disk().payloads().has(value.payload())))
        .hasSizeGreaterThanOrEqualTo(8);
  }

  @ParameterizedTest(name = "{1} of {0}")
  @CsvSource({"4, 2", "6, 3", "7, 4"})
  void aSpareSeatAsksForNoMoreRoom(int members, int cramped) {
    Bench bench = new Bench(1, members).start();
    Chain job = bench.save();
    Station maker = bench.keepersOf(job).getFirst();
    bench.stations.stream()
        .filter(it -> !it.equals(maker))
        .limit(cramped)
        .forEach(it -> setRoom(it, MB));
    finish(bench, job, Content.synthetic(1, 3 * MB));
    assertThat(bench.end(job.id()).state()).isEqualTo(JobListing.State.DONE);
  }

  @Test
  void aSpareSeatStaysIfThatWouldNotHelp() {
    Bench bench = new Bench(1, 6).start();
    Chain job = bench.save();
    bench.keepersOf(job).subList(2, 6).forEach(it -> setRoom(it, MB));
    finish(bench, job, Content.synthetic(1, 3 * MB));
    bench.world.runFor(300_000);
    assertThat(bench.seated(job.id()).epoch()).isZero();
  }

  /** Each keeper has room for one of the two values, and half of them get each first. */
  @ParameterizedTest
  @ValueSource(ints = {6, 8})
  void twoValuesThatSplitTheRoomDoNotBothWait(int members) {
    Bench bench = new Bench(1, members).start();
    bench.stations.forEach(it -> setRoom(it, 5 * MB));
    List<Chain> jobs = List.of(bench.save(), bench.save());
    bench.world.runFor(1_000);
    for (int i = 0; i < members; i++) {
      Station keeper = bench.stations.get(i);
      Hash id = jobs.get(i % 2).id();
      Payload value = keeper.machine.disk().payloads().make(Content.synthetic(i % 2, 3 * MB));
      bench.outcomes.put(
          id, Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value).build());
      keeper.deliver(id);
    }
    bench.world.runFor(300_000);
    List<Chain> ended =
        jobs.stream().map(job -> bench.status(job.id()).chain()).filter(Chain::hasEnded).toList();
    assertThat(ended).hasSize(1);
    Payload value = ended.getFirst().payloads().getFirst();
    assertThat(bench.stations).allMatch(it -> it.machine.disk().payloads().has(value));
  }

  /** The researcher's share admits one more value, and each keeper gets another of six first. */
  @ParameterizedTest(name = "{0} keepers are lost")
  @ValueSource(ints = {0, 2, 3})
  void oneOfManyJobsGetsTheLastOfAShare(int lost) {
    StormTest.seeds(2).forEach(seed -> raceForTheLastOfAShare(seed, lost));
  }

  private static void raceForTheLastOfAShare(int seed, int lost) {
    Bench bench = new Bench(seed, 8).start();
    bench.stations.forEach(it -> setRoom(it, 20 * MB));
    finish(bench, bench.save(), Content.synthetic(99, 9 * MB));
    List<Chain> jobs = Stream.generate(() -> bench.save()).limit(6).toList();
    bench.world.runFor(5_000);
    bench.stations.subList(0, lost).forEach(it -> it.machine.powerOff());
    for (int i = 0; i < jobs.size(); i++) {
      Station maker = bench.up().get(i % bench.up().size());
      Hash id = jobs.get(i).id();
      Payload value = maker.machine.disk().payloads().make(Content.synthetic(i, 2 * MB));
      bench.outcomes.put(
          id, Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value).build());
      maker.deliver(id);
    }
    bench.world.runFor(60_000);
    assertThat(jobs).as("seed %d", seed).anyMatch(job -> bench.status(job.id()).chain().hasEnded());
  }

  @Test
  void aValueThatTooFewHaveRoomForGivesWayEvenAfterARestart() {
    Bench bench = new Bench(1, 8).start();
    Chain large = bench.save();
    Chain small = bench.save();
    List<Station> roomy = bench.keepersOf(large).subList(0, 4);
    bench.stations.forEach(it -> setRoom(it, roomy.contains(it) ? 9 * MB : 3 * MB));
    finish(bench, large, Content.synthetic(1, 8 * MB));
    bench.world.runFor(30_000);
    roomy.forEach(it -> it.machine.crash());
    roomy.forEach(it -> it.machine.restart());
    Content value = Content.synthetic(2, 2 * MB);
    bench.keepersOf(large).getLast().machine.disk().payloads().make(value);
    bench.finish(
        small.id(),
        Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
    assertThat(bench.end(small.id()).state()).isEqualTo(JobListing.State.DONE);
  }

  @Test
  void aValueIsReadThroughAPeerWithNoRoomAlthoughAHolderLies() {
    Bench bench = new Bench(1, 12);
    Station[] liar = {null};
    for (Station station : bench.stations) {
      station.machine.wrap(env ->
          env.withNetwork((to, message) -> {
            Message.Builder told = message.toBuilder();
            if (station.equals(liar[0]) && message.getKeepers().getValueParts().hasAnswer()) {
              told.getKeepersBuilder()
                  .getValuePartsBuilder()
                  .getAnswerBuilder()
                  .setData(Bench.ANSWER);
            }
            env.network().send(to, told.build());
          }));
    }
    Chain job = bench.start().save();
    Station gateway = bench.strangersTo(job).getFirst();
    setRoom(gateway, 0);
    Content value = Content.synthetic(1, 3 * MB);
    finish(bench, job, value);
    bench.end(job.id());
    for (Station holder : bench.keepersOf(job)) {
      liar[0] = holder;
      assertThat(read(bench, gateway, job, value))
          .endsWith(value.chunks().toArray(ByteString[]::new));
    }
    assertThat(bench.count("payloads_false_chunks")).isPositive();
  }

  @Test
  void theInputsOfEndedJobsGiveTheirRoomBack() {
    byte[] data = new byte[4 * MB];
    new Random(1).nextBytes(data);
    Bench bench = new Bench(1, 10).start();
    bench.stations.forEach(it -> setRoom(it, 20 * MB));
    Chain job = bench.save(bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(data))));
    bench.finish(job.id());
    bench.world.runFor(40_000);
    Payload chunk = Bench.lastChunk(ByteString.copyFrom(data));
    Chain next = bench.save();
    finish(bench, next, Content.synthetic(1, 20 * MB - 1000));
    bench.end(next.id());
    bench.world.runFor(10_000);
    assertThat(bench.keepersOf(next)).noneMatch(it -> it.machine.disk().payloads().has(chunk));
  }

  @Test
  void aValueForWhichNoQuorumHasRoomIsServedAsNotFinalAlsoAfterAPowerCut() {
    Bench bench = new Bench(1, 8).start();
    Chain job = bench.save();
    List<Station> cramped = bench.keepersOf(job).subList(2, 8);
    cramped.forEach(it -> setRoom(it, MB));
    Content value = Content.synthetic(1, 3 * MB);
    finish(bench, job, value);
    assertThat(bench.notFinal(job.id()).payloads()).containsExactly(value.payload());

    bench.outcomes.clear();
    bench.stations.forEach(it -> it.machine.powerOff());
    bench.stations.forEach(it -> it.machine.restart());
    bench.assertAnswerIsNotFinal(job.id());
    assertThat(read(bench, cramped.getFirst(), job, value))
        .endsWith(value.chunks().toArray(ByteString[]::new));

    cramped.forEach(it -> setRoom(it, 20 * MB));
    assertThat(bench.end(job.id()).state()).isEqualTo(JobListing.State.DONE);
  }

  private static List<ByteString> read(Bench bench, Station via, Chain job, Content value) {
    Client client = bench.laptop.client(List.of(via));
    List<ByteString> parts = new ArrayList<>();
    for (Part part : Parts.of(value.payload())) {
      ByteString index = parts.isEmpty() ? ByteString.EMPTY : parts.getFirst();
      parts.add(
          Bench.got(
              bench.<Answer<ByteString>>await(
                  done -> client.part(job.id(), part, index, done), 10_000)));
    }
    return parts;
  }

  private static void setRoom(Station station, long bytes) {
    station.machine.disk().payloads().setRoomBytes(bytes);
  }

  private static void finish(Bench bench, Chain job, Content value) {
    bench.keepersOf(job).getFirst().machine.disk().payloads().make(value);
    bench.finish(
        job.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
  }
}
