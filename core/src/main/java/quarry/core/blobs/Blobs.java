package quarry.core.blobs;

import java.util.List;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;

/** A job's code and inputs on this peer's disk. */
public interface Blobs {
  /** Why blobs are held. They stay until every use has released them. */
  enum Use {
    /** As a keeper: durable, and still held after a restart. */
    KEEPING,
    /** To run steps: cached after the release, and across restarts. */
    WORKING
  }

  /** How a fetch ended. */
  enum Result {
    STORED,
    DISK_FULL,
    UNAVAILABLE
  }

  /**
   * Gets all of the job's blobs from the sources, or from peers that they name, and holds them. The
   * callback runs once, later. A second call while the first is under way adds its sources. Holds
   * are not counted: one release ends a use, and a fetch for it that is under way.
   */
  void fetch(Job job, Use use, List<PeerId> sources, Consumer<Result> done);

  /** Whether all of the job's blobs are here, held or cached. */
  boolean has(Job job);

  void release(Job job, Use use);
}
