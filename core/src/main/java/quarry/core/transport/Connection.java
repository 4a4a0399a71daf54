package quarry.core.transport;

import quarry.core.identity.PeerId;

/** One end of a link between two peers, as routing sees it. {@code F} is the type of its frames. */
public interface Connection<F> {
  PeerId peer();

  /** Tells the processes at the other end apart. */
  long instance();

  boolean wasDialledHere();

  long ageMs();

  int idleTicks();

  /** Whether the other end has been silent for too long after a frame. */
  boolean isSuspect();

  boolean isCrowded();

  /** Whether the other end seems to have ended it for lack of room. */
  boolean wasDisplaced();

  void send(F frame);

  /** Ends it without loss. */
  void retire();
}
