package quarry.core.stealing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.EarliestTimer;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Notice;
import quarry.wire.StealingMessage.Report;
import quarry.wire.StealingMessage.Usage;

/**
 * Keeps one board up to date about a peer or a lower board: soon after a change that matters, and
 * otherwise once a period. While the board's holder is silent, its stand-ins are told as well.
 */
final class BoardReporter {
  static final int HOLDERS = 3;
  private static final long GAP_MS = 150;
  private static final long ANSWER_MS = 500;

  /**
   * A holder that is only slow gets longer, or its overload would spread to its stand-ins. Lower
   * boards also report no faster than it answers.
   */
  private static final long LONGEST_ANSWER_MS = 2_000;

  /** A board has forgotten a report of this age. */
  private static final long FORGOTTEN_MS = 15_000;

  private static final long LOOKUP_MS = 5_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** What is reported. */
  interface Source {
    BoardPosition board();

    default List<PeerId> holders(Members members) {
      return board().holders(members, HOLDERS);
    }

    /** Changes whenever {@link #idle} does. */
    long idleVersion();

    List<Idle> idle();

    int wanted();

    /** Whether all that it wants them for is backups. */
    boolean onlyBackups();

    /** It has no use for a peer with less. */
    int memoryMib();

    /** The least {@link JobFetches#costOfJoining} of the jobs that it speaks for. */
    int cost();

    Usage usage();

    int periodMs();
  }

  private final Env env;
  private final Members members;
  private final Source source;
  private final @Nullable BoardPosition from;
  private final EarliestTimer earliestTimer;

  private @Nullable BoardPosition board;
  private List<PeerId> holders = List.of();
  private long lookUpAtMs;
  private int silentHolders;
  private long answerByMs = NEVER;
  private long patienceMs = ANSWER_MS;

  /** When the first holder was sent the oldest report that it has not answered. */
  private long askedMs = NEVER;

  private long sentWallMs;
  private long sentMs;
  private long usageSentMs;
  private long sentVersion;
  private long heldVersion;

  /** How many idle peers the board still means to name. */
  private int standing;

  private boolean sentOnlyBackups;
  private int sentMemoryMib;

  BoardReporter(Env env, Members members, Source source, @Nullable BoardPosition from) {
    this.env = env;
    this.members = members;
    this.source = source;
    this.from = from;
    earliestTimer = new EarliestTimer(env.clock(), this::ring);
    sentMs = env.clock().nowMs() - GAP_MS;
    usageSentMs = env.clock().nowMs() - env.random().nextInt(source.periodMs());
  }

  /** The source may have changed. */
  void poke() {
    earliestTimer.ringBy(Math.min(dueMs(), answerByMs));
  }

  /** Looks the board up anew, and reports soon if it has moved. */
  void review() {
    // After a sleep, which the monotonic clock may not show.
    if (env.clock().wallMs() - sentWallMs > FORGOTTEN_MS) {
      heldVersion = 0;
      sentVersion = 0;
    }
    lookUpAtMs = env.clock().nowMs();
    lookUp(lookUpAtMs);
    poke();
  }

  void stop() {
    earliestTimer.cancel();
  }

  /** Takes note of a notice, and says whether it came from this board. */
  boolean heard(PeerId sender, Notice notice) {
    int holder = holders.indexOf(sender);
    if (holder < 0
        || holder > silentHolders
        || !BoardPosition.from(notice.getBoard()).equals(board)) {
      return false;
    }
    if (holder == 0 && askedMs != NEVER) {
      patienceMs = Math.clamp(2 * (env.clock().nowMs() - askedMs), ANSWER_MS, LONGEST_ANSWER_MS);
      askedMs = NEVER;
    }
    silentHolders = holder;
    answerByMs = NEVER;
    if (heldVersion == sentVersion && notice.getIdleVersion() != sentVersion) {
      // The board has lost the list, as after this peer's sleep: that makes it news again.
      sentVersion = 0;
    }
    heldVersion = notice.getIdleVersion();
    standing = Math.max(0, standing - notice.getThievesCount());
    earliestTimer.cancel();
    poke();
    return true;
  }

  void unreachable(PeerId peer) {
    if (silentHolders + 1 < holders.size() && holders.get(silentHolders).equals(peer)) {
      answerByMs = env.clock().nowMs();
      poke();
    }
  }

  private long dueMs() {
    int wanted = source.wanted();
    boolean news =
        source.idleVersion() != sentVersion
            || wanted > 2 * standing
            || (wanted == 0 && standing > 0)
            || (wanted > 0
                && (source.onlyBackups() != sentOnlyBackups
                    || source.memoryMib() != sentMemoryMib));
    long gapMs = patienceMs > ANSWER_MS ? patienceMs / 2 : GAP_MS;
    return Math.max(
        sentMs + (from == null ? GAP_MS : gapMs), news ? sentMs : usageSentMs + source.periodMs());
  }

  private void ring() {
    long nowMs = env.clock().nowMs();
    boolean silent = answerByMs <= nowMs;
    boolean replaced = silent && silentHolders + 1 < holders.size();
    if (silent) {
      answerByMs = NEVER;
      lookUpAtMs = nowMs;
    }
    if (replaced) {
      silentHolders++;
      heldVersion = 0;
      env.monitor().count("stealing_boards_replaced", 1);
    }
    if (replaced || dueMs() <= nowMs) {
      lookUp(nowMs);
      report(nowMs);
    }
    poke();
  }

  private void lookUp(long nowMs) {
    BoardPosition wanted = source.board();
    if (wanted.equals(board) && nowMs < lookUpAtMs) {
      return;
    }
    List<PeerId> found = source.holders(members);
    if (!wanted.equals(board) || !found.equals(holders)) {
      board = wanted;
      holders = found;
      silentHolders = 0;
      patienceMs = ANSWER_MS;
      askedMs = NEVER;
      heldVersion = 0;
      sentVersion = 0;
      answerByMs = NEVER;
    }
    lookUpAtMs = nowMs + LOOKUP_MS;
  }

  private void report(long nowMs) {
    sentMs = nowMs;
    sentWallMs = env.clock().wallMs();
    askedMs = Math.min(askedMs, nowMs);
    sentVersion = source.idleVersion();
    standing = source.wanted();
    sentOnlyBackups = source.onlyBackups();
    sentMemoryMib = source.memoryMib();
    Report.Builder report =
        Report.newBuilder()
            .setBoard(source.board().wire())
            .setWanted(standing)
            .setOnlyBackups(sentOnlyBackups)
            .setMemoryMib(sentMemoryMib)
            .setCost(source.cost())
            .setIdleVersion(sentVersion)
            .setPeriodMs(source.periodMs());
    if (from != null) {
      report.setFrom(from.wire());
    }
    if (heldVersion == sentVersion) {
      report.setIdleLeftOut(true);
    } else {
      report.addAllIdle(source.idle());
    }
    if (nowMs + GAP_MS >= usageSentMs + source.periodMs()) {
      report.setUsage(source.usage());
      // On the common beat, all busy peers would hear figures that are a period old, and act at
      // once.
      long untilNextMs =
          report.getUsage().getResearchersCount() > 0
              ? env.clock().ownPeriod(source.periodMs())
              : env.clock().period(source.periodMs());
      usageSentMs = nowMs + untilNextMs - source.periodMs();
    }
    for (int i = 0; i <= silentHolders && i < holders.size(); i++) {
      answerByMs = Math.min(answerByMs, nowMs + patienceMs);
      StealingMessages.send(env, holders.get(i), StealingMessage.newBuilder().setReport(report));
    }
  }
}
