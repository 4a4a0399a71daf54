package quarry.sim.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.core.identity.OwnerId;
import quarry.sim.history.Spread;
import quarry.sim.search.Batch;
import quarry.sim.search.Field;
import quarry.sim.search.Pool;
import quarry.sim.search.Scheme;
import quarry.sim.search.Trials;
import quarry.sim.search.Trouble;
import quarry.sim.world.Geography;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork.Weather;
import quarry.wire.Message;
import quarry.wire.StealingMessage;

/** Ready tasks and idle cores meet within two seconds. All times are simulated. */
class FindingWorkTest {
  private static final int PEERS = 200;
  private static final Message OFFER =
      Message.newBuilder()
          .setStealing(StealingMessage.newBuilder().setOffer(StealingMessage.Offer.newBuilder()))
          .build();

  /** A dial and one answer take half a second. */
  private static final Geography FAR_APART =
      new Geography() {
        @Override
        public long delayUs(Machine from, Machine to) {
          return 62_500;
        }

        @Override
        public long jitterUs(long delayUs) {
          return 500;
        }
      };

  private static Trials trials(int peers, Scheme scheme, Trouble trouble) {
    return new Trials(Field.campuses(peers, 1, scheme), trouble);
  }

  private static Batch task(Field field) {
    return new Batch(field.newResearcher(), 1, 1, _ -> 1);
  }

  private static Batch[] longTasks(OwnerId researcher, int count) {
    return Stream.generate(() -> new Batch(researcher, 1, 1, _ -> 600_000))
        .limit(count)
        .toArray(Batch[]::new);
  }

  /** A grid whose cores are all busy. */
  private static Field busy(int peers) {
    Field field = Field.campuses(peers, 1, Scheme.BOARDS);
    field.pools().forEach(pool -> pool.hold(pool.slots()));
    return field;
  }

  /** Two peers that share no board but the roots. */
  private static List<Pool> farApart(Field field) {
    List<Pool> pair = field.draw(2);
    for (int tree = 0; tree < 3; tree++) {
      if (field.boardsAbove(pair.get(0), tree).equals(field.boardsAbove(pair.get(1), tree))) {
        return farApart(field);
      }
    }
    return pair;
  }

  /** Two peers of which neither holds a lowest board of the first. */
  private static List<Pool> holdingNoBoards(Field field) {
    List<Pool> pair = field.draw(2);
    for (int tree = 0; tree < 3; tree++) {
      Machine board = field.boardsAbove(pair.get(0), tree).getFirst();
      if (pair.stream().map(Pool::machine).anyMatch(board::equals)) {
        return holdingNoBoards(field);
      }
    }
    return pair;
  }

  @ParameterizedTest
  @EnumSource(names = "ALL_AT_ONCE", mode = EnumSource.Mode.EXCLUDE)
  void theOnlyIdleCoreGetsTheOnlyTask(Trouble trouble) {
    Trials.Result result = trials(PEERS, Scheme.BOARDS, trouble).needle(8);
    assertThat(result.waits().max()).isLessThan(2);
    assertThat(result.liesTold() > 0).isEqualTo(trouble == Trouble.LYING_BOARDS);
  }

  @Test
  void aThiefThatHadToPassAnOfferUpAsksThereNext() {
    Field field = Field.lab(16, 1, Scheme.BOARDS);
    field.pools().forEach(pool -> pool.hold(1));
    field.world().runFor(5_000);
    Pool thief = field.pools().getFirst();
    List<Machine> asked = new ArrayList<>();
    field
        .world()
        .network()
        .filter((_, to, message) -> !message.getStealing().hasAsk() || asked.add(to));
    thief.hold(0);
    Machine offerer = field.pools().get(asked.getFirst().index() == 1 ? 2 : 1).machine();
    thief.receive(offerer.identity(), OFFER);
    field.world().runFor(1_000);
    assertThat(asked.get(1)).isEqualTo(offerer);
  }

  @Test
  void aThiefThatIsStillTryingItsLifelinesTakesAnOfferAtOnce() {
    Field field = busy(16);
    field.world().runFor(5_000);
    List<Pool> pair = field.draw(2);
    Machine thief = pair.get(0).machine();
    List<Machine> asked = new ArrayList<>();
    // Nobody hears it, so each lifeline takes as long as one can.
    field
        .world()
        .network()
        .filter((from, to, message) -> {
          if (from.equals(thief) && message.getStealing().hasAsk()) {
            asked.add(to);
          }
          return !from.equals(thief);
        });
    pair.get(0).hold(pair.get(0).slots() - 1);
    field.world().runFor(500);
    asked.clear();
    pair.get(0).receive(pair.get(1).machine().identity(), OFFER);
    assertThat(asked).containsExactly(pair.get(1).machine());
  }

  @Test
  void aLenderThatKeepsOfferingAndNeverAnswersDoesNotKeepAThiefFromOthers() {
    Field field = busy(16);
    List<Pool> peers = field.draw(3);
    Pool thief = peers.get(0);
    Machine liar = peers.get(1).machine();
    field.world().network().filter((_, to, it) -> !(to.equals(liar) && it.hasStealing()));
    thief.hold(thief.slots() - 1);
    Batch task = task(field);
    for (int ms = 0; ms < 3_000; ms += 20) {
      thief.receive(liar.identity(), offerOf(1_000));
      if (ms == 1_000) {
        peers.get(2).submit(task);
      }
      field.world().runFor(20);
    }
    assertThat(task.isDone()).isTrue();
  }

  @Test
  void aThiefThatHasAskedSeveralLendersForOneCoreKeepsOneLoan() {
    Field field = busy(16);
    field.world().network().setGeography(FAR_APART);
    List<Pool> peers = field.draw(4);
    Pool thief = peers.get(0);
    Machine liar = peers.get(1).machine();
    field.world().network().filter((_, to, it) -> !(to.equals(liar) && it.hasStealing()));
    thief.hold(thief.slots() - 1);
    for (int ms = 0; ms < 2_000; ms += 20) {
      thief.receive(liar.identity(), offerOf(1_000));
      field.world().runFor(20);
    }
    for (Pool lender : peers.subList(2, 4)) {
      lender.submit(longTasks(field.newResearcher(), 1));
      thief.receive(lender.machine().identity(), offerOf(1));
    }
    field.world().runFor(1_000);
    assertThat(thief.idleSlots()).isZero();
    assertThat(field.tally().loansToBusy()).isZero();
    assertThat(peers.subList(2, 4)).filteredOn(it -> !it.surplus().isEmpty()).hasSize(1);
  }

  private static Message offerOf(int tasks) {
    var offer = StealingMessage.Offer.newBuilder().setTasks(tasks);
    return Message.newBuilder().setStealing(StealingMessage.newBuilder().setOffer(offer)).build();
  }

  @Test
  void anIdlePeerIsFirstNamedOnlyToLendersOfItsOwnBoards() {
    Field field = busy(PEERS);
    Pool thief = field.draw(1).getFirst();
    OwnerId researcher = field.newResearcher();
    field.pools().stream()
        .filter(pool -> !pool.equals(thief))
        .forEach(pool -> pool.submit(longTasks(researcher, 10)));
    field.world().runFor(2_000);
    List<Machine> namedBy = new ArrayList<>();
    field
        .world()
        .network()
        .filter((from, _, message) -> {
          StealingMessage.Notice notice = message.getStealing().getNotice();
          if (notice.hasFrom() && notice.getThievesCount() > 0) {
            namedBy.add(from);
          }
          return !from.equals(thief.machine()) || !message.getStealing().hasAsk();
        });
    thief.hold(thief.slots() - 1);
    field.world().runFor(600);
    assertThat(namedBy).isEmpty();
    field.world().runFor(1_000);
    assertThat(namedBy).isNotEmpty();
  }

  @Test
  void madeUpTasksAtAllItsBoardsDoNotKeepAnIdlePeerFromARealOne() {
    Field field = busy(PEERS);
    List<Pool> pair = farApart(field);
    for (Pool pool : field.pools()) {
      boolean sharesBoard =
          IntStream.range(0, 3)
              .anyMatch(tree ->
                  field.boardsAbove(pool, tree).equals(field.boardsAbove(pair.get(0), tree)));
      if (sharesBoard && !pair.contains(pool) && pool.machine().index() % 8 == 0) {
        pool.refuse(_ -> true);
        pool.submit(longTasks(field.newResearcher(), 30));
      }
    }
    Batch task = task(field);
    pair.get(1).submit(task);
    field.world().runFor(2_000);
    pair.get(0).hold(pair.get(0).slots() - 1);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }

  @Test
  void newcomersFarAwayBorrowNoMoreThanTheyCanStart() {
    Field field = busy(40);
    field.world().network().setGeography(FAR_APART);
    OwnerId researcher = field.newResearcher();
    field.draw(4).forEach(pool -> pool.submit(longTasks(researcher, 40)));
    field.world().runFor(1_000);
    List<Pool> newcomers = Stream.generate(field::addNewcomer).limit(10).toList();
    field.world().runFor(4_000);
    assertThat(newcomers).allMatch(newcomer -> newcomer.idleSlots() == 0);
    assertThat(field.tally().loansToBusy()).isZero();
  }

  @Test
  void peersWithOnlyBackupsDoNotKeepTheNamesFromOneWithTasks() {
    Field field = busy(PEERS);
    List<Pool> peers = field.draw(PEERS);
    for (Pool pool : peers.subList(0, 150)) {
      pool.refuse(_ -> true);
      pool.submitBackup(task(field));
    }
    peers.subList(150, 170).forEach(pool -> pool.hold(pool.slots() - 1));
    field.world().runFor(2_000);
    peers.getLast().submit(longTasks(field.newResearcher(), 15));
    assertThat(field.world().runUntil(() -> peers.getLast().surplus().isEmpty(), 2_000)).isTrue();
  }

  @Test
  void aLyingRootCannotTurnEveryVictimOnOnePeer() {
    Field field = busy(PEERS);
    Machine root = field.boardsAbove(field.pools().getFirst(), 0).getLast();
    field.setLying(root, true);
    List<Pool> peers = field.draw(PEERS - 1);
    Machine target = peers.getFirst().machine();
    field.aimLiesAt(target);
    OwnerId researcher = field.newResearcher();
    peers.forEach(pool -> pool.submit(longTasks(researcher, 10)));
    field.world().runFor(1_000);
    List<Machine> offerers = new ArrayList<>();
    field
        .world()
        .network()
        .filter((from, to, message) ->
            !(to.equals(target) && message.getStealing().hasOffer()) || offerers.add(from));
    field.world().runFor(2_000);
    // Each of the root's eight boards passes a name on at most once in 300 ms.
    // The root's holder may hold a lowest board too, whose peers then make one offer in 500 ms.
    Map<Boolean, List<Machine>> fromItsOwn =
        offerers.stream()
            .collect(
                Collectors.partitioningBy(
                    it -> field.boardsAbove(field.pool(it.id()), 0).getFirst().equals(root)));
    assertThat(fromItsOwn.get(false).size()).isBetween(1, 8 * 7);
    assertThat(fromItsOwn.get(true)).allMatch(it -> Collections.frequency(offerers, it) <= 5);
  }

  @Test
  void norCanItByMakingUpPeersThatAreReachedThroughThatOne() {
    Field field = busy(PEERS);
    Machine root = field.boardsAbove(field.pools().getFirst(), 0).getLast();
    field.setLying(root, true);
    List<Pool> peers = field.draw(PEERS - 1);
    Machine target = peers.getFirst().machine();
    field.aimLiesThrough(target);
    OwnerId researcher = field.newResearcher();
    peers.forEach(pool -> pool.submit(longTasks(researcher, 10)));
    field.world().runFor(1_000);
    List<Machine> offerers = new ArrayList<>();
    field
        .world()
        .network()
        .filter((from, to, message) ->
            !(to.equals(target) && message.getStealing().hasIntroduction()) || offerers.add(from));
    field.world().runFor(2_000);
    offerers.removeIf(it -> field.boardsAbove(field.pool(it.id()), 0).getFirst().equals(root));
    // Each of the root's eight boards passes on four such names in 300 ms.
    assertThat(offerers.size()).isBetween(1, 8 * 4 * 8);
  }

  @Test
  void aLyingBoardWastesFewOfAVictimsDials() {
    Field field = busy(PEERS);
    Pool victim = field.pools().getFirst();
    field.setLying(field.boardsAbove(victim, 0).getFirst(), true);
    victim.submit(longTasks(field.newResearcher(), 30));
    field.world().runFor(3_000);
    List<Machine> offered = new ArrayList<>();
    field
        .world()
        .network()
        .filter((_, to, message) -> !message.getStealing().hasOffer() || offered.add(to));
    field.world().runFor(2_000);
    assertThat(offered.size()).isBetween(1, 25);
  }

  @Test
  void lifelinesAloneStrandIt() {
    assertThat(trials(PEERS, Scheme.LIFELINES, Trouble.NONE).needle(4).waits().max()).isEqualTo(10);
  }

  @Test
  void aStormReachesIdlePeersWithoutFloodingItsVictims() {
    Trials.Result result = trials(PEERS, Scheme.BOARDS, Trouble.ALL_AT_ONCE).storm();
    assertThat(result.waits().p99()).isLessThan(0.5);
    assertThat(result.waits().max()).isLessThan(2);
    assertThat(result.requestsPerS()).isBetween(1, 100);
  }

  @Test
  void aBurstFindsScarceCoresThroughThreeLevelsOfBoards() {
    Trials.Result result = trials(1100, Scheme.BOARDS, Trouble.DEAD_PEERS).burst(true);
    assertThat(result.waits().max()).isLessThan(2);
    assertThat(result.requestsPerS()).isBetween(1, 100);
    assertThat(result.messagesPerS()).isLessThan(2000);
  }

  @Test
  void oneJobFillsAnIdleGrid() {
    assertThat(trials(PEERS, Scheme.BOARDS, Trouble.NONE).rampS()).isLessThan(2);
  }

  @Test
  void aSmallGridStaysBusyAndBorrowsOnlyWhatItCanStart() {
    Field field = Field.lab(16, 1, Scheme.BOARDS);
    Batch job = new Batch(field.newResearcher(), 16_000, 2, _ -> 5);
    long fromMs = field.world().nowMs();
    field.pools().getFirst().submit(job);
    assertThat(field.world().runUntil(job::isDone, 60_000)).isTrue();
    assertThat(job.cpuMs() / 16.0 / (job.endedMs() - fromMs)).isGreaterThan(0.95);
    assertThat(field.tally().loansToBusy()).isZero();
  }

  @Test
  void aJobEndsThoughMessagesAreRepeatedAndReordered() {
    Field field = Field.campuses(40, 1, Scheme.BOARDS);
    field.world().network().setWeather(new Weather(0, 0.2, 100));
    Batch job = new Batch(field.newResearcher(), 5_000, 2, _ -> 200);
    field.pools().getFirst().submit(job);
    assertThat(field.world().runUntil(job::isDone, 2 * 5_000 * 200 / field.cores())).isTrue();
  }

  @Test
  void anIdlePeerIsNearlySilent() {
    Field field = Field.campuses(PEERS, 1, Scheme.BOARDS);
    field.world().runFor(20_000);
    List<Double> bytesPerS =
        field.world().machines().stream()
            .map(machine -> field.world().network().traffic(machine).bytes() / 20.0)
            .toList();
    assertThat(Spread.of(bytesPerS).p50()).isBetween(1.0, 200.0);
    assertThat(Spread.of(bytesPerS).max()).isLessThan(5_000);
  }

  @Test
  void aQuietGridSendsItsRootsANewListOnlyWhenAListedPeerStopsBeingIdle() {
    Field field = Field.campuses(1100, 1, Scheme.BOARDS);
    List<StealingMessage.Report> lists = new ArrayList<>();
    field
        .world()
        .network()
        .filter((_, _, message) -> {
          StealingMessage.Report report = message.getStealing().getReport();
          return report.getIdleCount() == 0 || report.getBoard().getBits() > 0 || lists.add(report);
        });
    field.addNewcomer();
    field.world().runFor(6_000);
    assertThat(lists).isEmpty();

    field.draw(200).forEach(pool -> pool.setAccepting(false));
    field.world().runFor(1_000);
    assertThat(lists).isNotEmpty();
  }

  @Test
  void deadRootsOfAllTreesAreReplaced() {
    Field field = busy(PEERS);
    for (int tree = 0; tree < 3; tree++) {
      field.boardsAbove(field.pools().getFirst(), tree).getLast().powerOff();
    }
    List<Pool> pair = farApart(field);
    Batch task = task(field);
    pair.get(0).hold(0);
    pair.get(1).submit(task);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
    assertThat(field.world().log().count("stealing_boards_replaced")).isPositive();
  }

  @Test
  void restartedBoardsLearnAgainWhoIsIdle() {
    Field field = busy(PEERS);
    List<Pool> pair = holdingNoBoards(field);
    pair.get(0).hold(0);
    field.world().runFor(2_000);
    for (int tree = 0; tree < 3; tree++) {
      Machine board = field.boardsAbove(pair.get(0), tree).getFirst();
      field.restart(board).hold(Integer.MAX_VALUE);
    }
    Batch task = task(field);
    pair.get(1).submit(task);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }

  @Test
  void anIdlePeerThatWakesIsListedAgain() {
    Field field = busy(PEERS);
    List<Pool> pair = field.draw(2);
    pair.get(0).hold(0);
    field.world().runFor(2_000);
    pair.get(0).machine().pause(Machine.SleepClock.STANDS_STILL);
    field.world().runFor(14_000);
    Batch task = task(field);
    pair.get(1).submit(task);
    field.world().runFor(1_000);
    pair.get(0).machine().resume();
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }

  @Test
  void aRefusedThiefNeitherHidesAnotherNorKeepsAsking() {
    Field field = busy(16);
    List<Pool> peers = field.draw(3);
    Batch task = task(field);
    peers.get(0).refuse(thief -> thief.peer().equals(peers.get(1).machine().id()));
    peers.get(1).hold(0);
    peers.get(0).submit(task);
    field.world().runFor(5_000);
    assertThat(task.isDone()).isFalse();
    assertThat(field.tally().peakRequestsPerS()).isBetween(1, 20);
    peers.get(2).hold(0);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }

  @Test
  void aBackupWaitsForACoreThatHasFoundNothingElse() {
    Field field = busy(16);
    List<Pool> pair = field.draw(2);
    Batch backup = task(field);
    pair.get(0).submitBackup(backup);
    field.world().runFor(50);
    pair.get(1).hold(0);
    field.world().runFor(20);
    assertThat(backup.isDone()).isFalse();
    assertThat(field.world().runUntil(backup::isDone, 2_000)).isTrue();
  }

  @Test
  void aBackupReachesAPeerThatHasLongBeenIdle() {
    Field field = Field.campuses(16, 1, Scheme.BOARDS);
    Batch backup = task(field);
    field.pools().getFirst().submitBackup(backup);
    assertThat(field.world().runUntil(backup::isDone, 1_000)).isTrue();
  }

  @Test
  void aPeerThatIsNotAcceptingBorrowsNothingUntilItIs() {
    Field field = busy(16);
    List<Pool> pair = field.draw(2);
    Batch task = task(field);
    pair.get(0).setAccepting(false);
    pair.get(0).hold(0);
    pair.get(1).submit(task);
    assertThat(field.world().runUntil(task::isDone, 3_000)).isFalse();
    pair.get(0).setAccepting(true);
    assertThat(field.world().runUntil(task::isDone, 2_000)).isTrue();
  }

  @Test
  void oneSeedGivesOneTrace() {
    long[] traces = new long[2];
    for (int run = 0; run < 2; run++) {
      Field field = Field.campuses(50, 7, Scheme.BOARDS);
      new Trials(field, Trouble.ALL_AT_ONCE).storm();
      traces[run] = field.world().traceHash();
    }
    assertThat(traces[0]).isEqualTo(traces[1]);
  }
}
