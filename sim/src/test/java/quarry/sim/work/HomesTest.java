package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.HomeMessage;
import quarry.wire.HomeMessage.Deposit;
import quarry.wire.Message;

/** What a home forgets, and what no liar can make it forget. */
class HomesTest {
  private static final int BYTES = 100_000;

  private final Grid grid = new Grid(1, Fleet.uniform(16));
  private final Host home = grid.hosts().getFirst();

  @Test
  void homesForgetAJobSoonAfterItEnds() {
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.SKEWED, 200_000, 2), 1);
    grid.world().runFor(30_000);
    long whileRunning = bytesOfAll();
    assertThat(grid.finish(600_000)).isTrue();
    grid.world().runFor(15_000);
    assertThat(bytesOfAll()).isLessThan(whileRunning / 10);
    grid.world().runFor(105_000);
    assertThat(bytesOfAll()).isLessThan(whileRunning / 50);
  }

  @Test
  void aCertificateTakesThePlaceOfOtherHoldersSnapshots() {
    Deposit ending = anEnding();
    send(1, snapshotFor(ending));
    assertThat(bytesOf(home)).isGreaterThan(BYTES);
    send(2, ending.toBuilder());
    long outcomeBytes = bytesOf(home);
    assertThat(outcomeBytes).isBetween(1L, BYTES / 10L);
    send(2, ending.toBuilder().clearEnding());
    assertThat(bytesOf(home)).as("its sender cannot take it back").isEqualTo(outcomeBytes);
  }

  @Test
  void anEndingWithNoVotesOrFromAnotherJobErasesNothing() {
    Deposit ending = anEnding();
    send(1, snapshotFor(ending));
    Deposit.Builder unsigned = ending.toBuilder();
    unsigned.getEndingBuilder().getFactBuilder().clearVotes();
    send(2, unsigned);
    assertThat(bytesOf(home)).isGreaterThan(BYTES);
    send(1, snapshotFor(ending).setJobId(ending.getTaskId()));
    send(3, ending.toBuilder());
    assertThat(bytesOf(home)).isGreaterThan(BYTES);
  }

  @Test
  void aSnapshotThatWasReadOutlivesFSuccessors() {
    Deposit ending = anEnding();
    send(1, snapshotFor(ending).setSuccessors(3));
    send(2, HomeMessage.newBuilder().setLookup(ending.getTaskId()));
    Deposit.Builder junk = snapshotFor(ending).setSnapshot(ByteString.copyFromUtf8("junk"));
    send(2, junk);
    send(3, junk);
    assertThat(bytesOf(home)).isGreaterThan(BYTES);
    send(4, junk);
    assertThat(bytesOf(home)).isLessThan(BYTES);
  }

  /** Runs a job that is long enough for hand-overs, and then lets the homes empty. */
  private Deposit anEnding() {
    List<Deposit> endings = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          if (message.getWork().getHome().getDeposit().hasEnding()) {
            endings.add(message.getWork().getHome().getDeposit());
          }
          return true;
        });
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 512, 400), 1);
    assertThat(grid.finish(600_000)).isTrue();
    grid.world().runFor(21 * 60_000);
    assertThat(bytesOfAll()).isZero();
    return endings.getFirst();
  }

  private Deposit.Builder snapshotFor(Deposit ending) {
    return ending.toBuilder()
        .clearEnding()
        .setJobId(grid.orders().getFirst().chain().job().id().bytes())
        .setSnapshot(ByteString.copyFrom(new byte[BYTES]));
  }

  private void send(int from, Deposit.Builder deposit) {
    send(from, HomeMessage.newBuilder().setDeposit(deposit));
  }

  private void send(int from, HomeMessage.Builder content) {
    Message.Builder message = Message.newBuilder();
    message.getWorkBuilder().setHome(content);
    grid.hosts().get(from).machine().env().network().send(home.machine().id(), message.build());
    grid.world().runFor(1000);
  }

  private long bytesOfAll() {
    return grid.hosts().stream().mapToLong(HomesTest::bytesOf).sum();
  }

  private static long bytesOf(Host host) {
    return host.machine().monitor().value("homes_bytes");
  }
}
