package quarry.core.stealing;

import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.wire.Progress;

/** Brings idle cores and ready tasks together, and decides whose turn it is. */
public interface WorkMatcher {
  /**
   * Something that {@link Workload} reports may have changed. Called after nearly every step, and
   * never in the middle of a change, since it may lend tasks at once.
   */
  void changed();

  /**
   * Whether this peer wants a loan that has just come from the lender, which it does not count yet.
   * Each true answer uses one request up. After a false one, the loan goes back at once.
   */
  boolean claimAsked(PeerId lender);

  /** A loan arrived and was accepted. {@link #changed} follows. */
  void borrowed(Identity lender, Job job);

  /**
   * This peer has taken on a job's root task, whose code it has. Idle peers are called together, so
   * that they are ready when it splits. {@link #changed} follows.
   */
  void gather(Demand demand);

  /**
   * How many cores elsewhere are known to wait for a task from here. Steps are worth cutting at
   * once while it exceeds the ready tasks. Each task that is then lent lowers it.
   */
  int thievesWaiting();

  /**
   * A free core runs a ready task of the researcher who has the lowest rank at that moment, and of
   * their job that is first {@link Demand#IN_TURN}.
   */
  long rank(OwnerId researcher);

  /** How many peers have idle cores pledged to this one. */
  default int pledgingPeers() {
    return 0;
  }

  /** Whether a peer that runs the job clearly faster has an idle core pledged to this one. */
  default boolean isOutrun(Job job) {
    return false;
  }

  /** A result of the job is about to go to the lender. Says how many more cores it pledges. */
  default int pledgeTo(PeerId lender, Job job) {
    return 0;
  }

  /** A holder's result has pledged so many more cores. {@link #changed} follows. */
  default void freed(Identity holder, int cores) {}

  /** Whether the job's root should run here, rather than wait for a peer with a warm worker. */
  default boolean isWorthHosting(Demand demand) {
    return true;
  }

  /** The other peers that seem to have a worker for the researcher. */
  default List<PeerId> warmFor(OwnerId researcher) {
    return List.of();
  }

  /** Those of them that seem to have loaded this job too, if the researcher has several. */
  default List<PeerId> loadedFor(Job job) {
    return List.of();
  }

  /** The peer is being sent the researcher's work. Says for how long it may yet be starting. */
  default long sendsTo(PeerId peer, Job job) {
    return 0;
  }

  /** The peer has lent this one a task that it spawned, so it has a worker for the researcher. */
  default void hosts(PeerId peer, Job job) {}

  /** The peer has not taken the work that it was sent. */
  default void refusedBy(PeerId peer, OwnerId researcher) {}

  /** Whether the grid has more peers than can all keep in touch. */
  default boolean isGridLarge() {
    return false;
  }

  /** Whether so many researchers share a large grid that a peer had best serve only a few. */
  default boolean isGridDivided() {
    return false;
  }

  /** This peer has a batch of the researcher's, so it should know of their other hosts. */
  default void needsCheckers(OwnerId researcher) {}

  /** Whether this peer has lately run the researcher's tasks, and not only checked them. */
  default boolean isHosting(OwnerId researcher) {
    return false;
  }

  /**
   * This peer has taken a check from that one, which so has tasks of a job whose files are here.
   */
  default void checksFor(PeerId host, Job job) {}

  /** The cores at work in the grid and for the researcher, or none if the census has not told. */
  default Progress.Rivals.Builder rivalsOf(OwnerId researcher) {
    return Progress.Rivals.newBuilder();
  }

  /** How many cores work for the researcher. Where the census has not told, it guesses high. */
  default int likelyCores(OwnerId researcher) {
    return 0;
  }

  /** Whether the researcher has clearly more of the grid than others who want it. */
  boolean isRich(OwnerId researcher);

  /** Whether the researcher has less than others who want the grid. */
  default boolean isOwed(OwnerId researcher) {
    return false;
  }
}
