package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.identity.Charters;
import quarry.core.identity.Identity;
import quarry.model.Hash;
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

  private static final int NAMES_SHOWN = 12;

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
          Witnesses witnesses = learn(cooperative, false);
          change.make(cooperative);
          requireSafe(tell(cooperative.charter(), witnesses, ifUnsafe), witnesses, ifUnsafe);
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
          Witnesses witnesses = learn(cooperative, rotates);
          requireAnswers(witnesses, rotates, allowed);
          PublishedRenewals renewals = new PublishedRenewals(cooperative, grid, output);
          PublishedRenewals.Learnt learnt =
              renewals.learn(
                  witnesses.answers().keySet().stream().limit(GridPoll.PEERS_ASKED).toList(),
                  allowed.renewals);
          // The renewals may have witnesses whom an old folder lacked, or took for expired.
          requireAnswers(witnesses, rotates, allowed);
          change.make(cooperative);
          Set<Identity> savers = tell(cooperative.charter(), witnesses, ifUnsafe);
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

  private Witnesses learn(Cooperative cooperative, boolean rotates) throws IOException {
    Charter.Body profiles = grid.profile(output).charter().getBody();
    if (!profiles.getRootKey().equals(cooperative.charter().getBody().getRootKey())) {
      throw Problem.usage(
          "nothing was changed: your profile belongs to \"%s\", which is another cooperative"
              .formatted(profiles.getName()));
    }
    Witnesses witnesses = Witnesses.ask(poll(), cooperative, rotates);
    catchUp(cooperative, witnesses.answers().values());
    warnOfMissedRevocations(cooperative, witnesses.answers().values());
    return witnesses;
  }

  private void catchUp(Cooperative cooperative, Collection<HeldCharters> held) throws IOException {
    Charter.Body own = cooperative.charter().getBody();
    if (held.isEmpty()) {
      throw new Problem(
          Exit.NO_ANSWER, "nothing was changed: no peer answers; see `quarry doctor`");
    }
    List<Charter> charters = new ArrayList<>();
    held.forEach(it -> charters.addAll(it.charters()));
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
  }

  /** Only the operator can tell their own revocation from one that a thief has signed or claims. */
  private void warnOfMissedRevocations(Cooperative cooperative, Collection<HeldCharters> held) {
    Map<ByteString, String> names = new HashMap<>();
    cooperative.members().forEach(it -> names.put(it.getOwnerKey(), it.getName()));
    List<String> missed =
        held.stream()
            .flatMap(it -> it.otherRevoked().stream())
            .filter(key -> key.size() == Hash.BYTES && !cooperative.isRevoked(key))
            .map(key -> names.getOrDefault(key, Hash.from(key).hex()))
            .distinct()
            .toList();
    if (!missed.isEmpty() && rotationsOf(cooperative.charter()) > 0) {
      output.note(
          "Warning: the last rotation lacks revocations that some peers had and still keep: %s. Revoke again those that you made."
              .formatted(some(missed)));
    }
  }

  private static String some(List<String> names) {
    String first = String.join("; ", names.stream().limit(NAMES_SHOWN).toList());
    return names.size() <= NAMES_SHOWN
        ? first
        : "%s; and %,d more".formatted(first, names.size() - NAMES_SHOWN);
  }

  private static int rotationsOf(Charter charter) {
    return charter.getBody().getSuccessionsCount();
  }

  /** Only a rotation undoes a change of the charter that it has missed. */
  private static void requireAnswers(Witnesses witnesses, boolean rotates, Unlearnt allowed) {
    int heard = witnesses.heard();
    List<String> silent = witnesses.silent();
    boolean areTooFew =
        heard < Math.min(Witnesses.ENOUGH, silent.size())
            || (rotates && witnesses.mayHaveMissedAChange());
    if (areTooFew && !allowed.peers) {
      throw new Problem(
          Exit.NO_ANSWER,
          "nothing was changed: only %d of %d known peers answer, and they may have missed a revocation or a renewal, which this would undo. These do not: %s. Try again later, or add --few-peers if they are gone"
              .formatted(heard, heard + silent.size(), some(silent)));
    }
  }

  private static void requireSafe(Set<Identity> savers, Witnesses witnesses, String ifUnsafe) {
    int have = witnesses.countAmong(savers);
    if (have < witnesses.needed()) {
      List<String> silent = witnesses.silent();
      throw new Problem(
          Exit.NO_ANSWER,
          "%s: only %d of the %d peers that it needs have it on disk. It is in force, and spreads as the others return%s"
              .formatted(
                  ifUnsafe, have, witnesses.needed(), silent.isEmpty() ? "" : ": " + some(silent)));
    }
  }

  /** Returns the peers that have it on disk, of which there is at least one. */
  private Set<Identity> tell(Charter changed, Witnesses witnesses, String ifUnsafe)
      throws IOException {
    Profile profile = grid.profile(output);
    profile.adopt(changed);
    // Whichever side has the newer charter hands it over before the first answer.
    List<Contact> unsaved =
        List.copyOf(
            GridPoll.ask(
                    List.copyOf(witnesses.answers().keySet()),
                    it -> GridPoll.arrearsAt(profile, it))
                .keySet());
    Set<Identity> savers = new HashSet<>();
    for (int i = 0; i < CONFIRMATIONS && !unsaved.isEmpty(); i++) {
      Map<Contact, HeldCharters> held = poll().chartersAt(unsaved);
      held.values()
          .removeIf(peer ->
              peer.charters().stream()
                  .noneMatch(it -> Charters.covers(it.getBody(), changed.getBody())));
      held.values().stream().filter(HeldCharters::areOnDisk).forEach(it -> savers.add(it.peer()));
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
