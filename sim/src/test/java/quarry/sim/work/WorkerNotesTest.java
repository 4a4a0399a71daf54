package quarry.sim.work;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.LoanMessage;
import quarry.wire.Note;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/** Two workers of a job have spoken, and the others have not. */
class WorkerNotesTest {
  private static final ByteString BODY = ByteString.copyFrom(new byte[60_000]);

  private final Grid grid = new Grid(1, Fleet.uniform(8));
  private final Map<Host, Talking> workers = new HashMap<>();
  private Talking one;
  private Talking other;

  @BeforeEach
  void start() {
    grid.forEveryHost(host ->
        host.machine()
            .wrap(env -> {
              workers.put(host, new Talking(env));
              return env.withWorkers(requireNonNull(workers.get(host)));
            }));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.WIDE, 3, 25_000), 1);
    grid.world().runFor(3_000);
    List<Talking> working = all().stream().filter(it -> it.job != null).toList();
    one = working.get(0);
    other = working.get(1);
    one.say(ByteString.EMPTY, 1);
    other.say(ByteString.EMPTY, 1);
  }

  @Test
  void aNoteNamesItsSender() {
    one.say(other.name(), 1);
    other.say(one.name(), 1);
    grid.world().runFor(100);
    assertThat(other.heard).containsExactly(one.note());
    assertThat(one.heard).containsExactly(other.note());
  }

  @Test
  void aWorkerThatHasNotSpokenHearsNothing() {
    AtomicInteger sent = countNotes();
    all().stream().filter(it -> it != one && it != other).forEach(it -> one.say(it.name(), 1));
    grid.world().runFor(500);
    assertThat(sent).hasValue(6);
    assertThat(all()).allMatch(it -> it.heard.isEmpty());
  }

  @Test
  void aFloodFromAPeerIsCutAtItsAllowance() {
    one.forge(other, 100);
    grid.world().runFor(2_000);
    assertThat(other.heard).hasSizeBetween(30, 55);
  }

  @Test
  void soIsOneFromAWorker() {
    AtomicInteger sent = countNotes();
    one.say(other.name(), 200);
    grid.world().runFor(5_000);
    assertThat(sent).hasValueBetween(60, 75);
  }

  private AtomicInteger countNotes() {
    AtomicInteger sent = new AtomicInteger();
    grid.world()
        .network()
        .filter((_, _, message) -> {
          sent.addAndGet(message.getWork().getLoan().hasNote() ? 1 : 0);
          return true;
        });
    return sent;
  }

  private List<Talking> all() {
    return grid.hosts().stream().map(host -> requireNonNull(workers.get(host))).toList();
  }

  private static final class Talking extends ForwardingWorkers {
    final Env env;
    final List<Note> heard = new ArrayList<>();
    @Nullable Job job;
    private BiConsumer<Job, Note> peer = (_, _) -> {};

    Talking(Env env) {
      super(env.workers());
      this.env = env;
    }

    ByteString name() {
      return env.self().peer().bytes();
    }

    /** As it reaches another. */
    Note note() {
      Note.Builder note = Note.newBuilder().setPeer(name()).setBody(BODY);
      return note.setOwner(env.self().owner().key().a()).build();
    }

    void say(ByteString to, int times) {
      for (int i = 0; i < times && job != null; i++) {
        peer.accept(job, Note.newBuilder().setPeer(to).setBody(BODY).build());
      }
    }

    /** Sends notes as a peer that keeps to no rule. */
    void forge(Talking to, int times) {
      var passed = LoanMessage.Passed.newBuilder().setJob(requireNonNull(to.job).id().a());
      for (int i = 0; i < times; i++) {
        WorkMessages.send(
            env, to.env.self().peer(), LoanMessage.newBuilder().setNote(passed.setBody(BODY)));
      }
    }

    @Override
    public Step run(Job of, StepOrder order, Consumer<StepReport> done) {
      job = of;
      return env.workers().run(of, order, done);
    }

    @Override
    public void onNote(BiConsumer<Job, Note> listener) {
      peer = listener;
    }

    @Override
    public void hear(Job of, Note note) {
      heard.add(note);
    }
  }
}
