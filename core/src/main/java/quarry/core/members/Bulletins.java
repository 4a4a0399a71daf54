package quarry.core.members;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import quarry.model.Hash;
import quarry.model.Hasher;

/** Rare, self-proving news that every peer must get within seconds, or on waking or joining. */
public interface Bulletins {
  /** Larger news is refused with {@link quarry.model.Malformed}. */
  int MAX_NEWS_BYTES = 1 << 20;

  /**
   * Names the one reader of a topic, before the peer has finished starting. It is shown kept news
   * again after a restart and after each new charter, and drops it by saying that it has expired.
   */
  void subscribe(String topic, Reader reader);

  /** Offers the news to this peer's reader, and spreads it if that accepts it. */
  void publish(String topic, ByteString news);

  /** Shows the readers all kept news again. Not to be called from within a reader. */
  void reread();

  /** Says whether all that is kept of the topic is on the disk, after writing what is not. */
  void save(String topic, Consumer<Boolean> done);

  /** Judges the news of one topic. */
  interface Reader {
    /**
     * Verifies the news and acts on it. Throws {@link quarry.model.Malformed} on a forgery.
     *
     * @return what it is about and its rank. Of all news on one subject, the highest rank is kept
     */
    Verdict read(ByteString news);
  }

  /**
   * News is kept and passed on until {@code expiresMs}, in Unix time. A peer asks for none whose
   * {@code name} it knows.
   */
  record Verdict(Hash subject, long rank, long expiresMs, Hash name) {
    /** For news that is as good as any other of its subject and rank. */
    public Verdict(Hash subject, long rank, long expiresMs) {
      this(subject, rank, expiresMs, Hasher.of("bulletin rank 1").add(subject).add(rank).hash());
    }
  }
}
