package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.runtime.codec.Fingerprint;
import quarry.wire.Note;
import quarry.wire.TeamNote;

/**
 * This worker's part in the team that searches one game. Its seats share it, and it outlasts their
 * steps. They believe the captain that the latest of them names, who may be in this worker too.
 */
final class Team {
  /** An empty {@code peer} is this worker. */
  record Heard(ByteString peer, long owner, TeamNote note) {}

  record Given(TeamNote.Errand errand, int term) {}

  /** A note takes at most 64 KiB. */
  static final int MAX_CLAIMS_PER_NOTE = 2000;

  private static final int MAX_QUEUED = 4 * Conference.SEATS;

  private static final int MAX_UNCONFIRMED = 128;

  /** Idle seats ask for work this often, until the captain knows of them all. */
  private static final long ASK_NANOS = 100 * Timer.MS;

  /** From then on they only show that they are still there. */
  private static final long REMIND_NANOS = 5 * ASK_NANOS;

  private final long search;
  final Fingerprint.Secret secret;
  final BlockingQueue<Heard> reports = new LinkedBlockingQueue<>(MAX_QUEUED);
  volatile @Nullable Captain captain;

  private final Tables tables;
  private final long salt = ThreadLocalRandom.current().nextLong();
  private final ArrayDeque<TeamNote.Errand> errands = new ArrayDeque<>();
  private final Set<Integer> running = ConcurrentHashMap.newKeySet();
  private List<Claim> untold = new ArrayList<>();

  /** The claims of its latest reports, which the captain is not known to have. */
  private final ArrayDeque<List<Claim>> unconfirmed = new ArrayDeque<>();

  private volatile int term = newTerm();
  private volatile int effort = Claims.FIRST_EFFORT;

  /** Empty if it is this one. */
  private ByteString captainsPeer = ByteString.EMPTY;

  private long askedNanos = System.nanoTime() - ASK_NANOS;
  private int serial;
  private int seats;

  // The seats that its last report told of, and whether a brief has come since.
  private int toldSeats;
  private boolean isAnswered;

  /** Whether this captain has sent any brief. Until then it may not be ready for claims. */
  private boolean isBriefed;

  Team(Hash name, Tables tables) {
    this.tables = tables;
    search = name.a();
    secret = Fingerprint.Secret.draw(new Random(name.b()));
  }

  static int newTerm() {
    return ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
  }

  int term() {
    return term;
  }

  int effort() {
    return effort;
  }

  /** Roughly, since a step may be changing them. */
  int claimsHeld() {
    Captain own = captain;
    return own == null ? 0 : own.claims.size();
  }

  Hearsay hearsay() {
    return new Hearsay(tables, salt);
  }

  synchronized void tell(int inTerm, Claim claim) {
    if (inTerm == term) {
      untold.add(claim);
    }
  }

  synchronized List<Claim> takeUntold() {
    List<Claim> claims = untold;
    untold = new ArrayList<>();
    return claims;
  }

  synchronized int serial() {
    return serial;
  }

  /** The captain is at that peer, or if that is empty, in this worker. */
  synchronized void follow(ByteString peer) {
    Captain own = captain;
    if (!peer.equals(captainsPeer) && (peer.isEmpty() || own == null || !own.lock.isLocked())) {
      captainsPeer = peer;
      askedNanos = System.nanoTime() - REMIND_NANOS;
      errands.clear();
      running.clear();
      isBriefed = false;
      // The last captain may have left its claims to this one before those came.
      for (; !unconfirmed.isEmpty(); serial--) {
        untold.addAll(0, unconfirmed.removeLast());
      }
    }
  }

  synchronized void enter(int newTerm, int claimEffort) {
    effort = Math.clamp(claimEffort, Claims.FIRST_EFFORT, Claim.MAX_EFFORT);
    if (newTerm != term) {
      term = newTerm;
      serial = 0;
      askedNanos = System.nanoTime() - REMIND_NANOS;
      untold.clear();
      unconfirmed.clear();
      errands.clear();
    }
  }

  void hear(Heard heard, Consumer<Note> post) {
    Captain own = captain;
    if (heard.note.hasBrief()) {
      brief(heard.peer, heard.note);
    } else if (own != null && heard.note.hasWanted()) {
      own.bequeath(heard, post);
    } else if (own != null) {
      var _ = reports.offer(heard);
    }
  }

  synchronized void brief(ByteString peer, TeamNote note) {
    if (!peer.equals(captainsPeer)) {
      return;
    }
    TeamNote.Brief brief = note.getBrief();
    isAnswered = true;
    isBriefed = true;
    enter(note.getTerm(), brief.getEffort());
    confirm(brief.getSerial());
    Hearsay hearsay = hearsay();
    Claim.allIn(note).forEach(claim -> hearsay.put(claim, term));
    errands.removeIf(errand -> brief.getDroppedList().contains(errand.getId()));
    brief.getDroppedList().forEach(running::remove);
    brief.getErrandsList().stream().limit(MAX_QUEUED - errands.size()).forEach(errands::add);
    notifyAll();
  }

  private void confirm(int upToSerial) {
    while (!unconfirmed.isEmpty() && serial - unconfirmed.size() < upToSerial) {
      unconfirmed.removeFirst();
    }
  }

  void send(ByteString peer, TeamNote.Builder note, Consumer<Note> post) {
    ByteString body = note.setSearch(search).build().toByteString();
    post.accept(Note.newBuilder().setPeer(peer).setBody(body).build());
  }

  synchronized void seat(int change) {
    seats += change;
  }

  /** With no errand at hand it asks for one, and waits a moment. */
  @SuppressWarnings("WaitNotInLoop") // The seat loops, and heeds a pause in between.
  synchronized @Nullable Given nextErrand(Consumer<Note> post) throws InterruptedException {
    if (errands.isEmpty()) {
      boolean isKnown = isAnswered && seats <= toldSeats;
      if (System.nanoTime() - askedNanos >= (isKnown ? REMIND_NANOS : ASK_NANOS)) {
        send(TeamNote.Report.newBuilder(), post);
      }
      wait(2);
    }
    TeamNote.Errand errand = errands.poll();
    if (errand == null) {
      return null;
    }
    running.add(errand.getId());
    return new Given(errand, term);
  }

  boolean isDropped(TeamNote.Errand errand) {
    return !running.contains(errand.getId());
  }

  synchronized void report(int inTerm, TeamNote.Report.Builder report, Consumer<Note> post) {
    running.remove(report.getErrand());
    while (inTerm == term
        && isBriefed
        && !captainsPeer.isEmpty()
        && untold.size() > MAX_CLAIMS_PER_NOTE) {
      send(TeamNote.Report.newBuilder(), post);
    }
    if (inTerm == term) {
      send(report, post);
    }
  }

  private void send(TeamNote.Report.Builder report, Consumer<Note> post) {
    askedNanos = System.nanoTime();
    toldSeats = seats;
    isAnswered = false;
    TeamNote.Builder note = TeamNote.newBuilder().setTerm(term);
    if (captainsPeer.isEmpty()) {
      // That captain takes the claims itself.
      hear(new Heard(captainsPeer, 0, note.setReport(report.setSeats(seats)).build()), post);
      return;
    }
    // One that only asks for work may not have been heard yet.
    boolean tells = isBriefed && (report.getErrand() != 0 || untold.size() > MAX_CLAIMS_PER_NOTE);
    List<Claim> told = untold.subList(0, tells ? Math.min(untold.size(), MAX_CLAIMS_PER_NOTE) : 0);
    if (!told.isEmpty()) {
      unconfirmed.add(List.copyOf(told));
      confirm(++serial - MAX_UNCONFIRMED);
    }
    told.forEach(claim -> claim.addTo(note));
    told.clear();
    send(captainsPeer, note.setReport(report.setSerial(serial).setSeats(seats)), post);
  }
}
