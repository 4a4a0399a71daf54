package quarry.core.checks;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.wire.SpecimenMessage;

/**
 * This peer's notices of disputes whose items are too large for every keeper's disk. After a
 * restart it hands one to each keeper that asks, so that the keeper can run it.
 */
final class StoredDissents {
  private static final String TABLE = "dissents_1";
  private static final int MAX_ROWS = 16;

  private final Env env;

  /** For each stored basis, those who have lately been sent it. */
  private final Map<Hash, Set<PeerId>> served = new HashMap<>(0);

  StoredDissents(Env env) {
    this.env = env;
    env.disk().keys(TABLE).forEach(key -> keep(Hash.from(key)));
  }

  void add(Hash basis, SpecimenMessage notice) {
    if (!served.containsKey(basis) && served.size() < MAX_ROWS) {
      keep(basis);
      write(basis, notice.toByteString());
    }
  }

  void remove(Hash basis) {
    if (served.remove(basis) != null) {
      write(basis, null);
    }
  }

  void serve(PeerId asker, Hash basis) {
    Set<PeerId> askers = served.get(basis);
    if (askers == null || !askers.add(asker)) {
      return;
    }
    env.clock().after(Timings.STRANDED_MS, () -> askers.remove(asker));
    ByteString row = env.disk().get(TABLE, basis.bytes());
    try {
      if (row != null) {
        WorkMessages.send(env, asker, Incoming.parse(SpecimenMessage.parser(), row).toBuilder());
      }
    } catch (InvalidProtocolBufferException damaged) {
      remove(basis);
    }
  }

  private void keep(Hash basis) {
    served.put(basis, new HashSet<>());
    env.clock().after(Timings.SPECIMEN_MS, () -> remove(basis));
  }

  /** The other party has a copy too, so a failed write is not made again. */
  private void write(Hash basis, @Nullable ByteString row) {
    env.disk().write(List.of(new Disk.Change(TABLE, basis.bytes(), row)), _ -> {});
  }
}
