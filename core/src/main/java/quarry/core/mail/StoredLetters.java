package quarry.core.mail;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.wire.MailMessage.Bundle;
import quarry.wire.MailMessage.Letter;

/**
 * A keeper's log of the letters that it has put aside, and of retractions. Their hosts may be gone,
 * so they must outlive a restart. A row goes once its letters have been opened.
 */
final class StoredLetters {
  private static final String TABLE = "keeper_letters_1";

  /** What comes within so long shares a write. */
  private static final long GATHER_MS = 250;

  private static final long KEPT_MS = 2 * Inbox.UNOPENED_MS;

  private static final int MAX_BYTES = 64 << 20;

  private final Env env;
  private Bundle.@Nullable Builder unwritten;
  private long rows;
  private long bytes;

  StoredLetters(Env env) {
    this.env = env;
  }

  /** The oldest first. */
  List<Bundle> restore() {
    List<Bundle> found = new ArrayList<>();
    for (ByteString key : env.disk().keys(TABLE)) {
      rows = Math.max(rows, Hash.from(key).a() + 1);
      deleteLater(key, 0);
      try {
        ByteString row = env.disk().get(TABLE, key);
        found.add(Incoming.parse(Bundle.parser(), row == null ? ByteString.EMPTY : row));
      } catch (InvalidProtocolBufferException damaged) {
        // The other keepers have them too.
        env.monitor().count("mail_rows_damaged", 1);
      }
    }
    return found;
  }

  /** Letters are then opened as they come, so that forgeries take no true one's place. */
  boolean isFull() {
    return bytes > MAX_BYTES;
  }

  void add(Letter letter) {
    row().addLetters(letter);
  }

  void addSecret(ByteString secret) {
    row().addSecrets(secret);
  }

  private Bundle.Builder row() {
    if (unwritten == null) {
      Bundle.Builder row = Bundle.newBuilder();
      unwritten = row;
      env.clock().after(GATHER_MS, () -> write(row.build()));
    }
    return unwritten;
  }

  private void write(Bundle row) {
    unwritten = null;
    ByteString key = new Hash(rows++, 0, 0, 0).bytes();
    env.disk().write(List.of(new Disk.Change(TABLE, key, row.toByteString())), _ -> {});
    bytes += row.getSerializedSize();
    deleteLater(key, row.getSerializedSize());
  }

  /** One that a full disk leaves behind goes after the next start. */
  private void deleteLater(ByteString key, int size) {
    env.clock()
        .after(
            KEPT_MS,
            () -> {
              bytes -= size;
              env.disk().write(List.of(new Disk.Change(TABLE, key, null)), _ -> {});
            });
  }
}
