package quarry.core.stealing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.model.Malformed;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Directions;
import quarry.wire.StealingMessage.Lost;

/**
 * Where this peer's board in one tree is, as a neighbour tells it until this peer has the member
 * list. Each tree asks a neighbour of its own drawing, and asks again until a board answers.
 */
final class BoardLocator {
  /** A board, and the peer that holds it followed by its stand-ins. */
  record Way(BoardPosition board, List<PeerId> holders) {}

  private static final long ANSWER_MS = 400;
  private static final long ASK_AGAIN_MS = 1_000;

  /** How long a way stands once its board has answered. An idle peer reports more often. */
  private static final long CONFIRMED_MS = 6_000;

  private final Env env;
  private final Members members;
  private final int tree;
  private @Nullable PeerId asked;
  private @Nullable Way way;
  private long askAtMs = Long.MIN_VALUE;

  BoardLocator(Env env, Members members, int tree) {
    this.env = env;
    this.members = members;
    this.tree = tree;
  }

  static void answer(Env env, Members members, PeerId asker, Lost lost) {
    int tree = checkTree(lost.getTree());
    if (members.settled()) {
      BoardPosition board = BoardPosition.of(asker, tree, BoardPosition.bitsFor(members.size()));
      Directions.Builder directions = Directions.newBuilder().setBoard(board.wire());
      board
          .holders(members, BoardReporter.HOLDERS)
          .forEach(peer -> directions.addHolders(peer.bytes()));
      StealingMessages.send(env, asker, StealingMessage.newBuilder().setDirections(directions));
    }
  }

  private static int checkTree(int tree) {
    Malformed.unless(tree >= 0 && tree < BoardPosition.TREES, "no such tree");
    return tree;
  }

  /** Null if the member list is to be used. */
  @Nullable Way way() {
    return members.settled() ? null : way;
  }

  void askIfLost() {
    if (members.settled()) {
      way = null;
      askAtMs = Long.MIN_VALUE;
      return;
    }
    List<PeerId> neighbours = members.neighbours();
    if (!neighbours.isEmpty() && env.clock().nowMs() >= askAtMs) {
      askAtMs = env.clock().nowMs() + ANSWER_MS;
      asked = neighbours.get(env.random().nextInt(neighbours.size()));
      StealingMessages.send(
          env, asked, StealingMessage.newBuilder().setLost(Lost.newBuilder().setTree(tree)));
    }
  }

  void directed(PeerId sender, BoardPosition board, Directions directions) {
    Malformed.unless(
        directions.getHoldersCount() <= BoardReporter.HOLDERS
            && board.equals(BoardPosition.of(env.self().peer(), tree, board.bits())),
        "directions lead to another's board");
    List<PeerId> holders = directions.getHoldersList().stream().map(PeerId::from).toList();
    if (sender.equals(asked)) {
      asked = null;
      askAtMs = env.clock().nowMs() + ASK_AGAIN_MS;
      way = new Way(board, holders);
    }
  }

  void boardAnswered() {
    if (way != null) {
      askAtMs = env.clock().nowMs() + CONFIRMED_MS;
    }
  }
}
