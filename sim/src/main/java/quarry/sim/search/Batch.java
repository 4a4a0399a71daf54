package quarry.sim.search;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import quarry.core.identity.OwnerId;
import quarry.core.job.Job;
import quarry.core.stealing.Demand;
import quarry.model.Hasher;
import quarry.wire.Submission;

/** A job without joins or values: a tree that splits unevenly down to leaves that take time. */
public final class Batch {
  /** So many of a batch's leaves. */
  record Piece(Batch batch, long leaves) {}

  final Job job;
  private final long leaves;
  private final int width;
  private final ToLongFunction<RandomGenerator> leafMs;
  private long leavesDone;
  private long cpuMs;
  private long longestLeafMs;
  private long startedMs = -1;
  private long endedMs = -1;

  /** A piece of at most {@code width} leaves splits into single ones, which make tiny loans. */
  public Batch(OwnerId researcher, long leaves, int width, ToLongFunction<RandomGenerator> leafMs) {
    this(job(researcher, 0, 0), leaves, width, leafMs);
  }

  /** Several batches may be parts of one job. */
  public Batch(Job job, long leaves, int width, ToLongFunction<RandomGenerator> leafMs) {
    this.job = job;
    this.leaves = leaves;
    this.width = width;
    this.leafMs = leafMs;
  }

  /** An unsigned job. Those of one researcher differ by their numbers. */
  public static Job job(OwnerId researcher, int number, int priority) {
    Submission.Builder submission = Submission.newBuilder();
    submission.getBodyBuilder().setOwnerKey(researcher.bytes()).setPriority(priority);
    return new Job(
        Hasher.of("batch").add(researcher.key()).add(number).hash(),
        researcher,
        submission.build());
  }

  /** Pareto, from 50 ms to 30 s, with a mean of about 290 ms. */
  public static long heavyTailedMs(RandomGenerator random) {
    return (long) Math.min(30_000, 50 / StrictMath.pow(1 - random.nextDouble(), 1 / 1.1));
  }

  public boolean isDone() {
    return endedMs >= 0;
  }

  /** When its first step began; negative before that. */
  public long startedMs() {
    return startedMs;
  }

  public long endedMs() {
    return endedMs;
  }

  /** Of the leaves that have ended. */
  public long cpuMs() {
    return cpuMs;
  }

  long longestLeafMs() {
    return longestLeafMs;
  }

  Demand demand() {
    return new Demand(job, 1000 * cpuMs);
  }

  Piece root() {
    return new Piece(this, leaves);
  }

  /** Says how long the piece's step takes. */
  long begin(Piece piece, RandomGenerator random, long nowMs) {
    startedMs = startedMs < 0 ? nowMs : startedMs;
    return piece.leaves() == 1 ? leafMs.applyAsLong(random) : 0;
  }

  /** Says what the piece's step spawned. */
  List<Piece> end(Piece piece, long tookMs, RandomGenerator random, long nowMs) {
    List<Piece> spawned = new ArrayList<>();
    if (piece.leaves() == 1) {
      cpuMs += tookMs;
      longestLeafMs = Math.max(longestLeafMs, tookMs);
      endedMs = ++leavesDone == leaves ? nowMs : -1;
    } else if (piece.leaves() <= width) {
      for (int i = 0; i < piece.leaves(); i++) {
        spawned.add(new Piece(this, 1));
      }
    } else {
      long left = random.nextLong(1, piece.leaves());
      spawned.add(new Piece(this, left));
      spawned.add(new Piece(this, piece.leaves() - left));
    }
    return spawned;
  }
}
