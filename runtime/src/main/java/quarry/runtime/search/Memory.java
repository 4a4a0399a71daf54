package quarry.runtime.search;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;

/**
 * What one worker keeps between the steps of one job. Any of it may be forgotten. All but {@link
 * #teams} is true, since the worker has itself found or verified it.
 */
public final class Memory {
  private final Fingerprint.Secret secret = Fingerprint.Secret.draw(ThreadLocalRandom.current());
  private final AtomicLong largestStake = new AtomicLong();
  private @Nullable Tables tables;

  public final Incumbents incumbents = new Incumbents();
  public final Teams teams = new Teams();

  /** Of the steps that go on past a full frontier, each of which would find the same again. */
  public final Backoff trials = new Backoff();

  /** The size of the value that a task has last given. It bears only on where steps are cut. */
  public volatile long valueBytes;

  /** Whether a probe of this job has failed or gone round in circles. */
  volatile boolean hasSetbacks;

  /** One that shares its room with no other job, for a model of many workers in one process. */
  public static Memory withOwnTables() {
    Memory memory = new Memory();
    memory.tables = Tables.empty();
    return memory;
  }

  /** Notes a step's stake, and gives the largest so far. */
  public long staked(long fuel) {
    return largestStake.accumulateAndGet(fuel, Math::max);
  }

  public Fingerprint fingerprint(Codec codec) {
    return new Fingerprint(codec, secret);
  }

  /** They take no memory until a job asks for them. */
  public synchronized Tables tables() {
    if (tables == null) {
      tables = Tables.get();
    }
    return tables;
  }
}
