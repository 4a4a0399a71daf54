package quarry.sim.world;

import quarry.core.job.Job;
import quarry.wire.Message;

/**
 * What the machines of a world spend beside their steps, in microseconds of one core.
 *
 * @param messageUs at each end of a message
 * @param partUs for each further part of a bundle: what a real peer spends on messages in bulk
 * @param verifyUs for a signature that the machine has not verified lately
 * @param loadUs for a worker to load and compile any job's code
 * @param loadUsPerCodeMb to unpack the jar as well
 * @param startUs to start a researcher's worker and warm it up. With 0 all share one
 */
public record Costs(
    long messageUs,
    long partUs,
    long signUs,
    long verifyUs,
    long loadUs,
    long loadUsPerCodeMb,
    long startUs) {

  /** For tests of the protocols. Verifying and loading are free. */
  public static final Costs LIGHT = new Costs(200, 40, 0, 0, 0, 0);

  /** Those of a real peer at work: see journal/simulating-the-fleet.md. */
  public static final Costs MEASURED = new Costs(450, 90, 115, 220, 250_000, 26_000, 0);

  /** A real worker's start and warm-up: see journal/few-starts.md. */
  public static final long START_US = 600_000;

  /** With no saving for bundles. */
  public Costs(
      long messageUs, long signUs, long verifyUs, long loadUs, long loadUsPerCodeMb, long startUs) {
    this(messageUs, messageUs, signUs, verifyUs, loadUs, loadUsPerCodeMb, startUs);
  }

  /** At each end. The further parts of a bundle need no waking and no write, but are not free. */
  public long messageUs(Message message) {
    return messageUs + partUs * Math.max(0, message.getBundle().getPartsCount() - 1);
  }

  public Costs withStartUs(long micros) {
    return new Costs(messageUs, partUs, signUs, verifyUs, loadUs, loadUsPerCodeMb, micros);
  }

  public long loadingUs(Job job) {
    return loadUs + job.body().getCode().getSize() * loadUsPerCodeMb / 1_000_000;
  }
}
