package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.client.JobData;
import quarry.core.client.Submitted;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.members.Member;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputPacker;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.ClientReply;

/** Gateways that are cut off or lie, and inputs that lie all over the grid. Times are simulated. */
class HardUploadsTest {
  private static final int MB = 1 << 20;

  private long placedBytes;
  private boolean listsLag = true;

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theAnswerComesFifteenSecondsAfterTheOnlyGatewayIsCutOff(boolean listsLag) {
    this.listsLag = listsLag;
    Bench bench = new Bench(1, 10).start();
    Bench.Attempt attempt = begin(bench, 1);
    cutInMidUpload(bench);
    assertThat(replyWithin(bench, attempt, 15_100)).isInstanceOf(Submitted.Unknown.class);
  }

  @Test
  void aShorterCutIsWaitedOut() {
    Bench bench = new Bench(1, 10).start();
    Bench.Attempt attempt = begin(bench, 1);
    bench.world.after(4_500, cutInMidUpload(bench)::undo);
    assertThat(replyWithin(bench, attempt, 60_000)).isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void anotherGatewaySoonTakesOver() {
    Bench bench = new Bench(1, 10).start();
    Bench.Attempt attempt = begin(bench, 3);
    cutInMidUpload(bench);
    assertThat(replyWithin(bench, attempt, 18_000)).isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void falseProgressHoldsAnUploadUpOnlyOnce() {
    Bench bench = new Bench(1, 10).start();
    long beganMs = bench.world.nowMs();
    bench.stations.getFirst().gatewayLie =
        (_, reply) -> {
          if (reply.getMissing().getPlacedInputBytes() < 4 * MB) {
            return reply;
          }
          ClientReply.Builder lie = reply.toBuilder();
          lie.getMissingBuilder()
              .clearChunkHashes()
              .setPlacedInputBytes(4L * MB * (1 + (bench.world.nowMs() - beganMs) / 15_000));
          return lie.build();
        };
    assertThat(replyWithin(bench, begin(bench, 3, 120), 90_000))
        .isInstanceOf(Submitted.Saved.class);
  }

  @ParameterizedTest
  @CsvSource({"40, 100000", "200, 262144"})
  void resultsAreFoundWhereverTheyLie(int results, int bytes) throws IOException {
    Bench bench = new Bench(1, 100).start();
    InputPacker packer = new InputPacker();
    Map<Hash, ByteString> sources = new HashMap<>();
    for (int i = 0; i < results; i++) {
      // The first 62 of many share a place, so that looking near them finds none of the rest.
      long place = Hasher.of("place").add(results > 62 && i < 62 ? 0 : i).hash().a();
      Hash job = new Hash(place, 0, 0, i);
      ByteString value = noise(i, bytes);
      Piece piece = new Piece(Rope.role(1), bytes, () -> value, null);
      packer.addResult("r" + i, job, new Rope.Builder().add(piece).build());

      List<PeerId> holders =
          bench.stations.getFirst().membership.members().surest(Job.keepersKey(place), 8).stream()
              .map(Member::peer)
              .toList();
      bench.stations.stream()
          .filter(it -> holders.contains(it.machine.id()))
          .forEach(it -> it.machine.env().payloadDisk().put(piece.name(), value, _ -> {}));
    }
    bench.world.runFor(5_000);
    InputData data = packer.pack(InputPacker.Progress.NONE);
    data.local()
        .getSourcesList()
        .forEach(it -> sources.put(Hash.from(it.getChunkHash()), it.getJob()));
    JobData ticket =
        new JobData() {
          @Override
          public ByteString chunk(Hash hash) {
            return bench.chunks.getOrDefault(hash, data.readLocal(hash.bytes()));
          }

          @Override
          public List<ByteString> relatedJobs() {
            return data.local().getSourceJobsList();
          }

          @Override
          public ByteString sourceOf(Hash chunk) {
            return sources.get(chunk);
          }
        };
    var draft = bench.draft().setInputTree(data.tree()).build();
    assertThat(
            bench.<Submitted>await(
                done -> bench.client().submit(draft, ticket, _ -> {}, done), 120_000))
        .isInstanceOf(Submitted.Saved.class);
  }

  private static ByteString noise(long seed, int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(seed).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static Bench.Attempt begin(Bench bench, int gateways) {
    return begin(bench, gateways, 40);
  }

  private static Bench.Attempt begin(Bench bench, int gateways, int megabytes) {
    return bench.begin(
        bench.laptop.client(bench.stations.subList(0, gateways)),
        bench.draft().setInputTree(bench.inputs(noise(1, megabytes * MB))));
  }

  private SimNetwork.Undo cutInMidUpload(Bench bench) {
    bench.stations.getFirst().gatewayLie =
        (_, reply) -> {
          placedBytes = reply.getMissing().getPlacedInputBytes();
          return reply;
        };
    assertThat(bench.world.runUntil(() -> placedBytes >= 8 * MB, 30_000)).isTrue();
    Machine gateway = bench.stations.getFirst().machine;
    // Real member lists can take 20 s to show a cut.
    return bench
        .world
        .network()
        .filter((from, to, message) ->
            from.equals(gateway) == to.equals(gateway) || (listsLag && message.hasMembers()));
  }

  private static Submitted replyWithin(Bench bench, Bench.Attempt attempt, long limitMs) {
    bench.world.runUntil(() -> attempt.reply != null, limitMs);
    return attempt.reply;
  }
}
