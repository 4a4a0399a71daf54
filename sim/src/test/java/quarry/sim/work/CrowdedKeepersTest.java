package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Network;
import quarry.core.transport.Bundles;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.LoanMessage;
import quarry.wire.Message;

/** What open jobs cost the few peers that keep them all. */
class CrowdedKeepersTest {
  private static final JobSpec LONG = JobSpec.of(Shape.BINARY, 4096, 2_000);

  private record Sent(Machine from, Machine to, Message message) {}

  private record Speaking(int newestProtocol, Network network) implements Network {
    @Override
    public void send(PeerId to, Message message) {
      network.send(to, message);
    }
  }

  private Grid grid;

  @Test
  void theHandOversOfALossTravelInBundlesButNotToAnEarlierRelease() {
    grid = new Grid(1, Fleet.uniform(9));
    Host old = grid.hosts().getFirst();
    grid.forEveryHost(host ->
        host.machine()
            .wrap(env -> env.withNetwork(new Speaking(host.equals(old) ? 6 : 7, env.network()))));
    grid.start().hosts().forEach(host -> host.peer().work().setSlots(0));
    submit(100);
    Host lost = grid.hosts().getLast();
    lost.destroy(true);
    List<Sent> sent = record(20_000, it -> !it.from().equals(old.machine()));

    assertThat(old.peer().seats())
        .hasSize(100)
        .noneMatch(job -> job.committee().seatOf(lost.machine().id()) >= 0);
    assertThat(sent).noneMatch(it -> it.to().equals(old.machine()) && it.message().hasBundle());
    long[] stands =
        sent.stream()
            .filter(it -> !it.to().equals(old.machine()))
            .mapToLong(it ->
                Bundles.open(it.message()).stream()
                    .filter(part -> part.getKeepers().hasStand())
                    .count())
            .filter(count -> count > 0)
            .toArray();
    assertThat(LongStream.of(stands).average().orElseThrow()).isGreaterThan(4);
  }

  @Test
  void aFalsePartCostsOnlyItselfAndABundleCannotBeEndless() {
    grid = new Grid(1, Fleet.uniform(2)).start();
    Message.Part.Builder withNoJob = Message.Part.newBuilder();
    withNoJob.getKeepersBuilder().getStandBuilder().setEpoch(1);
    Message.Part.Builder alien = Message.Part.newBuilder();
    alien.getKeepersBuilder().getAskBuilder();

    assertThat(malformedIn(List.of(withNoJob, withNoJob, withNoJob))).isEqualTo(3);
    assertThat(malformedIn(Collections.nCopies(33, withNoJob))).isOne();
    assertThat(malformedIn(List.of(withNoJob, withNoJob, alien))).isOne();
  }

  @Test
  void laterKeepersRenewAQuietRootSeldomAndStillOutliveItsHolderAndTheFirstTwo() {
    grid = new Grid(1, Fleet.uniform(80)).start();
    Order order = submit(1).getFirst();
    grid.world().runFor(90_000);
    List<Sent> renewals = record(48_000, it -> renewsRoot(it, order));
    List<PeerId> keepers = order.chain().committee().peers();
    assertThat(renewals.stream().filter(it -> keepers.indexOf(it.from().id()) >= 2))
        .as("every 4 s, six keepers would send 72")
        .hasSizeLessThan(40);

    Machine holder = renewals.getLast().to();
    grid.hosts().stream()
        .filter(
            it -> it.machine().equals(holder) || keepers.subList(0, 2).contains(it.machine().id()))
        .forEach(it -> it.destroy(true));
    assertThat(record(12_000, it -> renewsRoot(it, order) && !it.to().equals(holder))).isNotEmpty();
  }

  @Test
  void keepersOfALargeGridLeaveMostOfABurstOfRootsToThieves() {
    grid = Grid.fast(1, new Fleet(80, 12, 8, 8, 1), index -> index < 8).start();
    for (int i = 0; i < 64; i++) {
      grid.newResearcher(0).submit(JobSpec.of(Shape.WIDE, 1, 20_000).withSalt(i), 1);
    }
    List<Sent> firstLoans =
        record(
            3_000,
            it -> {
              LoanMessage.Lend lend = it.message().getWork().getLoan().getLend();
              return lend.getEarlierCount() == 0
                  && lend.hasTask()
                  && lend.getTask().equals(lend.getSubmission().getBody().getRoot());
            });
    assertThat(firstLoans).hasSizeGreaterThan(32);
  }

  private long malformedIn(List<Message.Part.Builder> parts) {
    Message.Builder bundle = Message.newBuilder();
    parts.forEach(bundle.getBundleBuilder()::addParts);
    long before = grid.world().log().count("peer_messages_malformed");
    PeerId reader = grid.hosts().getLast().machine().id();
    grid.hosts().getFirst().machine().env().network().send(reader, bundle.build());
    grid.world().runFor(1000);
    return grid.world().log().count("peer_messages_malformed") - before;
  }

  private static boolean renewsRoot(Sent sent, Order order) {
    return sent.message().getWork().getLoan().getRenew().getEntriesList().stream()
        .anyMatch(it -> it.getTaskId().equals(order.chain().job().rootId().bytes()));
  }

  private List<Sent> record(long forMs, Predicate<Sent> wanted) {
    List<Sent> sent = new ArrayList<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          sent.add(new Sent(from, to, message));
          return true;
        });
    grid.world().runFor(forMs);
    return sent.stream().filter(wanted).toList();
  }

  private List<Order> submit(int count) {
    for (int i = 0; i < count; i++) {
      Researcher researcher = grid.newResearcher(0);
      researcher.submit(LONG.withSalt(i), 1);
      grid.world().runFor(15);
    }
    assertThat(grid.world().runUntil(() -> grid.orders().stream().allMatch(Order::isSaved), 10_000))
        .isTrue();
    return grid.orders();
  }
}
