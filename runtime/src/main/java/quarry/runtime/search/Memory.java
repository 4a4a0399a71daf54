package quarry.runtime.search;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Fingerprint;

/**
 * What one worker has itself found or verified in one job, and keeps between steps. All of it is
 * true, and any of it may be forgotten.
 */
public final class Memory {
  private static final int MAX_SEARCHES = 64;

  /** A checker may forget what this worker still knew. */
  private static final int FUEL_MARGIN = 4;

  private final Fingerprint.Secret secret = Fingerprint.Secret.draw(ThreadLocalRandom.current());
  private final AtomicLong tableFuel = new AtomicLong();
  private final Map<Hash, Incumbent> incumbents = new LinkedHashMap<>(4, 0.75f, true);
  private @Nullable Tables tables;

  /** Whether a probe of this job has failed. */
  volatile boolean hasSetbacks;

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

  /**
   * Notes the fuel of a step that used the table, and gives what to report. A host reports enough
   * for a checker who has to find again all that is in the table.
   */
  public long fuelToReport(long usedFuel, boolean isCheck) {
    long total = tableFuel.addAndGet(usedFuel);
    return isCheck ? usedFuel : FUEL_MARGIN * total;
  }

  synchronized Incumbent incumbent(Hash search) {
    if (incumbents.size() > MAX_SEARCHES) {
      incumbents.remove(incumbents.keySet().iterator().next());
    }
    return incumbents.computeIfAbsent(search, _ -> new Incumbent());
  }
}
