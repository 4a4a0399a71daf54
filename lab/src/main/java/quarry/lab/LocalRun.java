package quarry.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.cli.grid.Scratch;
import quarry.lab.drills.Drill;
import quarry.lab.fleet.Layout;
import quarry.lab.fleet.Loopback;
import quarry.lab.fleet.Roll;
import quarry.lab.records.Merger;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.peer.keys.Cooperative;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.Report;

/** A run whose whole fleet is on this machine. */
public final class LocalRun {
  private LocalRun() {}

  /** With no {@code out}, the records are deleted. */
  public static Report play(
      Setup setup, Script script, @Nullable Drill drill, @Nullable Path out, Consumer<String> log)
      throws IOException, InterruptedException, RefusedJob {
    RealScenario scenario = RealScenario.find(setup.scenario()).orElseThrow();
    try (Scratch scratch = new Scratch("quarry-lab");
        Loopback loopback = new Loopback()) {
      Path records = out == null ? scratch.folder().resolve("records") : out;
      Layout layout = loopback.layOut(setup.peers());
      Cooperative cooperative =
          Cooperative.create(scratch.folder(), "lab", it -> scenario.amend(it, setup));
      Roll roll = new Roll(cooperative, layout);
      new Share(setup, script, drill, layout, roll, scratch.folder(), log).play(records, null);
      return Merger.merge(List.of(records));
    }
  }
}
