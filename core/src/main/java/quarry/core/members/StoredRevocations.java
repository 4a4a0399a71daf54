package quarry.core.members;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.model.Hash;

/**
 * Every key that this peer has taken for revoked. A rotation from an old copy of the operator's
 * folder may lack one, and the charter that had it then no longer counts.
 */
final class StoredRevocations {
  private static final String TABLE = "revocations_1";

  private final Env env;

  /** On disk, or on their way there. */
  private final Set<Hash> stored = new HashSet<>(0);

  StoredRevocations(Env env) {
    this.env = env;
  }

  void load() {
    env.disk().keys(TABLE).forEach(key -> stored.add(Hash.from(key)));
    env.trust().keepRevoked(stored);
  }

  /** Costs nothing unless a key is new, or its write has failed. */
  void save() {
    if (stored.size() == env.trust().revoked().size()) {
      return;
    }
    List<Hash> fresh = env.trust().revoked().stream().filter(stored::add).toList();
    env.disk()
        .write(
            fresh.stream().map(it -> new Disk.Change(TABLE, it.bytes(), ByteString.EMPTY)).toList(),
            written -> {
              if (!written) {
                fresh.forEach(stored::remove);
              }
            });
  }
}
