package quarry.model.inputs;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.wire.InputRange;
import quarry.wire.Payload;

/**
 * A Merkle tree over the blocks of one chunk, so that a short range of it can be checked without
 * the rest. A node with no sibling moves up as it is.
 */
public final class BlockTree {
  public static final int BLOCK_BYTES = 512;

  /** From this length, whole chunks at both ends of a read waste a fifth at most. */
  private static final long LONG_READ_BYTES = 10L * PayloadHash.CHUNK_BYTES;

  private static final byte LEAF = 0;
  private static final byte NODE = 1;

  /** The hashes of one level in a row, from that of the node {@code first}. */
  private static final class Row {
    final int first;
    final byte[] hashes;

    Row(int first, byte[] hashes) {
      this.first = first;
      this.hashes = hashes;
    }

    boolean isSame(Row other) {
      return first == other.first && Arrays.equals(hashes, other.hashes);
    }

    void copyTo(ByteArrayOutputStream proof, int node) {
      int at = (node - first) * Hash.BYTES;
      if (at < hashes.length) {
        proof.write(hashes, at, Hash.BYTES);
      }
    }
  }

  /** From the leaves up to the root. */
  private final List<Row> levels = new ArrayList<>();

  public BlockTree(ByteString chunk) {
    MessageDigest digest = PayloadHash.digestFor(chunk.size());
    levels.add(new Row(0, leaves(chunk, digest)));
    while (levels.getLast().hashes.length > Hash.BYTES) {
      levels.add(new Row(0, parents(levels.getLast().hashes, digest)));
    }
  }

  private BlockTree() {}

  @Override
  public boolean equals(Object other) {
    return other instanceof BlockTree that
        && levels.size() == that.levels.size()
        && IntStream.range(0, levels.size())
            .allMatch(i -> levels.get(i).isSame(that.levels.get(i)));
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(levels.getLast().hashes) + levels.getFirst().first;
  }

  public ByteString root() {
    return ByteString.copyFrom(levels.getLast().hashes);
  }

  /**
   * The blocks that hold a chunk's bytes from {@code from} up to {@code to}, for a read of so many
   * bytes in all. Null if the whole chunk serves better, or has no tree.
   */
  public static @Nullable InputRange rangeFor(
      Payload chunk, ByteString root, long from, long to, long readBytes) {
    long offset = from / BLOCK_BYTES * BLOCK_BYTES;
    long size = Math.min(chunk.getSize(), Math.ceilDiv(to, BLOCK_BYTES) * BLOCK_BYTES) - offset;
    if (root.isEmpty() || readBytes >= LONG_READ_BYTES || size > chunk.getSize() * 5 / 6) {
      return null;
    }
    InputRange.Builder range = InputRange.newBuilder().setChunk(chunk).setBlockRoot(root);
    return range.setOffset((int) offset).setSize((int) size).build();
  }

  /** Whether it is some whole blocks of a chunk that has a tree. */
  public static boolean isSound(InputRange range) {
    long chunkBytes = range.getChunk().getSize();
    long end = (long) range.getOffset() + range.getSize();
    return PayloadHash.isSound(range.getChunk())
        && chunkBytes <= PayloadHash.CHUNK_BYTES
        && range.getOffset() >= 0
        && range.getSize() > 0
        && range.getOffset() % BLOCK_BYTES == 0
        && (end == chunkBytes || (end < chunkBytes && end % BLOCK_BYTES == 0));
  }

  /** For a sound range of what this is the tree of: the hashes beside it, from the leaves up. */
  public ByteString proof(InputRange range) {
    ByteArrayOutputStream proof = new ByteArrayOutputStream();
    int from = firstBlock(range);
    int to = endBlock(range);
    for (Row level : levels) {
      if (from % 2 == 1) {
        level.copyTo(proof, from - 1);
      }
      if (to % 2 == 1) {
        level.copyTo(proof, to);
      }
      from /= 2;
      to = (to + 1) / 2;
    }
    return ByteString.copyFrom(proof.toByteArray());
  }

  /** Whether these are a sound range's bytes. The data and the proof may be anything. */
  public static boolean proves(InputRange range, ByteString data, ByteString proof) {
    return above(range, data, proof) != null;
  }

  /** The part of the tree that proves any part of that range, or null unless {@link #proves}. */
  public static @Nullable BlockTree above(InputRange range, ByteString data, ByteString proof) {
    if (data.size() != range.getSize()) {
      return null;
    }
    BlockTree tree = new BlockTree();
    MessageDigest digest = PayloadHash.digestFor(data.size());
    ByteBuffer beside = proof.asReadOnlyByteBuffer();
    byte[] nodes = leaves(data, digest);
    int from = firstBlock(range);
    int to = endBlock(range);
    for (long width = Math.ceilDiv(range.getChunk().getSize(), BLOCK_BYTES);
        width > 1;
        width = (width + 1) / 2) {
      int left = from % 2 * Hash.BYTES;
      int right = to < width ? to % 2 * Hash.BYTES : 0;
      if (beside.remaining() < left + right) {
        return null;
      }
      byte[] row = new byte[left + nodes.length + right];
      beside.get(row, 0, left).get(row, left + nodes.length, right);
      System.arraycopy(nodes, 0, row, left, nodes.length);
      tree.levels.add(new Row(from - from % 2, row));
      nodes = parents(row, digest);
      from /= 2;
      to = (to + 1) / 2;
    }
    tree.levels.add(new Row(0, nodes));
    return !beside.hasRemaining() && range.getBlockRoot().equals(tree.root()) ? tree : null;
  }

  private static int firstBlock(InputRange range) {
    return range.getOffset() / BLOCK_BYTES;
  }

  private static int endBlock(InputRange range) {
    return Math.ceilDiv(range.getOffset() + range.getSize(), BLOCK_BYTES);
  }

  private static byte[] leaves(ByteString data, MessageDigest digest) {
    ByteBuffer bytes = data.asReadOnlyByteBuffer();
    ByteBuffer hashes = ByteBuffer.allocate(Math.ceilDiv(data.size(), BLOCK_BYTES) * Hash.BYTES);
    byte[] block = new byte[BLOCK_BYTES + 1];
    while (bytes.hasRemaining()) {
      int size = Math.min(BLOCK_BYTES, bytes.remaining());
      bytes.get(block, 0, size);
      block[size] = LEAF;
      digest.update(block, 0, size + 1);
      hashes.put(digest.digest());
    }
    return hashes.array();
  }

  private static byte[] parents(byte[] level, MessageDigest digest) {
    int pairBytes = 2 * Hash.BYTES;
    ByteBuffer parents = ByteBuffer.allocate(Math.ceilDiv(level.length, pairBytes) * Hash.BYTES);
    byte[] pair = new byte[pairBytes + 1];
    pair[pairBytes] = NODE;
    int at = 0;
    for (; at + pairBytes <= level.length; at += pairBytes) {
      System.arraycopy(level, at, pair, 0, pairBytes);
      digest.update(pair);
      parents.put(digest.digest());
    }
    return parents.put(level, at, level.length - at).array();
  }
}
