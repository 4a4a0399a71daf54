package quarry.core.stealing;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.RateLimit;
import quarry.core.members.Members;
import quarry.wire.StealingMessage;
import quarry.wire.StealingMessage.Idle;
import quarry.wire.StealingMessage.Notice;
import quarry.wire.StealingMessage.Report;
import quarry.wire.StealingMessage.Usage;

/**
 * Names idle peers to those below it that have work, and passes what is left of both upward. It
 * also adds up each researcher's cores on the way up, and hands the grid's totals down.
 */
final class Board implements BoardReporter.Source {
  static final int MAX_NAMES = 48;
  static final int BUSY_PERIOD_MS = 500;
  static final int QUIET_PERIOD_MS = 5_000;

  /** So many of the names that go up are those with the most memory, which some jobs may need. */
  private static final int LARGEST_NAMES = MAX_NAMES / 3;

  private static final int MAX_CHILDREN = 128;
  private static final int MAX_WANTED = 1024;
  private static final int MAX_GIVEN = 2048;

  /**
   * A name that was given out is left alone while the offer that follows is on its way. That holds
   * for names from above too, or a lying root could turn every victim's offers on one peer.
   */
  private static final long REST_MS = 300;

  /** Offers to a name may go by way of any peer, and fresh names are easily made up. */
  private static final int NAMES_PER_GO_BETWEEN = 4;

  private static final long OVERDUE_FROM_MS = 600;
  private static final long OVERDUE_UNTIL_MS = 2_500;
  private static final long TOTALS_MS = 100;
  private static final int NOTICE_BURST = 128;
  private static final long NOTICE_MS = 2;

  /** Tasks go before backups but for one deal in so many, since the tasks may be made up. */
  private static final int BACKUPS_TURN = 8;

  /**
   * Costs may be made up too. So one deal in so many ignores them, once a name has been given in
   * vain.
   */
  private static final int BLIND_TURN = 2;

  /** Costs that differ by less are alike. */
  private static final int COST_STEP = 30;

  /** A peer, or with {@code post} the lower board that it holds. */
  private record Key(PeerId peer, @Nullable BoardPosition post) {}

  /** How often a name has been given out since it was listed, and when last. */
  private record Given(int times, long atMs) {}

  private static final Given NOT_GIVEN = new Given(0, Long.MIN_VALUE);

  private static final class Child {
    final Identity identity;
    final Notice.Builder notice;
    List<Idle> idle = List.of();
    Usage usage = Usage.getDefaultInstance();
    long expiresMs;
    long relistedMs;
    long wholeTotalsDueMs = Long.MIN_VALUE;
    int wanted;

    /**
     * What it wanted although names had been found for it before, which cannot have been enough.
     */
    int wantedAgain;

    boolean served;
    boolean onlyBackups;
    int memoryMib;
    int cost;

    Child(Identity identity, Report report) {
      this.identity = identity;
      notice = Notice.newBuilder().setBoard(report.getBoard());
      if (report.hasFrom()) {
        notice.setFrom(report.getFrom());
      }
    }

    boolean canUse(Idle name) {
      return name.getHeapMib() >= memoryMib;
    }

    int stillWants() {
      return Math.max(wanted, wantedAgain);
    }
  }

  private final Env env;
  private final Members members;
  private final BoardPosition post;
  private final @Nullable BoardReporter boardReporter;
  private final LinkedHashMap<Key, Child> children = new LinkedHashMap<>();
  private final Lru<ByteString, Given> given = new Lru<>(MAX_GIVEN);

  /** For each peer that names are reached through, how many were given out, and since when. */
  private final Lru<ByteString, Given> givenVia = new Lru<>(MAX_GIVEN);

  private List<Idle> sentUp = List.of();
  private long idleVersion;
  private @Nullable Usage totals;
  private long totalsAtMs;

  /** The rows of {@link #totals} that lower boards are told each time; null until one is. */
  private @Nullable Usage urgentTotals;

  /** Of the notices that answer no report. */
  private final RateLimit notices = new RateLimit(NOTICE_MS, NOTICE_BURST * NOTICE_MS);

  Board(Env env, Members members, BoardPosition post) {
    this.env = env;
    this.members = members;
    this.post = post;
    // Random, so that the board above does not mistake this list for one from before a restart.
    idleVersion = env.random().nextLong(1, 1L << 40);
    boardReporter = post.isRoot() ? null : new BoardReporter(env, members, this, post);
  }

  boolean knows(PeerId peer, @Nullable BoardPosition from) {
    return children.containsKey(new Key(peer, from));
  }

  void reported(Identity sender, @Nullable BoardPosition from, Report report) {
    Child child =
        children.computeIfAbsent(new Key(sender.peer(), from), _ -> new Child(sender, report));
    child.expiresMs = env.clock().nowMs() + 5L * report.getPeriodMs() / 2;
    child.wanted = Math.min(report.getWanted(), from == null ? MAX_NAMES : MAX_WANTED);
    child.onlyBackups = report.getOnlyBackups();
    child.memoryMib = report.getMemoryMib();
    child.cost = report.getCost();
    child.wantedAgain = child.served ? child.wanted : 0;
    child.served &= child.wanted > 0;
    if (!report.getIdleLeftOut()) {
      List<Idle> idle = from == null ? ownName(sender, report) : report.getIdleList();
      relist(child, idle);
      child.notice.setIdleVersion(report.getIdleVersion());
    }
    if (from != null && child.wanted > 0 && !child.onlyBackups) {
      leaveToOwnTakers(child);
    }
    if (report.hasUsage()) {
      child.usage = report.getUsage();
      Usage grid = totals();
      if (grid != null && from == null) {
        child.notice.setUsage(CoreUsage.select(grid, child.usage));
      } else if (grid != null) {
        tellTotals(child, Objects.requireNonNull(from), grid);
      }
    }
    Quota.trim(children, MAX_CHILDREN, each -> each.identity.owner());
    match(List.of(), child);
  }

  /**
   * A lower board that still wants names has given out its own. Its tasks may be made up, so each
   * name is left to it only once.
   */
  private void leaveToOwnTakers(Child board) {
    for (Idle name : board.idle) {
      if (board.canUse(name)) {
        given.putIfAbsent(name.getPeer(), new Given(0, env.clock().nowMs() + REST_MS));
      }
    }
  }

  private void tellTotals(Child board, BoardPosition its, Usage grid) {
    long nowMs = env.clock().nowMs();
    int gapMs = CoreUsagePace.longestMs(grid);
    // Higher boards are few, and their delays would add up.
    boolean isLowest = its.bits() + 1 >= BoardPosition.bitsFor(members.size());
    if (!isLowest || gapMs == CoreUsagePace.USUAL_MS || nowMs >= board.wholeTotalsDueMs) {
      board.wholeTotalsDueMs = nowMs + gapMs - BUSY_PERIOD_MS;
      board.notice.setUsage(grid);
      return;
    } else if (urgentTotals == null) {
      List<Long> urgent = CoreUsagePace.unsettled(grid, env.trust()::sharesOf);
      urgentTotals = CoreUsage.select(grid, Usage.newBuilder().addAllResearchers(urgent).build());
    }
    board.notice.setUsage(urgentTotals).setUsageInPart(true);
  }

  void noticed(PeerId sender, Notice notice) {
    if (boardReporter != null && boardReporter.heard(sender, notice)) {
      if (notice.hasUsage() && (totals != null || !notice.getUsageInPart())) {
        totals =
            totals != null && notice.getUsageInPart()
                ? CoreUsage.patch(totals, notice.getUsage())
                : notice.getUsage();
        urgentTotals = null;
        totalsAtMs = env.clock().nowMs();
      }
      match(notice.getThievesList(), null);
    }
  }

  void unreachable(PeerId peer) {
    if (boardReporter != null) {
      boardReporter.unreachable(peer);
    }
  }

  /** Forgets children that have gone quiet. Says whether none is left, and then stops for good. */
  boolean expire() {
    long nowMs = env.clock().nowMs();
    if (children.values().removeIf(child -> child.expiresMs <= nowMs)) {
      idleVersion++;
    }
    if (boardReporter != null && children.isEmpty()) {
      boardReporter.stop();
    }
    return children.isEmpty();
  }

  private void relist(Child child, List<Idle> idle) {
    if (!idle.equals(child.idle)) {
      Set<Idle> gone = new HashSet<>(child.idle);
      gone.removeAll(new HashSet<>(idle));
      gone.forEach(name -> given.remove(name.getPeer()));
      child.idle = idle;
      child.relistedMs = env.clock().nowMs();
      if (!isQuietAndFull()
          || !Collections.disjoint(gone, sentUp)
          || idle.stream().anyMatch(this::isAmongLargest)) {
        idleVersion++;
      }
    }
  }

  /** Then a list that is still true will do, or each join would send a new one up to the root. */
  private boolean isQuietAndFull() {
    return sentUp.size() == MAX_NAMES && periodMs() == QUIET_PERIOD_MS;
  }

  private boolean isAmongLargest(Idle name) {
    return name.getHeapMib() > sentUp.get(LARGEST_NAMES - 1).getHeapMib() && !sentUp.contains(name);
  }

  /** A peer can name only itself. */
  private List<Idle> ownName(Identity sender, Report report) {
    if (report.getIdleCount() == 0) {
      return List.of();
    }
    Idle.Builder name =
        Idle.newBuilder().setPeer(sender.peer().bytes()).setHeapMib(report.getIdle(0).getHeapMib());
    if (!report.getIdle(0).getVia().isEmpty()) {
      name.setVia(env.self().peer().bytes());
    }
    return List.of(name.build());
  }

  /** Gives out names, and answers the child that has just reported. */
  private void match(List<Idle> fromAbove, @Nullable Child reporter) {
    List<Child> takers = new ArrayList<>();
    List<Child> givers = new ArrayList<>();
    for (Child child : children.values()) {
      if (child.wanted > 0 || (child.wantedAgain > 0 && !fromAbove.isEmpty())) {
        takers.add(child);
      }
      if (!child.idle.isEmpty()) {
        givers.add(child);
      }
    }
    if (!takers.isEmpty() && !(givers.isEmpty() && fromAbove.isEmpty())) {
      takers = deal(fromAbove, givers, takers);
    }
    for (Child taker : takers) {
      if (taker.notice.getThievesCount() > 0 && !taker.equals(reporter)) {
        tell(taker);
        notices.charge(env.clock().nowMs(), 1);
      }
    }
    if (reporter != null) {
      tell(reporter);
    }
    if (boardReporter != null) {
      boardReporter.poke();
    }
  }

  /** Returns the takers that it dealt among. */
  private List<Child> deal(List<Idle> fromAbove, List<Child> givers, List<Child> takers) {
    boolean backupsFirst = env.random().nextInt(BACKUPS_TURN) == 0;
    Collections.shuffle(takers, env.random());
    // One with many tasks still has some when the thief comes. But so says a liar: hence by chance.
    if (env.random().nextBoolean()) {
      takers.sort(Comparator.comparingInt(taker -> -taker.stillWants()));
    }
    // An idle peer that goes to a poor researcher spares a busy one the change of jobs.
    boolean hasFailed =
        Stream.concat(fromAbove.stream(), givers.stream().flatMap(giver -> giver.idle.stream()))
            .anyMatch(this::isLeftOver);
    if (!hasFailed || env.random().nextInt(BLIND_TURN) > 0) {
      takers.sort(Comparator.comparingInt(taker -> taker.cost / COST_STEP));
    }
    takers.sort(Comparator.comparing(taker -> taker.onlyBackups != backupsFirst));
    List<Child> served =
        takers.subList(0, Math.clamp(notices.affordable(env.clock().nowMs()), 1, takers.size()));
    List<Map.Entry<Child, Idle>> fromBelow = interleaved(givers);
    fromBelow.removeIf(name -> isResting(name.getValue()));
    // A name that stays listed though it was given out may be dead or made up.
    fromBelow.sort(
        Comparator.comparingInt(
            name -> isOverdue(name.getKey()) ? -1 : given(name.getValue()).times()));
    for (boolean onlyBackups : List.of(backupsFirst, !backupsFirst)) {
      List<Child> turn = served.stream().filter(it -> it.onlyBackups == onlyBackups).toList();
      dealFromAbove(fromAbove, turn);
      dealFromBelow(fromBelow, turn);
    }
    return served;
  }

  /** A taker uses only some of its names, and an unlucky one must not stay behind all new ones. */
  private boolean isOverdue(Child giver) {
    long listedMs = env.clock().nowMs() - giver.relistedMs;
    return !giver.notice.hasFrom() && listedMs > OVERDUE_FROM_MS && listedMs < OVERDUE_UNTIL_MS;
  }

  private void dealFromAbove(List<Idle> names, List<Child> takers) {
    Queue<Child> hungry = new ArrayDeque<>(takers);
    for (Idle name : names) {
      hungry.removeIf(taker -> taker.stillWants() == 0);
      Child taker = isResting(name) ? null : nextInTurn(hungry, name, null);
      if (taker != null) {
        taker.wantedAgain = Math.max(0, taker.wantedAgain - 1);
        give(taker, name);
      }
    }
  }

  /** Deals one name to each taker in turn, so that none can take all by wanting more. */
  private void dealFromBelow(List<Map.Entry<Child, Idle>> names, List<Child> takers) {
    Queue<Child> hungry = new ArrayDeque<>(takers);
    for (Map.Entry<Child, Idle> name : names) {
      hungry.removeIf(taker -> taker.wanted == 0 || taker.notice.getThievesCount() >= MAX_NAMES);
      if (hungry.isEmpty()) {
        return;
      }
      Child taker =
          isResting(name.getValue()) ? null : nextInTurn(hungry, name.getValue(), name.getKey());
      if (taker != null) {
        boolean areBothPeers = !taker.notice.hasFrom() && !name.getKey().notice.hasFrom();
        give(taker, name.getValue().toBuilder().setIsLinked(areBothPeers).build());
      }
    }
  }

  /** The next that can use the name. Its giver has tried it already. */
  private static @Nullable Child nextInTurn(Queue<Child> takers, Idle name, @Nullable Child giver) {
    for (int i = 0; i < takers.size(); i++) {
      Child taker = takers.remove();
      takers.add(taker);
      if (!taker.equals(giver) && taker.canUse(name)) {
        return taker;
      }
    }
    return null;
  }

  private Given given(Idle name) {
    return given.getOrDefault(name.getPeer(), NOT_GIVEN);
  }

  /** Whether it was given out a moment ago, and is still listed. */
  private boolean isLeftOver(Idle name) {
    return given(name).atMs() > env.clock().nowMs() - 3 * REST_MS && !isResting(name);
  }

  private boolean isResting(Idle name) {
    return given(name).atMs() > env.clock().nowMs() - REST_MS
        || latelyVia(name).times() >= NAMES_PER_GO_BETWEEN;
  }

  private Given latelyVia(Idle name) {
    Given via = givenVia.getOrDefault(name.getVia(), NOT_GIVEN);
    return via.atMs() > env.clock().nowMs() - REST_MS ? via : new Given(0, env.clock().nowMs());
  }

  /** One name of each child in turn, so that none can hide the others by listing more. */
  private List<Map.Entry<Child, Idle>> interleaved(List<Child> givers) {
    Collections.shuffle(givers, env.random());
    List<Map.Entry<Child, Idle>> names = new ArrayList<>();
    int offset = env.random().nextInt(MAX_NAMES);
    for (int round = 0; !givers.isEmpty(); round++) {
      for (Child giver : givers) {
        names.add(Map.entry(giver, giver.idle.get((offset + round) % giver.idle.size())));
      }
      int taken = round + 1;
      givers.removeIf(giver -> giver.idle.size() == taken);
    }
    return names;
  }

  private void give(Child taker, Idle name) {
    given.put(name.getPeer(), new Given(given(name).times() + 1, env.clock().nowMs()));
    if (!name.getVia().isEmpty() && !name.getVia().equals(env.self().peer().bytes())) {
      Given via = latelyVia(name);
      givenVia.put(name.getVia(), new Given(via.times() + 1, via.atMs()));
    }
    taker.notice.addThieves(name);
    taker.wanted = Math.max(0, taker.wanted - 1);
    taker.served = true;
  }

  private void tell(Child child) {
    StealingMessages.send(
        env, child.identity.peer(), StealingMessage.newBuilder().setNotice(child.notice));
    child.notice.clearThieves().clearUsage().clearUsageInPart();
  }

  /** The whole grid's usage, or null if the board above has not told it lately. */
  private @Nullable Usage totals() {
    long ageMs = env.clock().nowMs() - totalsAtMs;
    if (post.isRoot() && (totals == null || ageMs >= TOTALS_MS)) {
      totals = usage();
      urgentTotals = null;
      totalsAtMs = env.clock().nowMs();
    } else if (ageMs > 2 * QUIET_PERIOD_MS) {
      totals = null;
    }
    return totals;
  }

  @Override
  public BoardPosition board() {
    return post.parent();
  }

  @Override
  public long idleVersion() {
    return idleVersion;
  }

  @Override
  public List<Idle> idle() {
    List<Child> givers = new ArrayList<>(children.values());
    givers.removeIf(child -> child.idle.isEmpty());
    List<Idle> names = interleaved(givers).stream().map(Map.Entry::getValue).toList();
    Stream<Idle> largest =
        names.stream()
            .sorted(Comparator.comparingInt(Idle::getHeapMib).reversed())
            .limit(LARGEST_NAMES);
    sentUp = Stream.concat(largest, names.stream()).distinct().limit(MAX_NAMES).toList();
    return sentUp;
  }

  @Override
  public int wanted() {
    int wanted = 0;
    boolean onlyBackups = onlyBackups();
    int memoryMib = memoryMib();
    for (Child child : children.values()) {
      wanted +=
          child.onlyBackups == onlyBackups && child.memoryMib == memoryMib ? child.stillWants() : 0;
    }
    return Math.min(wanted, MAX_WANTED);
  }

  @Override
  public boolean onlyBackups() {
    int memoryMib = memoryMib();
    for (Child child : children.values()) {
      if (!child.onlyBackups && child.stillWants() > 0 && child.memoryMib == memoryMib) {
        return false;
      }
    }
    return true;
  }

  /** It speaks for those that need the least, since the others may fit no peer at all. */
  @Override
  public int memoryMib() {
    int least = Integer.MAX_VALUE;
    for (Child child : children.values()) {
      least = child.stillWants() > 0 ? Math.min(least, child.memoryMib) : least;
    }
    return least == Integer.MAX_VALUE ? 0 : least;
  }

  @Override
  public int cost() {
    return children.values().stream()
        .filter(child -> child.stillWants() > 0)
        .mapToInt(child -> child.cost)
        .min()
        .orElse(0);
  }

  @Override
  public Usage usage() {
    return CoreUsage.sum(
        children.values().stream().map(child -> child.usage).toList(), env.trust()::sharesOf);
  }

  @Override
  public int periodMs() {
    for (Child child : children.values()) {
      if (child.usage.getResearchersCount() > 0) {
        return BUSY_PERIOD_MS;
      }
    }
    return QUIET_PERIOD_MS;
  }
}
