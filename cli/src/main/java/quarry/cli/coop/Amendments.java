package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.identity.Charters;
import quarry.core.identity.PeerId;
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
  static final String TOLD = "The new charter is safe on peers' disks, and gossip spreads it.";
  static final String UNTOLD =
      "the change is signed, but not yet safe. Run `quarry peers` to tell the grid";

  /** Each waits up to two seconds for the peers' disks. */
  private static final int CONFIRMATIONS = 10;

  /** Decides on a change from the folder, which is up to date, and signs it there. */
  interface Change {
    void make(Cooperative cooperative) throws IOException;
  }

  /**
   * Returns once enough {@link Witnesses} have a charter on disk with the change, and with all that
   * came before it.
   */
  Charter publish(Change change, String ifUnsafe) throws IOException {
    return Cooperative.inTurn(
        folder,
        cooperative -> {
          Witnesses witnesses = findWitnesses(cooperative);
          Map<Contact, HeldCharters> peers =
              learn(cooperative, witnesses.contacts(GridPoll.PEERS_ASKED));
          change.make(cooperative);
          requireSafe(
              tell(cooperative.charter(), peers.keySet(), witnesses, ifUnsafe),
              witnesses,
              ifUnsafe);
          return cooperative.charter();
        });
  }

  /**
   * The same for a change that ends the published renewals, which are therefore learnt before it
   * and published after it. What such a change has missed is lost, so more peers must answer.
   *
   * @param over the time in which peers take new renewals. Null for a rotation, which makes none
   */
  Charter publishWithRenewals(
      Change change, @Nullable Duration over, Unlearnt allowed, String ifUnsafe)
      throws IOException {
    return Cooperative.inTurn(
        folder,
        cooperative -> {
          boolean rotates = over == null;
          Witnesses witnesses = findWitnesses(cooperative);
          Map<Contact, HeldCharters> held =
              learn(
                  cooperative,
                  witnesses.contacts(rotates ? ArrearsPoll.MAX_ASKED : GridPoll.PEERS_ASKED));
          if (!allowed.peers) {
            requireAnswers(keysOf(held.values()), witnesses, rotates);
          }
          PublishedRenewals renewals = new PublishedRenewals(cooperative, grid, output);
          PublishedRenewals.Learnt learnt =
              renewals.learn(
                  held.keySet().stream().limit(GridPoll.PEERS_ASKED).toList(), allowed.renewals);
          change.make(cooperative);
          Set<PeerId> savers = tell(cooperative.charter(), held.keySet(), witnesses, ifUnsafe);
          if (!rotates || learnt.mayExist()) {
            try {
              renewals.publish(requireNonNullElse(over, PublishedRenewals.USUAL_SPREAD), learnt);
            } catch (Problem untaken) {
              throw new Problem(untaken.status(), ifUnsafe + ": " + untaken.getMessage());
            }
          }
          requireSafe(savers, witnesses, ifUnsafe);
          return cooperative.charter();
        });
  }

  private Witnesses findWitnesses(Cooperative cooperative) throws IOException {
    Charter.Body profiles = grid.profile(output).charter().getBody();
    if (!profiles.getRootKey().equals(cooperative.charter().getBody().getRootKey())) {
      throw Problem.usage(
          "nothing was changed: your profile belongs to \"%s\", which is another cooperative"
              .formatted(profiles.getName()));
    }
    return Witnesses.find(poll(), cooperative);
  }

  private Map<Contact, HeldCharters> learn(Cooperative cooperative, List<Contact> peers)
      throws IOException {
    Charter.Body own = cooperative.charter().getBody();
    Map<Contact, HeldCharters> held = poll().chartersAt(peers);
    if (held.isEmpty()) {
      throw new Problem(
          Exit.NO_ANSWER, "nothing was changed: no peer answers; see `quarry doctor`");
    }
    List<Charter> charters = new ArrayList<>();
    held.values().forEach(it -> charters.addAll(it.charters()));
    // Once the grid has a rotation, a charter of the key before may be a thief's.
    int rotations = charters.stream().mapToInt(Amendments::rotationsOf).max().orElseThrow();
    charters.add(grid.profile(output).charter());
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

  private static Set<PeerId> keysOf(Collection<HeldCharters> answers) {
    return answers.stream().map(it -> it.peer().peer()).collect(Collectors.toSet());
  }

  /** Only a rotation undoes a change of the charter that it has missed. */
  private static void requireAnswers(Set<PeerId> answering, Witnesses witnesses, boolean rotates) {
    int heard = witnesses.countAmong(answering);
    int silent = witnesses.countMissingFrom(answering);
    if (heard < Math.min(Witnesses.ENOUGH, silent) || (rotates && silent >= Witnesses.ENOUGH)) {
      throw new Problem(
          Exit.NO_ANSWER,
          "nothing was changed: only %d of %d known peers answer, and they may have missed a revocation or a renewal, which this would undo. Try again later, or add --few-peers if the others are gone"
              .formatted(heard, heard + silent));
    }
  }

  private static void requireSafe(Set<PeerId> savers, Witnesses witnesses, String ifUnsafe) {
    int have = witnesses.countAmong(savers);
    if (have < witnesses.needed()) {
      throw new Problem(
          Exit.NO_ANSWER,
          "%s: only %d of the %d peers that it needs have it on disk. It is in force, and spreads as the others return"
              .formatted(ifUnsafe, have, witnesses.needed()));
    }
  }

  /** Returns the peers that have it on disk, of which there is at least one. */
  private Set<PeerId> tell(
      Charter changed, Set<Contact> peers, Witnesses witnesses, String ifUnsafe)
      throws IOException {
    Profile profile = grid.profile(output);
    profile.adopt(changed);
    // Whichever side has the newer charter hands it over before the first answer.
    List<Contact> unsaved =
        List.copyOf(
            GridPoll.ask(List.copyOf(peers), it -> GridPoll.arrearsAt(profile, it)).keySet());
    Set<PeerId> savers = new HashSet<>();
    for (int i = 0; i < CONFIRMATIONS && !unsaved.isEmpty(); i++) {
      Map<Contact, HeldCharters> held = poll().chartersAt(unsaved);
      held.values()
          .removeIf(peer ->
              peer.charters().stream()
                  .noneMatch(it -> Charters.covers(it.getBody(), changed.getBody())));
      savers.addAll(keysOf(held.values().stream().filter(HeldCharters::areOnDisk).toList()));
      held.values().removeIf(HeldCharters::areOnDisk);
      unsaved =
          witnesses.countAmong(savers) >= witnesses.needed()
              ? List.of()
              : List.copyOf(held.keySet());
    }
    if (savers.isEmpty()) {
      throw new Problem(Exit.NO_ANSWER, ifUnsafe + ": no peer has saved the new charter");
    }
    return savers;
  }

  private GridPoll poll() {
    return new GridPoll(grid, output);
  }
}
