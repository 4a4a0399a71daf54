package quarry.cli.coop;

import java.io.IOException;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.wire.Charter;

/** What the commands that change the charter share. */
final class Amendments {
  private Amendments() {}

  /** Peers would ignore what a copy of the folder from before a rotation signs. */
  static void requireNewestKey(Cooperative cooperative, Profile profile) throws IOException {
    profile.adopt(cooperative.charter());
    if (cooperative.charter().getBody().getSuccessionsCount()
        < profile.charter().getBody().getSuccessionsCount()) {
      throw Problem.usage(
          "this folder's root key is retired; use the folder in which `quarry rotate` ran."
              + " If you did not run it, someone else holds the root key");
    }
  }

  /** Whichever side has the newer charter hands it over before the first answer. */
  static void meetGrid(GridOptions grid, Output output) throws IOException {
    try (GridClient client = grid.connect(output)) {
      client.peers();
    }
  }

  /**
   * Has the profile adopt the charter, hands it to a peer, and returns the sentence that says so.
   */
  static String publish(Charter charter, GridOptions grid, Output output, String ifNoAnswer)
      throws IOException {
    grid.profile(output).adopt(charter);
    try {
      meetGrid(grid, output);
      return "A peer has the new charter, and gossip spreads it.";
    } catch (GridException.NoAnswer e) {
      throw new Problem(Exit.NO_ANSWER, ifNoAnswer + ": " + e.getMessage());
    }
  }
}
