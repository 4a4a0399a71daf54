package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import quarry.wire.TeamNote;

/** What a captain knows of a worker that has seats in its team. */
final class Hand {
  /** Leaves that a hand is to search in turn. The times are the captain's. */
  record Errand(int id, List<Top.Node> leaves, int millis, long dueNanos) {}

  /** Empty for the captain's own worker. */
  final ByteString peer;

  final long owner;

  /** One bit, which marks where in the top it has worked. Several hands may have the same. */
  final long mark;

  final List<Errand> errands = new ArrayList<>();
  int term = Team.newTerm();

  /** That of its last report in this term. */
  int serial;

  /** 0 until it has reported in this term. */
  int seats;

  long heardNanos;

  /** How many of the shared claims it has been sent. */
  long sentClaims;

  long claims;

  /** In this term. The first few are all audited. */
  int answers;

  /**
   * How often it was late, or stuck where the captain was not, and how long it sits out for that.
   */
  int lapses;

  long benchedUntilNanos;

  /** What it is to be told next. */
  TeamNote.Brief.Builder brief = TeamNote.Brief.newBuilder();

  boolean isBriefDue;

  Hand(ByteString peer, long owner, int number, long nowNanos) {
    this.peer = peer;
    this.owner = owner;
    mark = 1L << number;
    benchedUntilNanos = nowNanos;
    heardNanos = nowNanos;
  }

  boolean isRemote() {
    return !peer.isEmpty();
  }

  /** Frees the errand's leaves for others. */
  void release(Errand errand) {
    errands.remove(errand);
    errand.leaves.forEach(leaf -> leaf.isRunning = false);
  }

  void drop(Errand errand) {
    release(errand);
    brief.addDropped(errand.id);
    isBriefDue = true;
  }

  void dropAll() {
    List.copyOf(errands).forEach(this::drop);
  }

  /** It must forget what it has claimed and heard. The last term may have blamed the wrong hand. */
  void beginTerm(int newTerm) {
    dropAll();
    brief.clearErrands();
    term = newTerm;
    serial = 0;
    seats = 0;
    answers = 0;
    isBriefDue = true;
  }
}
