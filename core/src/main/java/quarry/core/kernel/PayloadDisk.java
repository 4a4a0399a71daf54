package quarry.core.kernel;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.wire.Part;
import quarry.wire.Payload;

/**
 * The bytes of payloads, which workers read and write too. All hashing, reading and writing is done
 * away from the peer's thread. Callbacks run once, later, on that thread.
 */
public interface PayloadDisk {
  /** A payload that an earlier process synced, and when it was written, in Unix time. */
  record Found(Payload payload, long writtenMs) {}

  /** What happens to the disk unasked. */
  interface Listener {
    /** It was put, or a worker has written it. That comes before the step's report. */
    void made(Payload payload);

    /** Its file is damaged, or cannot be read. One that can be again is {@link #made} anew. */
    void lost(Payload payload);

    void roomShrank();

    /** A worker waits to write a value, for which so many bytes must go. */
    void makeRoom(long bytes);
  }

  /** How a write ended. */
  enum Written {
    STORED,
    /** The bytes do not match their name. */
    FALSE,
    FULL
  }

  List<Found> start(Listener listener);

  /** What all payloads together may take, beside what saved jobs need. */
  long roomBytes();

  /** What they could take of the drive, whatever the owner allows, beside the tables' reserve. */
  long driveBytes();

  /** Gives a part that has been written, or null. */
  void read(Part part, Consumer<@Nullable ByteString> done);

  /**
   * Checks a part and stores it. A payload's index comes before its chunks. With its last part, a
   * payload is there for workers.
   */
  void write(Part part, ByteString bytes, Consumer<Written> done);

  /** Checks and stores a payload of one part. The listener hears of it before the callback. */
  void put(Payload payload, ByteString bytes, Consumer<Written> done);

  /** Soon makes a whole payload outlive the process and a power cut. */
  void sync(Payload payload);

  /** Does that now, and says whether all of them are whole and synced. */
  void syncNow(List<Payload> payloads, Consumer<Boolean> done);

  /** Says whether a small new payload could be written and synced. It leaves nothing. */
  void rehearse(Consumer<Boolean> done);

  /** Reads them whole, with no hurry. The listener hears of damaged ones before the callback. */
  void check(List<Payload> payloads, Runnable done);

  /** Deletes the parts that have come of a payload. Writes that are under way leave nothing. */
  void abandon(Payload payload);

  void delete(Payload payload);
}
