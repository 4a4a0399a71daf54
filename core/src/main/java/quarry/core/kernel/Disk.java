package quarry.core.kernel;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Named tables of keys and values that outlive the process. */
public interface Disk {
  /** A rehearsal asks for so much room, since a row that is only replaced needs none. */
  long REHEARSED_BYTES = 64 << 10;

  /** Sees every write whose callback has reported success; it may not see later ones. */
  @Nullable ByteString get(String table, ByteString key);

  /** As {@link #get} for each key in turn. A real disk is far quicker at many than one by one. */
  default void getEach(
      String table, List<ByteString> keys, BiConsumer<ByteString, @Nullable ByteString> row) {
    keys.forEach(key -> row.accept(key, get(table, key)));
  }

  /** The table's keys, in order of their unsigned bytes. */
  List<ByteString> keys(String table);

  /**
   * Applies all the changes or none, after all earlier writes. The callback runs later on the
   * peer's thread: with true once they would survive a power loss, or false if the disk is full or
   * failed.
   */
  void write(List<Change> changes, Consumer<Boolean> done);

  /**
   * A write that must never be forgotten unawares. By its callback, going back to an earlier backup
   * changes the {@link #lineage}.
   */
  default void pledge(List<Change> changes, Consumer<Boolean> done) {
    write(changes, done);
  }

  /**
   * A write that is reported as failed if a {@link #pledge} would fail now, or if the tables could
   * not grow. It costs far less than a pledge.
   */
  default void rehearse(List<Change> changes, Consumer<Boolean> done) {
    write(changes, done);
  }

  /**
   * Whether, as of the last write, there is room for new jobs beside what the saved ones will need.
   * A small write does not show that, since it can reuse space on a disk that is full.
   */
  boolean hasRoom();

  /** What the tables leave of the owner's limit, which payloads share. */
  long freeBytes();

  /**
   * A number that stays the same through restarts, and changes whenever the tables are found to
   * come from a backup or a copy. It begins as 0. An image of a whole drive goes unnoticed, and so
   * does a return to the original after a copy has been used.
   */
  long lineage();

  /** Sets a key, or deletes it if the value is null. */
  record Change(String table, ByteString key, @Nullable ByteString value) {}
}
