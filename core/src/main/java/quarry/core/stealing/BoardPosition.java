package quarry.core.stealing;

import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.StealingMessage;

/**
 * A board's place in its tree: it serves the peers whose hashes begin with {@code prefix}. Each
 * owner may hold posts in only one of the trees, so two owners cannot spoil all three.
 */
public record BoardPosition(int tree, int bits, int prefix) {
  public static final int TREES = 3;

  /** A board has up to 32 boards below it, or about as many peers. */
  static final int BITS_PER_LEVEL = 5;

  private static final int MAX_BITS = 20;

  /**
   * Where in its stretch of keys a post lies, by height, as a binary fraction: 1/6, 5/6, 1/3, 2/3.
   */
  private static final List<Long> OFFSETS =
      List.of(0x2AAAAAAAAAAAAAAAL, 0xD555555555555555L, 0x5555555555555555L, 0xAAAAAAAAAAAAAAAAL);

  /** The lowest board of a peer. */
  public static BoardPosition of(PeerId peer, int tree, int bits) {
    long hash = peer.key().b() >>> (tree * MAX_BITS) & ((1 << MAX_BITS) - 1);
    return new BoardPosition(tree, bits, (int) (hash >>> (MAX_BITS - bits)));
  }

  /** How many bits give the lowest boards of such a grid 16 to 32 peers each. */
  public static int bitsFor(int peers) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(peers - 1, 0) >> BITS_PER_LEVEL);
  }

  static BoardPosition from(StealingMessage.Post boardPosition) {
    Malformed.unless(
        boardPosition.getTree() >= 0
            && boardPosition.getTree() < TREES
            && boardPosition.getBits() >= 0
            && boardPosition.getBits() <= MAX_BITS
            && boardPosition.getPrefix() >>> boardPosition.getBits() == 0,
        "no such board");
    return new BoardPosition(
        boardPosition.getTree(), boardPosition.getBits(), boardPosition.getPrefix());
  }

  StealingMessage.Post wire() {
    return StealingMessage.Post.newBuilder().setTree(tree).setBits(bits).setPrefix(prefix).build();
  }

  public boolean isRoot() {
    return bits == 0;
  }

  public BoardPosition parent() {
    int dropped = Math.min(bits, BITS_PER_LEVEL);
    return new BoardPosition(tree, bits - dropped, prefix >>> dropped);
  }

  /** The peer that holds this post, and then those who stand in for it. */
  public List<PeerId> holders(Members members, int count) {

    return members
        .closestOnDuty(
            key(), count, member -> Math.floorMod(member.owner().key().b(), TREES) == tree)
        .stream()
        .map(Member::peer)
        .toList();
  }

  /**
   * Evenly spaced, not hashed, so that hardly any peer holds two posts and has both their links.
   */
  private Hash key() {
    long start = isRoot() ? 0 : (long) prefix << (Long.SIZE - bits);
    long offset = OFFSETS.get(bits / BITS_PER_LEVEL % OFFSETS.size());
    return new Hash(start | (offset >>> bits), prefix, 0, 0);
  }
}
