package quarry.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Quarry;
import quarry.cli.grid.LocalGrid;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Workers;
import quarry.lab.peer.FalseClaims;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.Hooks;
import quarry.peer.keys.Profile;
import quarry.wire.Note;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.TeamNote;

/** A game on real processes, with one more peer in this one that lies or picks a victim. */
@Timeout(400)
class GameTeamsTest {
  private static final String GAME =
      Path.of(System.getProperty("quarry.root"), "examples/Score.java").toString();

  private static String value;

  @TempDir Path dir;
  private final List<Daemon> guests = new ArrayList<>();
  private LocalGrid grid;

  @BeforeAll
  static void runAlone() {
    value = quarry("run", GAME, "--json", "--", "6", "6", "3").strip().replaceAll("[{}]", "");
    assertThat(value).startsWith("\"value\":");
  }

  @BeforeEach
  void start() throws IOException, InterruptedException {
    grid = LocalGrid.up(dir.resolve("grid"), 5, 1);
  }

  @AfterEach
  void stop() throws IOException, InterruptedException {
    guests.forEach(Daemon::close);
    grid.down();
  }

  @Test
  void falseClaimsChangeNoScoreAndGetNobodyShunned() throws Exception {
    AtomicInteger lies = new AtomicInteger();
    admit(workers -> new FalseClaims(workers, () -> lies.incrementAndGet() > 0));
    for (int run = 0; run < 3 && lies.get() == 0; run++) {
      solve();
    }
    assertThat(lies).hasPositiveValue();
  }

  /** The guest sees no captain in a run that it leads itself. */
  @Test
  void aKilledCaptainChangesNoScore() throws Exception {
    Map<PeerId, Long> pids = new HashMap<>();
    for (LocalGrid.Entry peer : grid.peers()) {
      pids.put(Profile.open(Path.of(peer.data())).identity().peer(), peer.pid());
    }
    AtomicBoolean hasKilled = new AtomicBoolean();
    admit(workers ->
        new Listening(
            workers,
            note -> {
              if (isBriefWithClaims(note) && !hasKilled.getAndSet(true)) {
                ProcessHandle.of(pids.getOrDefault(PeerId.from(note.getPeer()), -1L))
                    .orElseThrow()
                    .destroyForcibly();
              }
            }));
    for (int run = 0; run < 8 && !hasKilled.get(); run++) {
      solve();
    }
    assertThat(hasKilled).isTrue();
  }

  private void solve() {
    String profile = grid.researcher().toString();
    assertThat(quarry("submit", GAME, "--profile", profile, "--json", "--", "6", "6", "3"))
        .contains(value + ",\"assurance\":\"certified\"");
    assertThat(quarry("lies", "--profile", profile)).startsWith("Nobody is shunned");
  }

  private void admit(UnaryOperator<Workers> change) throws IOException, InterruptedException {
    Hooks hooks =
        new Hooks() {
          @Override
          public Env wrap(Env env) {
            return env.withWorkers(change.apply(env.workers()));
          }
        };
    grid.admit((profile, listen) -> {
      guests.add(Daemon.start(profile, DaemonOptions.dedicated(listen, 1).with(hooks)));
      return null;
    });
  }

  private static boolean isBriefWithClaims(Note note) {
    try {
      TeamNote body = TeamNote.parseFrom(note.getBody());
      return body.hasBrief() && body.getKeysCount() > 0;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private static String quarry(String... args) {
    StringWriter out = new StringWriter();
    Quarry.run(new PrintWriter(out), new PrintWriter(new StringWriter()), args);
    return out.toString();
  }

  private static final class Listening extends ForwardingWorkers {
    private final Workers real;
    private final Consumer<Note> listener;

    Listening(Workers real, Consumer<Note> listener) {
      super(real);
      this.real = real;
      this.listener = listener;
    }

    @Override
    public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
      return real.run(job, order, done);
    }

    @Override
    public void hear(Job job, Note note) {
      listener.accept(note);
      real.hear(job, note);
    }
  }
}
