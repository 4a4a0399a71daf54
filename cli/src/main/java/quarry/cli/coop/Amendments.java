package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.identity.Charters;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection.HeldCharters;
import quarry.wire.Charter;

/**
 * The one path by which the operator changes the grid: lock the folder, learn what the grid has,
 * decide, sign and publish. The folder may be an old copy, and other commands may run beside this
 * one, so a command sees the folder only within its {@link Change}.
 */
record Amendments(Path folder, GridOptions grid, Output output) {
  static final String TOLD = "A peer has the new charter, and gossip spreads it.";
  static final String UNTOLD = "the charter is changed, but run `quarry peers` to tell the grid";

  /** Any two machines may be cut off, or lose their disks. */
  private static final int WITNESSES = 3;

  /** Each waits up to two seconds for the peers' disks. */
  private static final int CONFIRMATIONS = 10;

  /** Decides on a change from the folder, which is up to date, and signs it there. */
  interface Change {
    void make(Cooperative cooperative) throws IOException;
  }

  /** Returns once a peer's disk has a charter with the change, and with all that came before it. */
  Charter publish(Change change, String ifNoAnswer) throws IOException {
    return Cooperative.inTurn(
        folder,
        cooperative -> {
          Map<Contact, HeldCharters> peers = learn(cooperative);
          change.make(cooperative);
          return tell(cooperative.charter(), List.copyOf(peers.keySet()), ifNoAnswer);
        });
  }

  /**
   * The same for a change that ends the published renewals, which are therefore learnt before it
   * and published after it. What such a change has missed is lost, so it needs more witnesses.
   *
   * @param over the time in which peers take new renewals. Null if the change makes none
   * @param force go on without what cannot be learnt
   */
  Charter publishWithRenewals(
      Change change, @Nullable Duration over, boolean force, String ifNoAnswer) throws IOException {
    return Cooperative.inTurn(
        folder,
        cooperative -> {
          Map<Contact, HeldCharters> held = learn(cooperative);
          if (!force) {
            requireWitnesses(held.values());
          }
          List<Contact> peers = List.copyOf(held.keySet());
          PublishedRenewals renewals = new PublishedRenewals(cooperative, grid, output);
          PublishedRenewals.Learnt learnt = renewals.learn(peers, force);
          change.make(cooperative);
          Charter charter = tell(cooperative.charter(), peers, ifNoAnswer);
          if (over != null || learnt.mayExist()) {
            try {
              renewals.publish(requireNonNullElse(over, PublishedRenewals.USUAL_SPREAD), learnt);
            } catch (Problem untaken) {
              throw new Problem(untaken.status(), ifNoAnswer + ": " + untaken.getMessage());
            }
          }
          return charter;
        });
  }

  private Map<Contact, HeldCharters> learn(Cooperative cooperative) throws IOException {
    Charter.Body own = cooperative.charter().getBody();
    Charter profiles = grid.profile(output).charter();
    if (!profiles.getBody().getRootKey().equals(own.getRootKey())) {
      throw Problem.usage(
          "nothing was changed: your profile belongs to \"%s\", which is another cooperative"
              .formatted(profiles.getBody().getName()));
    }
    Map<Contact, HeldCharters> held = poll().chartersAt(poll().known());
    if (held.isEmpty()) {
      throw new Problem(
          Exit.NO_ANSWER, "nothing was changed: no peer answers; see `quarry doctor`");
    }
    List<Charter> charters = new ArrayList<>();
    held.values().forEach(it -> charters.addAll(it.charters()));
    // Once the grid has a rotation, a charter of the key before may be a thief's.
    int rotations = charters.stream().mapToInt(Amendments::rotationsOf).max().orElseThrow();
    charters.add(profiles);
    charters.removeIf(it -> rotationsOf(it) < rotations);
    // Peers would ignore what a copy of the folder from before a rotation signs.
    if (charters.stream().anyMatch(it -> rotationsOf(it) > own.getSuccessionsCount())) {
      throw Problem.usage(
          "this folder's root key is retired; use the folder in which `quarry rotate` ran."
              + " If you did not run it, someone else holds the root key");
    }
    cooperative.catchUp(charters);
    return held;
  }

  private static int rotationsOf(Charter charter) {
    return charter.getBody().getSuccessionsCount();
  }

  private void requireWitnesses(Collection<HeldCharters> answers) throws IOException {
    long answering = answers.stream().map(it -> it.peer().peer()).distinct().count();
    int silent = poll().known().size() - answers.size();
    if (answering < Math.min(WITNESSES, silent)) {
      throw new Problem(
          Exit.NO_ANSWER,
          "nothing was changed: only %d of %d known peers answer, and they may have missed a revocation or a renewal, which this would undo. Try again later, or add --force if the others are gone"
              .formatted(answering, answering + silent));
    }
  }

  private Charter tell(Charter changed, List<Contact> peers, String ifNoAnswer) throws IOException {
    Profile profile = grid.profile(output);
    profile.adopt(changed);
    // Whichever side has the newer charter hands it over before the first answer.
    List<Contact> told =
        List.copyOf(GridPoll.ask(peers, it -> GridPoll.arrearsAt(profile, it)).keySet());
    for (int i = 0; i < CONFIRMATIONS && !told.isEmpty(); i++) {
      Map<Contact, HeldCharters> held = poll().chartersAt(told);
      held.values()
          .removeIf(peer ->
              peer.charters().stream()
                  .noneMatch(it -> Charters.covers(it.getBody(), changed.getBody())));
      if (held.values().stream().anyMatch(HeldCharters::areOnDisk)) {
        rememberPeers(profile, List.copyOf(held.keySet()));
        return changed;
      }
      told = List.copyOf(held.keySet());
    }
    throw new Problem(Exit.NO_ANSWER, ifNoAnswer + ": no peer has saved the new charter");
  }

  /** So that the next command asks more than the first contacts. */
  private static void rememberPeers(Profile profile, List<Contact> gateways) throws IOException {
    try (GridClient client = new GridClient(profile, gateways)) {
      client.peers();
    } catch (GridException.NoAnswer e) {
      // The change is made all the same.
    }
  }

  private GridPoll poll() {
    return new GridPoll(grid, output);
  }
}
