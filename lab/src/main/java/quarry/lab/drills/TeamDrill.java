package quarry.lab.drills;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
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
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Times one game on a cold local grid, of which one peer runs in this process. As a hand, that peer
 * lies and sees who the captain is. In a run that it leads itself, it does neither.
 */
public final class TeamDrill implements Hooks {
  private final double lieFromS;
  private final double killAtS;
  private final Map<PeerId, Long> pids = new HashMap<>();
  private final AtomicInteger lies = new AtomicInteger();
  private volatile long startNanos = System.nanoTime();
  private volatile boolean hasKilled;
  private volatile double lastBriefS;

  /** The times count from the submission, and may be infinite. */
  public TeamDrill(double lieFromS, double killAtS) {
    this.lieFromS = lieFromS;
    this.killAtS = killAtS;
  }

  /** {@code job} is a source file and its arguments. */
  @SuppressWarnings("NullAway") // The guest has no process of its own, and the grid needs none.
  public Map<String, Object> play(Path dir, int peers, List<String> job)
      throws IOException, InterruptedException {
    LocalGrid grid = LocalGrid.up(dir, peers - 1, 1);
    List<Daemon> guests = new ArrayList<>();
    try {
      for (LocalGrid.Entry peer : grid.peers()) {
        pids.put(Profile.open(Path.of(peer.data())).identity().peer(), peer.pid());
      }
      grid.admit((profile, listen) -> {
        guests.add(Daemon.start(profile, DaemonOptions.dedicated(listen, 1).with(this)));
        return null;
      });
      return time(grid, job);
    } finally {
      guests.forEach(Daemon::close);
      grid.down();
    }
  }

  private Map<String, Object> time(LocalGrid grid, List<String> job) throws IOException {
    List<String> words = new ArrayList<>(List.of("submit", job.getFirst(), "--json"));
    words.addAll(List.of("--profile", grid.researcher().toString(), "--"));
    words.addAll(job.subList(1, job.size()));
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    startNanos = System.nanoTime();
    Quarry.run(new PrintWriter(out), new PrintWriter(err), words.toArray(String[]::new));
    double seconds = ageS();
    JsonNode end = JsonMapper.shared().readTree(out.toString());
    if (!end.has("value")) {
      throw new IOException("the game has no value: " + out + err);
    }
    Map<String, Object> row = new LinkedHashMap<>();
    row.put("value", end.get("value").toString());
    row.put("seconds", rounded(seconds));
    row.put("false_claims", lies.get());
    row.put("last_brief_s", rounded(lastBriefS));
    row.put("captain_killed", hasKilled);
    return row;
  }

  @Override
  public Env wrap(Env env) {
    Workers real = env.workers();
    Workers listening =
        new ForwardingWorkers(real) {
          @Override
          public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
            return real.run(job, order, done);
          }

          @Override
          public void hear(Job job, Note note) {
            if (isBrief(note)) {
              briefedBy(PeerId.from(note.getPeer()));
            }
            real.hear(job, note);
          }
        };
    return env.withWorkers(
        new FalseClaims(listening, () -> ageS() >= lieFromS && lies.incrementAndGet() > 0));
  }

  private void briefedBy(PeerId captain) {
    lastBriefS = ageS();
    if (lastBriefS >= killAtS && !hasKilled) {
      ProcessHandle.of(pids.getOrDefault(captain, -1L))
          .ifPresent(process -> hasKilled = process.destroyForcibly());
    }
  }

  private double ageS() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static double rounded(double seconds) {
    return Math.round(10 * seconds) / 10.0;
  }

  private static boolean isBrief(Note note) {
    try {
      return TeamNote.parseFrom(note.getBody()).hasBrief();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an honest worker's note cannot be read", e);
    }
  }
}
