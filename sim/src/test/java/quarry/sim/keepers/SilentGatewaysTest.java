package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.core.client.Submitted;
import quarry.core.keepers.record.Chain;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.wire.ClientReply;
import quarry.wire.JobListing;

/** The grid is well, but a client's gateways are behind firewalls or frozen. */
class SilentGatewaysTest {
  private final Bench bench = new Bench(1, 18).start();
  private final Chain job = bench.save();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 6, 17})
  void oneGatewayInReachIsEnoughWhereverItIsListed(int open) {
    hideAllBut(open);
    JobStatus status = Bench.got(bench.await(done -> client().status(job.id(), done), 10_000));
    assertThat(status.chain().id()).isEqualTo(job.id());
    List<JobListing> jobs = Bench.got(bench.await(client()::list, 10_000));
    assertThat(jobs).hasSize(1);
    assertThat(bench.submit(client(), bench.draft()).reply).isInstanceOf(Submitted.Saved.class);
    JobStatus end = Bench.got(bench.await(done -> client().cancel(job.id(), done), 10_000));
    assertThat(end.chain().state()).isEqualTo(JobListing.State.CANCELLED);
  }

  @Test
  void twoLostContactsMakeAClientDialOnlyAFewOthers() {
    hideAllBut(IntStream.range(2, 18).toArray());
    Set<Station> dialled = new HashSet<>();
    for (Station gateway : bench.stations) {
      gateway.gatewayLie =
          (_, reply) -> {
            dialled.add(gateway);
            return reply;
          };
    }
    assertThat(bench.submit(client(), bench.draft()).reply).isInstanceOf(Submitted.Saved.class);
    bench.world.runFor(10_000);
    assertThat(dialled.size()).isBetween(2, 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 13, 29, 49})
  void theOnlyGatewayInReachIsFoundAmongFifty(int place) {
    hideAllBut(0);
    List<Station> known = new ArrayList<>(Collections.nCopies(50, bench.stations.getLast()));
    known.set(place, bench.stations.getFirst());
    JobStatus status =
        Bench.got(bench.await(done -> bench.laptop.client(known).status(job.id(), done), 10_000));
    assertThat(status.chain().id()).isEqualTo(job.id());
    assertThat(bench.submit(bench.laptop.client(known), bench.draft()).reply)
        .isInstanceOf(Submitted.Saved.class);
  }

  @Test
  void aFollowerKeepsToThoseThatAnswer() {
    hideAllBut(0, 1);
    List<Answer<JobStatus>> answers = new ArrayList<>();
    client().result(job.id(), 600_000, answers::add);
    bench.world.runFor(60_000);
    assertThat(answers).isEmpty();
    bench.finish(job.id());
    assertThat(bench.world.runUntil(() -> !answers.isEmpty(), 2_000)).isTrue();
    assertThat(Bench.got(answers.getFirst()).chain().hasEnded()).isTrue();
  }

  @Test
  void aFollowerOutlastsTheLossOfAllButOneOfTheGatewaysThatHadAnswered() {
    List<Answer<JobStatus>> answers = new ArrayList<>();
    client().result(job.id(), 120_000, answers::add);
    bench.world.runFor(60_000);
    hideAllBut(12);
    bench.world.runFor(70_000);
    assertThat(Bench.got(answers.getFirst()).chain().hasEnded()).isFalse();
  }

  @Test
  void aGatewayThatWasSilentIsAskedAgainSoThatALiarCannotHideAnEnd() {
    ClientReply running =
        ClientReply.newBuilder()
            .setFound(ClientReply.Found.newBuilder().setRecord(job.record()))
            .build();
    bench.stations.getFirst().gatewayLie = (_, _) -> running;
    SimNetwork.Undo firewalls = hideAllBut(0);
    List<Answer<JobStatus>> answers = new ArrayList<>();
    client().result(job.id(), 600_000, answers::add);
    bench.finish(job.id());
    bench.world.runFor(60_000);
    assertThat(answers).isEmpty();
    firewalls.undo();
    assertThat(bench.world.runUntil(() -> !answers.isEmpty(), 15_000)).isTrue();
    assertThat(Bench.got(answers.getFirst()).chain().hasEnded()).isTrue();
  }

  @Test
  void aWitnessIsHeardThoughManySilentOnesComeBeforeIt() {
    hideAllBut(0, 17);
    int[] testimonies = {0};
    bench.stations.getLast().gatewayLie =
        (request, reply) -> {
          testimonies[0] += request.hasNominate() ? 1 : 0;
          return reply;
        };
    assertThat(bench.submit(client(), bench.draft()).reply).isInstanceOf(Submitted.Saved.class);
    assertThat(testimonies[0]).isEqualTo(1);
  }

  @Test
  void aFastUploadSoonLeavesAGatewayThatFreezes() {
    byte[] input = new byte[20 << 20];
    new Random(1).nextBytes(input);
    List<Station> gateways = bench.strangersTo(job).subList(0, 2);
    int[] chunks = new int[2];
    for (Station gateway : gateways) {
      gateway.gatewayLie =
          (request, reply) -> {
            chunks[gateways.indexOf(gateway)] += Bench.megabytesIn(request);
            return reply;
          };
    }
    var draft = bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input)));
    Bench.Attempt attempt = bench.begin(bench.laptop.client(gateways), draft);
    assertThat(bench.world.runUntil(() -> chunks[0] > 8, 10_000)).isTrue();
    gateways.getFirst().machine.pause(Machine.SleepClock.LEAPS);
    assertThat(bench.world.runUntil(() -> chunks[1] > 0, 7_000)).isTrue();
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 60_000)).isTrue();
    assertThat(attempt.reply).isInstanceOf(Submitted.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepersTurnToTheNextGatewayIfTheFirstFreezesAsTheyFetch(boolean nextIsAKeeper) {
    byte[] input = new byte[20 << 20];
    new Random(1).nextBytes(input);
    var draft = bench.draft().setInputTree(bench.inputs(ByteString.copyFrom(input)));
    List<Station> gateways = new ArrayList<>(bench.stations);
    Bench.Attempt attempt = bench.begin(bench.laptop.client(gateways), draft);
    Chain signed = bench.ticketOf(attempt);
    List<Station> next = nextIsAKeeper ? bench.keepersOf(signed) : bench.strangersTo(signed);
    Collections.swap(gateways, 1, gateways.indexOf(next.getLast()));
    boolean[] fetching = {false};
    bench
        .world
        .network()
        .filter((_, _, message) -> {
          fetching[0] |= message.hasPayloads();
          return true;
        });
    assertThat(bench.world.runUntil(() -> fetching[0], 10_000)).isTrue();
    gateways.getFirst().machine.pause(Machine.SleepClock.LEAPS);
    assertThat(bench.world.runUntil(() -> attempt.reply != null, 30_000)).isTrue();
    assertThat(attempt.reply).isInstanceOf(Submitted.Saved.class);
  }

  private Client client() {
    return bench.laptop.client(bench.stations);
  }

  private SimNetwork.Undo hideAllBut(int... open) {
    List<Machine> hidden = new ArrayList<>(bench.stations.stream().map(it -> it.machine).toList());
    for (int number : open) {
      hidden.remove(bench.stations.get(number).machine);
    }
    Machine laptop = bench.laptop.machine;
    return bench
        .world
        .network()
        .cut((a, b) ->
            (a.equals(laptop) && hidden.contains(b)) || (b.equals(laptop) && hidden.contains(a)));
  }
}
