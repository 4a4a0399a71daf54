package quarry.lab.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import quarry.cli.grid.DemoLiar;
import quarry.cli.grid.JavaProcess;
import quarry.lab.script.Conduct;
import quarry.peer.keys.Address;
import quarry.sim.liars.Lie;

/** Lends the demo a liar. */
public final class LabLiar implements DemoLiar {
  @Override
  public Process start(Path profile, Address listen) throws IOException {
    LabPeer.Options options =
        new LabPeer.Options(
            profile, listen, 1, false, profile.resolve("liar.record"), 0, null, List.of());
    Process liar =
        JavaProcess.forPeer(LabPeer.class, options.toArgs(), profile.resolve("liar.log")).start();
    LabPeer.Cue.BEHAVE.give(liar, Conduct.telling(Lie.ALWAYS_WRONG).toString());
    return liar;
  }
}
