package quarry.peer.disk;

import java.sql.SQLException;

/** Ends the handling of one event. It is the disk's fault, and no bug. */
public final class UnreadableDisk extends IllegalStateException {
  UnreadableDisk(SQLException cause) {
    super("the disk cannot be read: " + cause.getMessage(), cause);
  }
}
