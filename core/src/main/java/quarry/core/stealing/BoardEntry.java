package quarry.core.stealing;

import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.wire.StealingMessage.Directions;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Notice;
import quarry.wire.StealingMessage.Usage;

/**
 * This peer's entry at its board in one tree. It shows an idle core or a spare task only once that
 * has lasted a while, so that boards hear nothing of what lifelines settle.
 */
final class BoardEntry implements BoardReporter.Source {
  private static final int IDLE_PERIOD_MS = 5_000;

  /** Where every peer is a lifeline, boards are only a fallback. */
  private static final long SMALL_GRID_DELAY_MS = 300;

  /** The facts that all of a peer's listings show. */
  interface Subject {
    /** Since when a core has been idle; {@link Long#MAX_VALUE} if none is. */
    long idleSinceMs();

    /** Since when there have been tasks to spare; {@link Long#MAX_VALUE} if there are none. */
    long spareSinceMs();

    int thievesWanted();

    boolean hasOnlyBackups();

    /** The least that its spare tasks need. */
    int memoryMib();

    int cost();

    /** The most that a task on its idle core can have. */
    int heapMib();

    boolean isBusy();

    /** Whether it has tasks of a researcher of whom that tree has told nothing yet. */
    boolean hasNewResearcher(int tree);

    /** Of the researcher whose key begins so. */
    boolean hasSpareTasks(long researcher);

    boolean hasNewAddress();

    Usage usage();
  }

  private final Env env;
  private final Members members;
  private final Subject subject;
  private final long delayMs;
  private final BoardLocator boardLocator;
  private final BoardReporter boardReporter;
  private final EarliestTimer earliestTimer;
  private BoardPosition board;
  private long version;
  private boolean listedIdle;
  private boolean listedNew;
  private int listedMib;
  private int busyPeriodMs = CoreUsagePace.USUAL_MS;

  BoardEntry(Env env, Members members, Subject subject, int tree, long delayMs) {
    this.env = env;
    this.members = members;
    this.subject = subject;
    this.delayMs = delayMs;
    board = BoardPosition.of(env.self().peer(), tree, 0);
    // Random, so that the board does not mistake this entry for one from before a restart.
    version = env.random().nextLong(1, 1L << 40);
    boardLocator = new BoardLocator(env, members, tree);
    boardReporter = new BoardReporter(env, members, this, null);
    earliestTimer = new EarliestTimer(env.clock(), this::changed);
  }

  void changed() {
    long shownFromMs = env.clock().nowMs() - delayMs();
    boolean idle = subject.idleSinceMs() <= shownFromMs;
    boolean isNew = idle && subject.hasNewAddress();
    int heapMib = idle ? subject.heapMib() : 0;
    if (idle != listedIdle || isNew != listedNew || heapMib != listedMib) {
      listedMib = heapMib;
      listedIdle = idle;
      listedNew = isNew;
      version++;
    }
    ringWhenShown(subject.idleSinceMs(), shownFromMs);
    ringWhenShown(subject.spareSinceMs(), shownFromMs);
    boardReporter.poke();
  }

  void review() {
    boardLocator.askIfLost();
    boardReporter.review();
  }

  void directed(PeerId sender, BoardPosition boardPosition, Directions directions) {
    boardLocator.directed(sender, boardPosition, directions);
    boardReporter.review();
  }

  boolean heard(PeerId sender, Notice notice) {
    boolean fromBoard = boardReporter.heard(sender, notice);
    if (fromBoard) {
      boardLocator.boardAnswered();
      if (notice.hasUsage()) {
        busyPeriodMs =
            subject.isBusy()
                ? CoreUsagePace.periodMs(
                    notice.getUsage(), env.trust()::sharesOf, subject::hasSpareTasks)
                : CoreUsagePace.USUAL_MS;
      }
    }
    return fromBoard;
  }

  void unreachable(PeerId peer) {
    boardReporter.unreachable(peer);
  }

  private long delayMs() {
    return delayMs + (Lifelines.isSmallGrid(members) ? SMALL_GRID_DELAY_MS : 0);
  }

  private void ringWhenShown(long sinceMs, long shownFromMs) {
    if (sinceMs > shownFromMs && sinceMs != Long.MAX_VALUE) {
      earliestTimer.ringBy(sinceMs + delayMs());
    }
  }

  /** Keeps its depth while the grid's size wavers, since all peers would change boards at once. */
  @Override
  public BoardPosition board() {
    BoardLocator.Way way = boardLocator.way();
    if (way != null) {
      board = way.board();
      return board;
    }
    int peers = members.size();
    if (board.bits() < BoardPosition.bitsFor(peers * 4 / 5)
        || board.bits() > BoardPosition.bitsFor(peers * 5 / 4)) {
      board = BoardPosition.of(env.self().peer(), board.tree(), BoardPosition.bitsFor(peers));
    }
    return board;
  }

  @Override
  public List<PeerId> holders(Members known) {
    BoardLocator.Way way = boardLocator.way();
    return way == null ? BoardReporter.Source.super.holders(known) : way.holders();
  }

  @Override
  public long idleVersion() {
    return version;
  }

  @Override
  public List<Idle> idle() {
    if (!listedIdle) {
      return List.of();
    }
    Idle.Builder name = Idle.newBuilder().setPeer(env.self().peer().bytes()).setHeapMib(listedMib);
    return List.of((listedNew ? name.setVia(name.getPeer()) : name).build());
  }

  @Override
  public int wanted() {
    return subject.spareSinceMs() <= env.clock().nowMs() - delayMs() ? subject.thievesWanted() : 0;
  }

  @Override
  public boolean onlyBackups() {
    return subject.hasOnlyBackups();
  }

  @Override
  public int memoryMib() {
    return subject.memoryMib();
  }

  @Override
  public int cost() {
    return subject.cost();
  }

  @Override
  public Usage usage() {
    return subject.usage();
  }

  @Override
  public int periodMs() {
    if (!subject.isBusy()) {
      return IDLE_PERIOD_MS;
    }
    return subject.hasNewResearcher(board.tree()) ? CoreUsagePace.USUAL_MS : busyPeriodMs;
  }
}
