package quarry.core.stealing;

import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.wire.Submission;

/**
 * What the search for work needs to know of this peer's tasks and cores. It may be called from
 * inside {@link WorkMatcher#changed}, and may call that back.
 */
public interface Workload {
  /** Whether a backup will do for a thief, and on what kind of core. */
  enum Backups {
    NONE,
    /** The core leaves other work, since the job's researcher is owed it. */
    ON_BUSY_CORE,
    ON_IDLE_CORE,
    /** Another of the thief's idle cores has just been given a task. */
    ON_FURTHER_CORE
  }

  /**
   * One job's ready tasks that no core here can start now.
   *
   * @param backups second runs of late loans, and speculative tasks: only worth a core that has
   *     nothing else to do
   * @param unheld how many of both kinds no peer has, and so are no second runs
   * @param seats how many of the backups are free seats in a team, each for one core
   */
  record Surplus(Demand demand, int tasks, int backups, int unheld, int seats) {}

  /** One entry for each job that has any. */
  List<Surplus> surplus();

  /** How many cores have nothing to run, less the loans whose code is still on its way. */
  int idleSlots();

  /** How many busy cores would pause a short check of the job for a loan of it. */
  default int slotsYieldingTo(Hash job) {
    return 0;
  }

  /** The fuel that the job's steps have lately burnt here in a millisecond, or 0. */
  default long speedOn(Hash job) {
    return 0;
  }

  /**
   * Whether a loan of the job has all the cores that it can get, and is about to give its result.
   */
  default boolean isFilledBriefly(Hash job) {
    return false;
  }

  /** A guess at how long a new loan would wait for a core: the age of the youngest step. */
  long waitMs();

  /** How long the latest step or check here took, leaving out those that needed no core. */
  long lastStepMs();

  /** Whether it would start a new loan soon. Not while paused, or far ahead of its checks. */
  boolean accepting();

  /** The most memory that a task can have here. It is lent no job that declares more. */
  int heapMib();

  /** Which tasks have the memory to start now. */
  default Room room() {
    return Room.of(heapMib());
  }

  /** Whose step or check each busy core runs now: one entry for each core. */
  List<Demand> running();

  /** Whether a job that has had so much has a worker here, or may have one now. */
  default boolean admits(OwnerId researcher, long attainedMicros) {
    return true;
  }

  /** Whether a running step would pause now for a task of such a job. */
  boolean yieldsTo(OwnerId researcher, int priority, long attainedMicros);

  /**
   * Sends the thief a loan of the job's best task to give away, if there is one that it may have. A
   * thief may give it straight back, when its core has found other work meanwhile. That is routine,
   * and the task is simply ready again.
   */
  boolean lend(Identity thief, Job job, Backups backups);

  /**
   * Tasks of this job are likely to come soon, so its code is worth loading. The submission is as a
   * peer sent it, and not verified.
   */
  void prepare(Submission submission, PeerId source);

  /**
   * {@link WorkMatcher#thievesWaiting} has risen above the ready tasks, so a cut would be taken.
   */
  void thievesArrived();
}
