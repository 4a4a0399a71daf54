package quarry.peer.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * SQLite's log, read by its documented format. SQLite checks the sums only when it recovers, and
 * then takes a frame that is wrong for the log's end.
 *
 * @param frames those up to the last commit that the sums vouch for
 */
record WriteAheadLog(List<Frame> frames, Gap gap) {
  /** What lies between those frames and a later commit that was synced. No power cut leaves one. */
  enum Gap {
    NONE,
    GARBLED,
    /** A page of the log's file, at least, has read as zeros. */
    ZEROS
  }

  private static final int HEADER_BYTES = 32;
  private static final int HEADER_SUM_AT = 24;
  private static final int FRAME_HEADER_BYTES = 24;
  private static final int FRAME_SUM_AT = 16;
  private static final int FRAME_BYTES = FRAME_HEADER_BYTES + Database.PAGE_BYTES;
  private static final int MAGIC = 0x377f0682;

  /** Where the log has a page, where that belongs in the database, and its {@link #digest}. */
  record Frame(long logAt, long fileAt, long digest) {}

  boolean hasGap() {
    return gap != Gap.NONE;
  }

  /** Of the header and the frames. */
  long bytes() {
    return frames.isEmpty() ? 0 : frames.getLast().logAt() + Database.PAGE_BYTES;
  }

  static long digest(ByteBuffer page) {
    CRC32C crc = new CRC32C();
    crc.update(page.duplicate());
    return crc.getValue();
  }

  static WriteAheadLog read(FileChannel log) throws IOException {
    long size = log.size();
    if (size < HEADER_BYTES + FRAME_BYTES) {
      return new WriteAheadLog(List.of(), Gap.NONE);
    }
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    PayloadFiles.fill(log.position(0), header);
    ByteOrder order = header.getInt(0) == MAGIC ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
    long sum = header.getLong(HEADER_SUM_AT);
    if ((header.getInt(0) & ~1) != MAGIC
        || sum(0, header.slice(0, HEADER_SUM_AT).order(order)) != sum) {
      // It is synced before any frame is written.
      return new WriteAheadLog(List.of(), header.getInt(0) == 0 ? Gap.ZEROS : Gap.GARBLED);
    }
    long salt = header.getLong(HEADER_SUM_AT - Long.BYTES);
    List<Frame> frames = new ArrayList<>();
    int committed = 0;
    boolean isBroken = false;
    boolean hasZeros = false;
    boolean followsCommit = false;
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES);
    ByteBuffer page = frame.slice(FRAME_HEADER_BYTES, Database.PAGE_BYTES).order(order);
    for (long at = HEADER_BYTES; at + FRAME_BYTES <= size; at += FRAME_BYTES) {
      PayloadFiles.fill(log, frame.clear());
      long due = sum(sum(sum, frame.slice(0, Long.BYTES).order(order)), page);
      sum = frame.getLong(FRAME_SUM_AT);
      boolean isSound = sum == due && frame.getLong(FRAME_SUM_AT - Long.BYTES) == salt;
      if (isBroken && isSound && followsCommit) {
        return new WriteAheadLog(frames.subList(0, committed), hasZeros ? Gap.ZEROS : Gap.GARBLED);
      }
      isBroken |= !isSound;
      hasZeros |= !isSound && meetsZeros(frame);
      followsCommit = frame.getInt(Integer.BYTES) != 0;
      if (!isBroken) {
        long fileAt = (frame.getInt(0) - 1L) * Database.PAGE_BYTES;
        frames.add(new Frame(at + FRAME_HEADER_BYTES, fileAt, digest(page)));
        committed = followsCommit ? frames.size() : committed;
      }
    }
    return new WriteAheadLog(frames.subList(0, committed), Gap.NONE);
  }

  /** A page of the file covers a word of some frame's header, or else exactly that frame's page. */
  private static boolean meetsZeros(ByteBuffer frame) {
    return frame.getLong(0) == 0
        || frame.getLong(FRAME_SUM_AT) == 0
        || Zeros.pagesIn(frame.slice(FRAME_HEADER_BYTES, Database.PAGE_BYTES)) > 0;
  }

  private static long sum(long before, ByteBuffer words) {
    int first = (int) (before >> Integer.SIZE);
    int second = (int) before;
    for (int at = 0; at < words.limit(); at += Long.BYTES) {
      first += words.getInt(at) + second;
      second += words.getInt(at + Integer.BYTES) + first;
    }
    return ((long) first << Integer.SIZE) | Integer.toUnsignedLong(second);
  }
}
