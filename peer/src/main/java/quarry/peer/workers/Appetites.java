package quarry.peer.workers;

import java.util.LinkedHashMap;
import quarry.core.job.Job;
import quarry.model.Hash;

/** How much heap one step of each job needs, by its own word and by what happened here. */
final class Appetites {
  private static final int MAX_JOBS = 1024;

  /** What is known of a job that has filled a worker, or was suspected of that. */
  private static final class Known {
    int deaths;
    int needMiB;
    boolean onTrial;
    boolean crowds;
  }

  private final int heapMiB;

  /** The job that was blamed longest ago is first. */
  private final LinkedHashMap<Hash, Known> jobs = new LinkedHashMap<>();

  Appetites(int heapMiB) {
    this.heapMiB = heapMiB;
  }

  /** 0 for most jobs, which are not counted. */
  int needMiB(Job job) {
    Known known = jobs.get(job.id());
    int learnt = known == null ? 0 : known.onTrial ? heapMiB : known.needMiB;
    return Math.clamp(Math.max(declaredMiB(job), learnt), 0, heapMiB);
  }

  static long declaredMiB(Job job) {
    return Integer.toUnsignedLong(job.body().getMemoryMib());
  }

  /** Whether its steps stay out of the shared worker, whose collections they would make long. */
  boolean isLarge(Job job) {
    Known known = jobs.get(job.id());
    return needMiB(job) > smallMiB() || (known != null && known.crowds);
  }

  /** It is large from now on, though its steps may well fit side by side. */
  void crowds(Job job) {
    known(job).crowds = true;
  }

  /** Whether a step of the job fits in a worker whose steps need so much. */
  boolean fits(Job job, int usedMiB) {
    return fitsHeapOf(heapMiB, job, usedMiB);
  }

  /** The same for a worker that has only a part of the memory. */
  boolean fitsHeapOf(int mib, Job job, int usedMiB) {
    return needMiB(job) <= usableMiB(mib) - usedMiB;
  }

  /** At least 1. */
  int stepsThatFit(Job job) {
    return isLarge(job) ? Math.max(1, leftMiB(0) / Math.max(1, needMiB(job))) : Integer.MAX_VALUE;
  }

  /**
   * What a job may declare and still run, in the shared worker or beside steps that need so much.
   */
  int freeMiB(int usedMiB) {
    return usedMiB == 0 ? heapMiB : Math.max(smallMiB(), leftMiB(usedMiB));
  }

  private int leftMiB(int usedMiB) {
    return usableMiB(heapMiB) - usedMiB;
  }

  /** A collector needs some of the heap for itself. */
  private static int usableMiB(int mib) {
    return mib - mib / 8;
  }

  /** Its steps run alone until one has shown what it needs. */
  void suspect(Job job) {
    Known known = known(job);
    known.deaths += known.onTrial ? 0 : 1;
    known.onTrial = true;
  }

  /** Whether nothing has shown that it takes more than {@link #needMiB}. */
  boolean isSureOf(Job job) {
    Known known = jobs.get(job.id());
    return known == null || !(known.onTrial || known.crowds);
  }

  boolean isOnTrial(Job job) {
    Known known = jobs.get(job.id());
    return known != null && known.onTrial;
  }

  /**
   * A step has run alone and held at most so much. After a second death the job is large whatever
   * that says, and its need doubles with each, so the deaths soon end.
   */
  void measured(Job job, int peakMiB) {
    Known known = known(job);
    int leastMiB = known.deaths > 1 ? Math.max(2 * known.needMiB, smallMiB() + 1) : known.needMiB;
    known.needMiB = Math.min(heapMiB, Math.max(peakMiB + peakMiB / 8, leastMiB));
    known.onTrial = false;
  }

  private int smallMiB() {
    return heapMiB / 16;
  }

  private Known known(Job job) {
    Known known = jobs.getOrDefault(job.id(), new Known());
    jobs.putLast(job.id(), known);
    if (jobs.size() > MAX_JOBS) {
      jobs.pollFirstEntry();
    }
    return known;
  }
}
