package quarry.core.keepers.consensus;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Signer;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Invariant;
import quarry.model.Hash;
import quarry.wire.Ballot;
import quarry.wire.Decision;
import quarry.wire.Lock;
import quarry.wire.Motion;
import quarry.wire.Stand;
import quarry.wire.ViewChange;
import quarry.wire.Votes;

/**
 * One keeper's part in single-decree Byzantine consensus: prepare, lock and commit, with a view
 * change after a timeout. It has no clock, disk or network. Its driver must store {@link #unsaved}
 * before it sends {@link #stand}. Prepare votes are not stored: after a restart, a keeper skips
 * every view that it may have voted in.
 */
public final class ConsensusReplica {
  /** The motions that this keeper has seen and found well formed. */
  interface Agenda {
    @Nullable Motion find(Hash motion);

    /** Whether this keeper would vote for it of its own accord. */
    boolean accepts(Hash motion);

    @Nullable Hash favourite();
  }

  private final ConsensusInstance consensusInstance;
  private final int self;
  private final Signer signer;
  private final Agenda agenda;

  // By seat. All but the commits are of the present view.
  private final Map<Integer, Stand> prepares = new TreeMap<>();
  private final Map<Integer, Stand> timeouts = new TreeMap<>();
  private final Map<Integer, Stand.Choice> commits = new TreeMap<>();
  private final BitSet closedSeats = new BitSet();
  private final BitSet behindSeats = new BitSet();

  private Votes votes;
  private @Nullable Votes saved;

  /** What a restart finds may come from a write that was cut short before it outdated backups. */
  private boolean unconfirmed;

  private @Nullable CatchUp catchUp;
  private int firstSafeView;

  /**
   * @param stored what the disk holds, or null if it has nothing
   * @param catchUp null if this keeper cannot have voted before
   */
  ConsensusReplica(
      ConsensusInstance consensusInstance,
      int self,
      Signer signer,
      Agenda agenda,
      @Nullable Votes stored,
      @Nullable CatchUp catchUp) {
    this.consensusInstance = consensusInstance;
    this.self = self;
    this.signer = signer;
    this.agenda = agenda;
    this.catchUp = catchUp;
    saved = stored;
    votes = stored == null ? Votes.getDefaultInstance() : stored;
    if (catchUp != null) {
      unconfirmed = true;
      close();
    }
  }

  int view() {
    return votes.hasEntry() ? votes.getEntry().getView() + 1 : 0;
  }

  Stand.Status status() {
    if (catchUp == null) {
      return Stand.Status.VOTING;
    }
    if (saved == null) {
      return Stand.Status.BLANK;
    }
    return votes.getRestored() ? Stand.Status.RESTORED : Stand.Status.BEHIND;
  }

  @Nullable Motion motion(ByteString hash) {
    if (votes.hasLock() && votes.getLock().getMotion().equals(hash)) {
      return votes.getLockMotion();
    }
    if (votes.getEntry().hasLock() && votes.getEntry().getLock().getMotion().equals(hash)) {
      return votes.getEntryMotion();
    }
    return agenda.find(Hash.from(hash));
  }

  /**
   * Takes in another keeper's verified stand. Returns false, and ignores it, if it shows a lock on
   * a motion that is not at hand: a view that had to be about that motion could never end.
   */
  boolean hear(int seat, Stand stand) {
    // Looked up first, since it may be at hand only as the motion of the view that is being left.
    Motion locked = stand.hasLock() ? motion(stand.getLock().getMotion()) : null;
    if ((stand.hasLock() && locked == null)
        || (stand.getEntry().hasLock() && motion(stand.getEntry().getLock().getMotion()) == null)) {
      return false;
    }
    if (ConsensusInstance.viewOf(stand) > view()) {
      enter(stand.getEntry());
    }
    if (catchUp != null) {
      if (locked != null && ConsensusInstance.lockViewOf(stand) > lockView()) {
        lock(stand.getLock(), locked);
      }
      catchUp.hear(status(), seat, stand);
    }
    note(seat, stand);
    return true;
  }

  /** Casts every vote that is due. */
  void step() {
    if (catchUp != null) {
      if (!catchUp.isComplete(status(), view())) {
        return;
      }
      firstSafeView = catchUp.firstSafeView();
      if (status() != Stand.Status.BEHIND) {
        votes = votes.toBuilder().clearRestored().setRefilledAtView(firstSafeView - 1).build();
      }
      catchUp = null;
    }
    do {
      // At least one of them is honest, and waiting for this keeper's own timer gains nothing.
      if (closedSeats.cardinality() > consensusInstance.committee().shape().lying()) {
        close();
      }
      if (!votes.getClosed()) {
        prepare();
        commit();
      } else if (!timeouts.containsKey(self)) {
        Hash digest = Statements.timeout(consensusInstance.id(), view(), lockView());
        timeouts.put(self, stand().setTimeout(sign(digest)).build());
      }
    } while (changeView());
  }

  /** Gives up on the present view. */
  void close() {
    if (!votes.getClosed()) {
      votes = votes.toBuilder().setClosed(true).build();
    }
  }

  /** Whether the present view ought to end, one way or the other. */
  boolean isPending() {
    return catchUp != null
        || !behindSeats.isEmpty()
        || votes.hasLock()
        || votes.getEntry().hasLock()
        || agenda.favourite() != null;
  }

  /** The seat that the present view is waiting for, or -1. */
  int awaitedLeader() {
    int leader = consensusInstance.leaderOf(view());
    return view() == 0 || leader == self || prepares.containsKey(leader) ? -1 : leader;
  }

  /** A quorum has held the job, so its owner may have been told that it is saved. */
  void noteQuorum() {
    if (!hasSeenQuorum()) {
      votes = votes.toBuilder().setQuorumSeen(true).build();
    }
  }

  void noteSave() {
    if (!votes.getSaveSeen()) {
      votes = votes.toBuilder().setSaveSeen(true).build();
    }
  }

  void setValueLoose(boolean loose) {
    if (votes.getValueIsLoose() != loose) {
      votes = votes.toBuilder().setValueIsLoose(loose).build();
    }
  }

  boolean hasSeenQuorum() {
    return votes.getQuorumSeen() || view() > 0 || votes.hasLock();
  }

  boolean hasClosed(int seat) {
    return closedSeats.get(seat);
  }

  @Nullable Votes unsaved() {
    return status() == Stand.Status.BLANK || (votes.equals(saved) && !unconfirmed) ? null : votes;
  }

  void markSaved(Votes written) {
    saved = written;
    unconfirmed = false;
  }

  Stand.Builder stand() {
    Stand.Builder stand = Stand.newBuilder().setStatus(status()).setClosed(votes.getClosed());
    stand.setRefilling(view() < votes.getRefilledAtView());
    if (votes.hasEntry()) {
      stand.setEntry(votes.getEntry());
    }
    // Nobody needs the lock while view 0 goes well, and it is most of the message.
    if (votes.hasLock() && (votes.getClosed() || view() > 0)) {
      stand.setLock(votes.getLock());
    }
    if (catchUp != null) {
      stand.setChallenge(catchUp.challenge());
    }
    Stand prepare = prepares.get(self);
    if (prepare != null) {
      stand.setPrepare(prepare.getPrepare());
    }
    Stand.Choice commit = commits.get(self);
    if (commit != null) {
      stand.setCommit(commit);
    }
    return stand.setTimeout(timeouts.getOrDefault(self, Stand.getDefaultInstance()).getTimeout());
  }

  @Nullable Decision decision() {
    Map<Integer, Stand.Choice> cast = new TreeMap<>(commits);
    if (unsaved() != null) {
      cast.remove(self);
    }
    for (Stand.Choice choice : cast.values()) {
      List<Ballot> ballots = quorumFor(choice, cast);
      Motion motion = ballots.isEmpty() ? null : motion(choice.getMotion());
      if (motion != null) {
        return Decision.newBuilder()
            .setMotion(motion)
            .setView(choice.getView())
            .addAllCommits(ballots)
            .build();
      }
    }
    return null;
  }

  private void note(int seat, Stand stand) {
    if (stand.hasCommit()) {
      commits.merge(seat, stand.getCommit(), (a, b) -> a.getView() >= b.getView() ? a : b);
    }
    if (ConsensusInstance.viewOf(stand) != view()) {
      return;
    }
    if (stand.hasPrepare()) {
      prepares.putIfAbsent(seat, stand);
    }
    if (!stand.getTimeout().isEmpty()) {
      timeouts.putIfAbsent(seat, stand);
    }
    if (stand.getClosed()) {
      closedSeats.set(seat);
    }
    behindSeats.set(seat, stand.getStatus() != Stand.Status.VOTING);
  }

  private void prepare() {
    ByteString motion = prepares.containsKey(self) ? null : choose();
    if (motion != null) {
      Hash digest = Statements.prepare(consensusInstance.id(), view(), Hash.from(motion));
      prepares.put(self, Stand.newBuilder().setPrepare(choice(motion, digest)).build());
    }
  }

  private @Nullable ByteString choose() {
    int leader = consensusInstance.leaderOf(view());
    if (view() == 0 || leader == self) {
      if (votes.getEntry().hasLock()) {
        return votes.getEntry().getLock().getMotion();
      }
      Hash favourite = agenda.favourite();
      return favourite == null ? null : favourite.bytes();
    }
    Stand proposal = prepares.get(leader);
    if (proposal == null) {
      return null;
    }
    ByteString motion = proposal.getPrepare().getMotion();
    boolean justified =
        proposal.getEntry().hasLock()
            ? proposal.getEntry().getLock().getMotion().equals(motion)
            : agenda.accepts(Hash.from(motion));
    return justified ? motion : null;
  }

  private void commit() {
    if (lockView() == view() || prepares.size() < consensusInstance.quorum()) {
      return;
    }
    Map<Integer, Stand.Choice> cast = new TreeMap<>();
    prepares.forEach(
        (seat, stand) -> cast.put(seat, stand.getPrepare().toBuilder().setView(view()).build()));
    for (Stand.Choice choice : cast.values()) {
      List<Ballot> ballots = quorumFor(choice, cast);
      ByteString motion = choice.getMotion();
      Motion prepared = ballots.isEmpty() ? null : motion(motion);
      if (prepared != null) {
        lock(
            Lock.newBuilder().setView(view()).setMotion(motion).addAllPrepares(ballots).build(),
            prepared);
        Hash digest = Statements.commit(consensusInstance.id(), view(), Hash.from(motion));
        commits.put(self, choice(motion, digest));
        return;
      }
    }
  }

  private boolean changeView() {
    if (timeouts.size() < consensusInstance.quorum()) {
      return false;
    }
    ViewChange.Builder change = ViewChange.newBuilder().setView(view());
    int latest = ConsensusInstance.NO_LOCK;
    for (Map.Entry<Integer, Stand> timeout : timeouts.entrySet()) {
      Stand stand = timeout.getValue();
      boolean usable = !stand.hasLock() || motion(stand.getLock().getMotion()) != null;
      if (usable && change.getTimeoutsCount() < consensusInstance.quorum()) {
        change.addTimeouts(ballot(timeout.getKey(), stand.getTimeout()));
        change.addLockViews(ConsensusInstance.lockViewOf(stand));
        if (ConsensusInstance.lockViewOf(stand) > latest) {
          latest = ConsensusInstance.lockViewOf(stand);
          change.setLock(stand.getLock());
        }
      }
    }
    if (change.getTimeoutsCount() < consensusInstance.quorum()) {
      return false;
    }
    enter(change.build());
    return true;
  }

  private void enter(ViewChange change) {
    Votes.Builder next = votes.toBuilder().setEntry(change).clearEntryMotion();
    if (change.hasLock()) {
      next.setEntryMotion(Objects.requireNonNull(motion(change.getLock().getMotion())));
    }
    votes = next.setClosed(catchUp != null || change.getView() + 1 < firstSafeView).build();
    prepares.clear();
    timeouts.clear();
    closedSeats.clear();
    behindSeats.clear();
  }

  private void lock(Lock lock, Motion motion) {
    votes = votes.toBuilder().setLock(lock).setLockMotion(motion).build();
  }

  private int lockView() {
    return votes.hasLock() ? votes.getLock().getView() : ConsensusInstance.NO_LOCK;
  }

  /** A quorum's ballots for the choice's motion and view, or none. */
  private List<Ballot> quorumFor(Stand.Choice choice, Map<Integer, Stand.Choice> cast) {
    List<Ballot> ballots = new ArrayList<>();
    cast.forEach((seat, other) -> {
      if (other.getView() == choice.getView() && other.getMotion().equals(choice.getMotion())) {
        ballots.add(ballot(seat, other.getSignature()));
      }
    });
    return ballots.size() < consensusInstance.quorum()
        ? List.of()
        : ballots.subList(0, consensusInstance.quorum());
  }

  private Stand.Choice choice(ByteString motion, Hash digest) {
    return Stand.Choice.newBuilder()
        .setView(view())
        .setMotion(motion)
        .setSignature(sign(digest))
        .build();
  }

  private ByteString sign(Hash digest) {
    return signer.sign(digest).getBytes();
  }

  public static Ballot ballot(int seat, ByteString signature) {
    return Ballot.newBuilder().setSeat(seat).setSignature(signature).build();
  }

  void checkInvariants() {
    Invariant.holds(lockView() <= view(), "no lock is of a later view");
    Invariant.holds(
        catchUp == null || (votes.getClosed() && !prepares.containsKey(self)),
        "a keeper does not vote while it catches up");
    Stand.Choice own = commits.get(self);
    Invariant.holds(
        own == null
            || (own.getView() == lockView() && own.getMotion().equals(votes.getLock().getMotion())),
        "a keeper commits only what it has locked");
  }
}
