package quarry.core.members;

import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;

/** What this peer knows of one neighbour, or of a peer that it has asked to be one. */
final class Neighbour {
  /** Why this end wants the link. */
  enum Purpose {
    /** To the next live peer in the list, so that everyone is watched by someone. */
    RING,
    /** To a random peer, so that news crosses the grid in a few hops. */
    SHORTCUT,
    /** To a contact or a peer thought dead, for as long as it takes to compare lists. */
    VISIT,
    /** From an unlisted peer to one of its registrars. */
    REGISTRAR,
    /** Only the other end wants it. */
    NONE
  }

  final PeerId peer;
  Purpose purpose;

  /** Null until the other end has answered. */
  @Nullable OwnerId owner;

  /** Whether it says that it has the list. */
  boolean settled;

  /** How many entries it last said that a large list has. */
  int listSize;

  /** Whether the other end opened it as a shortcut. */
  boolean optional;

  /** Its latest figure for {@link UnlistedEstimate}. */
  int headcount;

  boolean wantedThere;
  boolean suspected;
  int reopenings;
  int beatMs;
  long heardMs;
  long chosenMs;

  /** When its list was last seen to equal this peer's. */
  long agreedMs = Long.MIN_VALUE;

  /** How many peers were alive when it was chosen. */
  int chosenAmong;

  Neighbour(PeerId peer, Purpose purpose) {
    this.peer = peer;
    this.purpose = purpose;
  }

  boolean isOpen() {
    return owner != null;
  }
}
