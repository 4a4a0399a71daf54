package quarry.sim.search;

import java.util.ArrayList;
import java.util.List;
import quarry.core.identity.OwnerId;
import quarry.sim.history.Spread;

/**
 * One researcher fills the grid with 100 jobs. Then the others submit one large job each, and while
 * all those run, newcomers submit small ones.
 */
public final class Flood {
  private static final int FLOOD_JOBS = 100;
  private static final double MEAN_LEAF_MS = 290;
  private static final long FILL_MS = 5_000;

  /** Steps are not pre-empted, so the flooder keeps some cores for as long as the longest. */
  private static final long SETTLE_MS = 30_000;

  private static final long SMALL_JOB_MS = 10_000;
  private static final long GIVE_UP_MS = 120_000;

  /**
   * What was measured.
   *
   * @param shares each researcher's core time over an equal share, the flooder's apart
   * @param codeLoadsPerCoreMinute how often a peer began a job that it had not run before
   */
  public record Result(
      List<Double> shares,
      double flooderShare,
      double busyShare,
      double codeLoadsPerCoreMinute,
      Spread startS,
      Spread slowdown,
      int jobs) {}

  private record Small(Batch batch, long submittedMs) {}

  private final Field field;
  private final int researchers;
  private final double shareCores;

  public Flood(Field field, int researchers) {
    this.field = field;
    this.researchers = researchers;
    shareCores = (double) field.cores() / researchers;
  }

  /** Measures shares for so long, and then so many small jobs, a few at a time. */
  public Result run(long measuredMs, int smallJobs) {
    int atOnce = Math.ceilDiv(researchers, 20);
    long lastingMs = 3 * (SETTLE_MS + measuredMs + 3 * SMALL_JOB_MS * smallJobs / atOnce);
    OwnerId flooder = field.newResearcher();
    for (int job = 0; job < FLOOD_JOBS; job++) {
      submit(flooder, lastingMs, job);
    }
    field.world().runFor(FILL_MS);
    List<OwnerId> others = new ArrayList<>();
    for (int i = 1; i < researchers; i++) {
      others.add(field.newResearcher());
      submit(others.getLast(), lastingMs, i);
    }
    field.world().runFor(SETTLE_MS);
    field.resetMeters();
    field.world().runFor(measuredMs);
    double equalMs = shareCores * (double) measuredMs;
    List<Double> shares = others.stream().map(who -> field.tally().coreMs(who) / equalMs).toList();
    double flooderShare = field.tally().coreMs(flooder) / equalMs;
    double busy = (flooderShare + shares.stream().mapToDouble(x -> x).sum()) / researchers;
    double loads = field.tally().codeLoads() * 60_000.0 / field.cores() / (double) measuredMs;
    List<Small> small = runSmall(smallJobs, atOnce);
    return new Result(
        shares,
        flooderShare,
        busy,
        loads,
        Spread.of(small.stream().map(this::startS).toList()),
        Spread.of(small.stream().map(job -> slowdown(job, atOnce)).toList()),
        FLOOD_JOBS + others.size() + small.size());
  }

  private List<Small> runSmall(int count, int atOnce) {
    List<Small> jobs = new ArrayList<>();
    long endMs = field.world().nowMs() + GIVE_UP_MS * count / atOnce;
    while (field.world().nowMs() < endMs) {
      long open = jobs.stream().filter(job -> !job.batch().isDone()).count();
      if (open == 0 && jobs.size() == count) {
        break;
      } else if (open < atOnce && jobs.size() < count) {
        Batch batch = submit(field.newResearcher(), SMALL_JOB_MS, jobs.size());
        jobs.add(new Small(batch, field.world().nowMs()));
      }
      field.world().runFor(200);
    }
    return jobs;
  }

  /** Every third job ends in wide rows of single leaves. */
  private Batch submit(OwnerId researcher, long msAtFairShare, int number) {
    long leaves = (long) Math.ceil(shareCores * (double) msAtFairShare / MEAN_LEAF_MS);
    Batch batch =
        new Batch(
            Batch.job(researcher, number, 0),
            leaves,
            number % 3 == 2 ? 16 : 2,
            Batch::heavyTailedMs);
    field.draw(1).getFirst().submit(batch);
    return batch;
  }

  private double startS(Small job) {
    long startedMs = job.batch().startedMs();
    return ((startedMs < 0 ? field.world().nowMs() : startedMs) - job.submittedMs()) / 1000.0;
  }

  private double slowdown(Small job, int atOnce) {
    Batch batch = job.batch();
    long tookMs = (batch.isDone() ? batch.endedMs() : field.world().nowMs()) - job.submittedMs();
    double cores = (double) field.cores() / (researchers + atOnce);
    return tookMs / Math.max(Math.max(1.0, (double) batch.longestLeafMs()), batch.cpuMs() / cores);
  }
}
