package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;

/**
 * Lets one signature cover many claims. Pairs are hashed in sorted order, so paths need no index.
 */
final class MerkleTree {
  private static final int MAX_HEIGHT = 20;

  private final List<List<Hash>> levels = new ArrayList<>();

  MerkleTree(List<Hash> leaves) {
    levels.add(leaves);
    while (levels.getLast().size() > 1) {
      List<Hash> below = levels.getLast();
      List<Hash> level = new ArrayList<>();
      for (int i = 0; i < below.size(); i += 2) {
        level.add(i + 1 < below.size() ? pair(below.get(i), below.get(i + 1)) : below.get(i));
      }
      levels.add(level);
    }
  }

  Hash root() {
    return levels.getLast().getFirst();
  }

  static Hash root(Hash leaf, ByteString path) {
    Malformed.unless(
        path.size() % Hash.BYTES == 0 && path.size() <= MAX_HEIGHT * Hash.BYTES,
        "a Merkle path has the wrong length");
    Hash hash = leaf;
    for (int at = 0; at < path.size(); at += Hash.BYTES) {
      hash = pair(hash, Hash.from(path.substring(at, at + Hash.BYTES)));
    }
    return hash;
  }

  ByteString path(int leaf) {
    ByteString path = ByteString.EMPTY;
    int index = leaf;
    for (List<Hash> level : levels) {
      if ((index ^ 1) < level.size()) {
        path = path.concat(level.get(index ^ 1).bytes());
      }
      index /= 2;
    }
    return path;
  }

  static Hash pair(Hash one, Hash other) {
    boolean inOrder = one.compareTo(other) <= 0;
    return Hasher.of("pair 1").add(inOrder ? one : other).add(inOrder ? other : one).hash();
  }
}
