package quarry.core.stealing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Introduction;
import quarry.wire.StealingMessage.Notice;
import quarry.wire.StealingMessage.Report;

/** The boards that this peer holds. One begins with its first report and ends after its last. */
final class Boards {
  /** Member lists differ a little, so a post's next few candidates are believed too. */
  private static final int CANDIDATES = BoardReporter.HOLDERS + 2;

  private static final int MAX_PERIOD_MS = 10_000;
  private static final long EXPIRE_MS = 1_000;

  private final Env env;
  private final Members members;
  private final EarliestTimer earliestTimer;
  private final Map<BoardPosition, Board> held = new LinkedHashMap<>(2);

  Boards(Env env, Members members) {
    this.env = env;
    this.members = members;
    earliestTimer = new EarliestTimer(env.clock(), this::expire);
  }

  void reported(Identity sender, Report report) {
    BoardPosition boardPosition = BoardPosition.from(report.getBoard());
    BoardPosition from = report.hasFrom() ? BoardPosition.from(report.getFrom()) : null;
    check(sender, boardPosition, from, report);
    Board board = held.get(boardPosition);
    boolean rightful =
        (board != null || mayHold(env.self().peer(), boardPosition))
            && (from == null
                || (board != null && board.knows(sender.peer(), from))
                || mayHold(sender.peer(), from));
    if (!rightful) {
      env.monitor().count("stealing_reports_misplaced", 1);
      return;
    }
    held.computeIfAbsent(boardPosition, _ -> new Board(env, members, boardPosition))
        .reported(sender, from, report);
    earliestTimer.ringBy(env.clock().nowMs() + EXPIRE_MS);
  }

  void noticed(PeerId sender, Notice notice) {
    Board board = held.get(BoardPosition.from(notice.getFrom()));
    if (board != null) {
      board.noticed(sender, notice);
    }
  }

  /** Passes a victim's offer on to a thief that reports to one of these boards. */
  void introduce(PeerId victim, Introduction introduction) {
    PeerId thief = PeerId.from(introduction.getThief());
    if (held.values().stream().anyMatch(board -> board.knows(thief, null))) {
      Introduction.Builder onward = introduction.toBuilder().setVictim(victim.bytes());
      StealingMessages.send(env, thief, StealingMessage.newBuilder().setIntroduction(onward));
    }
  }

  void unreachable(PeerId peer) {
    held.values().forEach(board -> board.unreachable(peer));
  }

  static void checkNames(List<Idle> names) {
    Malformed.unless(names.size() <= Board.MAX_NAMES, "too many idle peers are named");
    for (Idle name : names) {
      Malformed.unless(
          name.getPeer().size() == Hash.BYTES
              && (name.getVia().isEmpty() || name.getVia().size() == Hash.BYTES),
          "an idle peer's name is not a key");
    }
  }

  private static void check(
      Identity sender, BoardPosition boardPosition, @Nullable BoardPosition from, Report report) {
    Malformed.unless(
        from == null
            ? boardPosition.equals(
                BoardPosition.of(sender.peer(), boardPosition.tree(), boardPosition.bits()))
            : !from.isRoot() && boardPosition.equals(from.parent()),
        "a report is for another's board");
    Malformed.unless(
        report.getWanted() >= 0
            && report.getMemoryMib() >= 0
            && report.getPeriodMs() > 0
            && report.getPeriodMs() <= MAX_PERIOD_MS,
        "a report's numbers are out of range");
    checkNames(report.getIdleList());
    if (from == null) {
      CoreUsage.check(
          report.getUsage(), Shares.MAX_RESEARCHERS * CoreUsage.MAX_TURNS, Shares.MAX_CORES * 100L);
    } else {
      CoreUsage.check(report.getUsage(), CoreUsage.MAX_ROWS, Integer.MAX_VALUE);
    }
  }

  private boolean mayHold(PeerId peer, BoardPosition boardPosition) {
    return boardPosition.bits() <= BoardPosition.bitsFor(members.size()) + 1
        && boardPosition.holders(members, CANDIDATES).contains(peer);
  }

  private void expire() {
    held.values().removeIf(Board::expire);
    env.monitor().gauge("stealing_boards_held", held.size());
    if (!held.isEmpty()) {
      earliestTimer.ringBy(env.clock().nowMs() + EXPIRE_MS);
    }
  }
}
