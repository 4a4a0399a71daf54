package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Env;
import quarry.model.Hasher;
import quarry.sim.grid.Daemon;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.grid.Researcher;
import quarry.sim.history.History.Attempt;
import quarry.sim.history.History.Reply;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;

/** Keepers take a few uploads at a time, and tell the other researchers so at once. */
class UploadAdmissionTest {
  private static final JobFiles MUCH_CODE = new JobFiles(16 << 20, 0);
  private static final JobFiles LARGE_INPUTS = new JobFiles(50_000, 40 << 20);

  private final Grid grid = Grid.fast(1, Fleet.uniform(8));

  private void start(double mbitPerS) {
    grid.hosts().forEach(host -> host.connect(Daemon.Terms.dedicated(mbitPerS)));
    grid.start();
  }

  private Order submit(Researcher researcher, JobFiles files) {
    JobSpec spec = JobSpec.of(Shape.BINARY, 1, 50).withSalt(grid.orders().size());
    Order order = researcher.shipping(files).submit(spec, 1);
    grid.world().runFor(200);
    return order;
  }

  private List<Order> submitEach(int researchers, JobFiles files) {
    return IntStream.range(0, researchers)
        .mapToObj(_ -> submit(grid.newResearcher(0), files))
        .toList();
  }

  private List<Attempt> attempts(Reply reply) {
    return grid.history().attempts().stream().filter(it -> it.reply() == reply).toList();
  }

  @Test
  void aRushGetsQuickBusyAnswersAndIsSavedInTurn() {
    start(40);
    submitEach(24, MUCH_CODE);

    assertThat(grid.finish(600_000)).isTrue();
    assertThat(grid.report("rush").violations()).isEmpty();
    assertThat(attempts(Reply.UNKNOWN)).isEmpty();
    assertThat(attempts(Reply.BUSY))
        .isNotEmpty()
        .allMatch(it -> it.id() == null && it.answeredMs() - it.sentMs() < 6_000);
  }

  @Test
  void longUploadsKeepOnlyLongOnesOut() {
    start(100);
    submitEach(6, LARGE_INPUTS);
    Order seventh = submit(grid.newResearcher(0), LARGE_INPUTS);
    Order shorter = submit(grid.newResearcher(0), new JobFiles(2 << 20, 0));

    assertThat(grid.world().runUntil(shorter::isSaved, 10_000)).isTrue();
    assertThat(attempts(Reply.BUSY)).extracting(Attempt::plan).containsOnly(seventh.toString());
  }

  @Test
  void oneResearchersUploadsKeepNobodyOut() {
    start(100);
    Researcher eager = grid.newResearcher(0);
    IntStream.range(0, 7).forEach(_ -> submit(eager, MUCH_CODE));
    submit(grid.newResearcher(0), MUCH_CODE);
    grid.world().runFor(3_000);

    assertThat(attempts(Reply.BUSY)).isEmpty();
  }

  @Test
  void aMemberWhoAnnouncesUploadsInInventedNamesKeepsNobodyOut() {
    start(100);
    announceForEver(grid.hosts().getLast().machine().env());
    grid.world().runFor(1_000);
    Order order = submit(grid.newResearcher(0), MUCH_CODE);

    assertThat(grid.world().runUntil(order::isSaved, 30_000)).isTrue();
    assertThat(attempts(Reply.BUSY)).isEmpty();
  }

  @Test
  void twoWhoDoThatDelayAnUploadBriefly() {
    start(100);
    announceForEver(grid.hosts().getFirst().machine().env());
    announceForEver(grid.hosts().getLast().machine().env());
    grid.world().runFor(1_000);
    Order order = submit(grid.newResearcher(0), MUCH_CODE);

    assertThat(grid.world().runUntil(order::isSaved, 30_000)).isTrue();
    assertThat(attempts(Reply.BUSY)).isNotEmpty();
  }

  private void announceForEver(Env liar) {
    for (int i = 0; i < 8; i++) {
      long place = liar.self().peer().key().a() + i;
      KeepersMessage.Builder message = KeepersMessage.newBuilder();
      message
          .getProbeBuilder()
          .setPlace(place)
          .setOwnerKey(Hasher.of("invented").add(place).hash().bytes())
          .setBlobBytes(MUCH_CODE.codeBytes());
      for (Host keeper : grid.hosts()) {
        liar.network()
            .send(keeper.machine().id(), Message.newBuilder().setKeepers(message).build());
      }
    }
    grid.world().after(1_000, () -> announceForEver(liar));
  }
}
