package quarry.runtime.search;

import java.lang.ref.WeakReference;

/**
 * The room that all of a worker's jobs share, so that its size does not grow with their number.
 * Each job's fingerprints have a secret of their own. It is freed once no job holds it.
 */
public record Tables(Table large, Results results) {
  private static WeakReference<Tables> inUse = new WeakReference<>(null);

  static Tables empty() {
    return new Tables(new Table(true), new Results());
  }

  static synchronized Tables get() {
    Tables tables = inUse.get();
    if (tables == null) {
      tables = empty();
      inUse = new WeakReference<>(tables);
    }
    return tables;
  }
}
