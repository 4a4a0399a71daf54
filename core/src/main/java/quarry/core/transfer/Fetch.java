package quarry.core.transfer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.wire.Part;

/** The getting of one payload's parts, within the download of its topic. */
public final class Fetch {
  /** How it ended. */
  public enum End {
    STORED,
    FULL,
    UNAVAILABLE
  }

  final List<Part> parts;
  final Consumer<End> done;
  final long begunMs;

  /** Those of its parts that have been wanted so far. */
  final List<Wanted> wanted = new ArrayList<>(1);

  /** The bits of the sources that its caller named. */
  long hinted;

  /** How many of the wanted are not stored. */
  int missing;

  /** How many of its parts have been wanted, or were here already. */
  int passed;

  boolean ended;

  private final Download download;

  Fetch(Download download, List<Part> parts, Consumer<End> done, long nowMs) {
    this.download = download;
    this.parts = parts;
    this.done = done;
    begunMs = nowMs;
  }

  /** The first call starts it. It may end inside this call. */
  public void addSources(List<PeerId> peers) {
    if (!ended) {
      download.addSources(this, peers);
    }
  }

  /** Ends it without a callback. */
  public void cancel() {
    if (!ended) {
      download.cancel(this);
    }
  }

  /** Puts it ahead of a long queue of others. */
  public void hurry() {
    download.hurry(this);
  }
}
