package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.keepers.record.Chain;
import quarry.model.PayloadHash;
import quarry.sim.world.SimDisk;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Failure;
import quarry.wire.JobListing;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/** Results and inputs on one disk: neither the same bytes nor their order of arrival cost room. */
class RoomOnceTest {
  private static final int MB = 1 << 20;

  private final Bench bench = new Bench(1, 8).start();

  @Test
  void aResultThatIsAnInputTooIsCountedOnce() {
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(10 * MB));
    ByteString data = random(4 * MB);
    Chain first = bench.save(bench.draft().setInputTree(bench.inputs(data)));
    List<Payload> chunks =
        IntStream.rangeClosed(1, data.size() / PayloadHash.CHUNK_BYTES)
            .mapToObj(n -> Bench.lastChunk(data.substring(0, n * PayloadHash.CHUNK_BYTES)))
            .toList();
    bench.finish(
        first.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addAllPayloads(chunks).build());
    bench.end(first.id());
    bench.world.runFor(10_000);

    Chain stage = bench.save(bench.draft().setInputTree(bench.inputs(data)));
    finish(stage, Content.synthetic(1, MB / 2));
    assertThat(bench.end(stage.id()).state()).isEqualTo(JobListing.State.DONE);
    bench.world.runFor(10_000);
    bench.save();
  }

  @Test
  void anEmptiedPeerTakesBackItsResultsAlsoAfterAFailedJobsInputs() {
    for (Station station : bench.stations) {
      station.machine.disk().payloads().setRoomBytes(10 * MB);
      station.machine.disk().setQuotaBytes(15 * MB);
    }
    List<Chain> results = IntStream.range(0, 4).mapToObj(_ -> bench.save()).toList();
    for (int i = 0; i < results.size(); i++) {
      finish(results.get(i), Content.synthetic(i, MB));
      bench.end(results.get(i).id());
    }
    bench.stations.forEach(it -> it.machine.disk().payloads().setRoomBytes(20 * MB));
    ByteString data = random(7 * MB);
    Chain failed = bench.save(bench.draft().setInputTree(bench.inputs(data)));
    bench.finish(
        failed.id(), Outcome.newBuilder().setFailure(Failure.newBuilder().setKind("oops")).build());
    bench.world.runFor(20_000);
    Station emptied = bench.stations.getFirst();
    emptied.machine.disk().payloads().setRoomBytes(10 * MB);

    emptied.machine.powerOff();
    emptied.machine.disk().restore(SimDisk.Snapshot.EMPTY);
    var inputsFirst =
        bench
            .world
            .network()
            .filter((_, _, it) ->
                !it.getKeepers().hasCopy()
                    || it.getKeepers()
                        .getCopy()
                        .getRecord()
                        .getCard()
                        .equals(failed.record().getCard()));
    emptied.machine.restart();
    bench.world.runFor(60_000);
    assertThat(emptied.machine.disk().payloads().has(Bench.lastChunk(data))).isTrue();
    assertThat(results).noneMatch(it -> emptied.holds(it.id()));
    inputsFirst.undo();
    bench.world.runFor(300_000);

    assertThat(results).allMatch(it -> emptied.holds(it.id()));
  }

  @Test
  void aJobsCodeStaysWithinTheDriveWhateverTheOwnerAllows() {
    Station cramped = bench.stations.getFirst();
    cramped.machine.disk().payloads().setDriveBytes(2 * MB);
    bench.submit(bench.client(), bench.draft().setCode(bench.blob("code", random(4 * MB))));
    bench.world.runFor(20_000);

    assertThat(bench.stations.getLast().machine.monitor().value("payloads_disk_bytes"))
        .isGreaterThanOrEqualTo(4 * MB);
    assertThat(cramped.machine.monitor().value("payloads_disk_bytes")).isLessThanOrEqualTo(2 * MB);
  }

  private void finish(Chain job, Content value) {
    bench.keepersOf(job).getFirst().machine.disk().payloads().make(value);
    bench.finish(
        job.id(), Outcome.newBuilder().setValue(Bench.ANSWER).addPayloads(value.payload()).build());
  }

  private static ByteString random(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
