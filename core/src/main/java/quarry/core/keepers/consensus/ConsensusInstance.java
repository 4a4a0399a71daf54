package quarry.core.keepers.consensus;

import java.util.List;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Ballot;
import quarry.wire.Lock;
import quarry.wire.Stand;
import quarry.wire.ViewChange;

/** One committee's run of consensus: who leads each view, and which proofs hold in it. */
record ConsensusInstance(Hash id, Committee committee) {
  static final int NO_LOCK = -1;

  private static final int MAX_STAND_BYTES = 32 << 10;

  static int viewOf(Stand stand) {
    return stand.hasEntry() ? stand.getEntry().getView() + 1 : 0;
  }

  static int lockViewOf(Stand stand) {
    return stand.hasLock() ? stand.getLock().getView() : NO_LOCK;
  }

  int size() {
    return committee.shape().size();
  }

  int quorum() {
    return committee.shape().quorum();
  }

  /** View 0 has no leader: each keeper votes for what it has, which is usually the same. */
  int leaderOf(int view) {
    return Math.floorMod(id.a() / 2 + view, size());
  }

  /** Throws {@link Malformed} unless every vote and proof in the seat's stand holds. */
  void verify(int seat, Stand stand) {
    Malformed.unless(stand.getSerializedSize() <= MAX_STAND_BYTES, "a stand is too large");
    int view = viewOf(stand);
    if (stand.hasEntry()) {
      verify(stand.getEntry());
    }
    if (stand.hasLock()) {
      verify(stand.getLock(), view);
    }
    if (stand.hasPrepare()) {
      Stand.Choice prepare = stand.getPrepare();
      committee.verify(
          seat,
          Statements.prepare(id, view, Hash.from(prepare.getMotion())),
          prepare.getSignature());
    }
    if (stand.hasCommit()) {
      Stand.Choice commit = stand.getCommit();
      committee.verify(
          seat,
          Statements.commit(id, commit.getView(), Hash.from(commit.getMotion())),
          commit.getSignature());
    }
    if (!stand.getTimeout().isEmpty()) {
      committee.verify(seat, Statements.timeout(id, view, lockViewOf(stand)), stand.getTimeout());
    }
  }

  private void verify(Lock lock, int latestView) {
    Malformed.unless(lock.getView() <= latestView, "a lock is from a later view");
    committee.requireQuorum(
        lock.getPreparesList(),
        Statements.prepare(id, lock.getView(), Hash.from(lock.getMotion())));
  }

  private void verify(ViewChange change) {
    List<Ballot> timeouts = change.getTimeoutsList();
    List<Integer> lockViews = change.getLockViewsList();
    Malformed.unless(
        timeouts.size() == quorum() && lockViews.size() == quorum(), "too few keepers timed out");
    List<Integer> seats = timeouts.stream().map(Ballot::getSeat).toList();
    committee.count(
        timeouts,
        seat -> Statements.timeout(id, change.getView(), lockViews.get(seats.indexOf(seat))));
    int shown = change.hasLock() ? change.getLock().getView() : NO_LOCK;
    Malformed.unless(
        lockViews.stream().allMatch(lockView -> lockView <= shown), "a view change hides a lock");
    if (change.hasLock()) {
      verify(change.getLock(), change.getView());
    }
  }
}
