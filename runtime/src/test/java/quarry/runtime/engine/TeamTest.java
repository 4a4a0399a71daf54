package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.Hash;
import quarry.model.Join;
import quarry.model.Rope;
import quarry.model.Values;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.MemoryDepot;
import quarry.runtime.job.SequentialRun;
import quarry.runtime.job.TestJobs;
import quarry.runtime.search.Memory;
import quarry.wire.ConferCut;
import quarry.wire.Note;
import quarry.wire.Outcome;
import quarry.wire.ProofCut;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.TeamNote;
import quarry.wire.Vertex;

/** Whatever a team is told, the outcome is that of one thread, and {@link Squad}'s checks agree. */
class TeamTest {
  private static final int LEAST_EFFORT = 24;

  private static JobPackage game;
  private static Program program;
  private static Outcome expected;

  @BeforeAll
  static void solveAlone() throws Exception {
    game = TestJobs.prepare(TestJobs.ROOT.resolve("examples/Score.java"), "6", "5", "-");
    program = TestJobs.load(game);
    expected = SequentialRun.run(game, TestJobs.SILENT).outcome();
  }

  @Test
  void anHonestTeamSharesClaimsAndItsFirstProofHolds() throws Exception {
    Squad squad = squad();
    AtomicInteger heard = new AtomicInteger();
    squad.workers.getLast().ear =
        note -> heard.addAndGet(note.hasBrief() ? note.getKeysCount() : 0);
    leaveToLastUntil(squad, () -> heard.get() > 50);
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(heard).hasValueGreaterThan(50);
    assertThat(proofs(squad)).isOne();
    assertThat(squad.stepped).noneMatch(SearchTask::getAlone);
  }

  @Test
  void anAuditFindsAHandThatTurnsItsClaimsRound() throws Exception {
    Squad squad = squad();
    Set<Integer> terms = termsToldTo(squad.workers.get(1));
    Set<Integer> liarsTerms = termsToldTo(squad.workers.getLast());
    squad.workers.getLast().mouth = TeamTest::turnedRound;
    leaveToLastUntil(squad, () -> !liarsTerms.isEmpty() && terms.size() > liarsTerms.size());
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(terms).hasSizeGreaterThan(1);
    assertThat(proofs(squad)).isOne();
    assertThat(squad.stepped).noneMatch(SearchTask::getAlone);
  }

  /** It turns round only what others have claimed, so no audit finds an answer of its false. */
  @Test
  void aHandThatContradictsOthersIsSentAway() throws Exception {
    Squad squad = new Squad(program, 5, 4);
    squad.skipsTrials = true;
    Squad.Worker liar = squad.workers.getLast();
    Set<Integer> terms = termsToldTo(squad.workers.get(1));
    Set<Integer> liarsTerms = termsToldTo(liar);
    Map<Squad.Worker, TeamNote> firstClaims = new ConcurrentHashMap<>();
    for (Squad.Worker hand : squad.workers.subList(1, 4)) {
      hand.mouth =
          note -> {
            firstClaims.computeIfAbsent(hand, _ -> note.getKeysCount() > 0 ? note : null);
            return note;
          };
    }
    liar.mouth =
        note -> {
          TeamNote.Builder told = note.toBuilder();
          if (note.getKeysCount() > 0 && firstClaims.size() == 3) {
            for (TeamNote other : firstClaims.values()) {
              told.addKeys(other.getKeys(0));
              told.addAllClaims(turnedRound(other).getClaimsList().subList(0, 3));
            }
          }
          return told.build();
        };
    squad.crawls = _ -> terms.size() < 2 && proofs(squad) == 0;
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(terms).hasSize(2);
    assertThat(liarsTerms).hasSize(1);
    assertThat(proofs(squad)).isOne();
  }

  /**
   * It knows the game's positions from an earlier run, and lies about small ones, far below the
   * top.
   */
  @Test
  void aLieThatNoAuditSeesIsFoundByTheProof() throws Exception {
    TeamNote lies = liesAboutSmallPositions();

    Squad squad = new Squad(program, 2, 1);
    squad.skipsTrials = true;
    Squad.Worker liar = squad.workers.getLast();
    // The captain begins once the liar has asked, and gets the lies as it answers. Its top is then
    // only the root, so they answer nothing that it could audit.
    CompletableFuture<TeamNote> asked = new CompletableFuture<>();
    AtomicInteger notes = new AtomicInteger();
    squad.cuts =
        task -> {
          if (task.hasSeat() && task.getSeat().getNumber() == 0) {
            asked.join();
          }
          return ByteString.EMPTY;
        };
    AtomicBoolean hasLied = new AtomicBoolean();
    AtomicInteger errandsAfterProof = new AtomicInteger();
    liar.ear =
        note -> {
          errandsAfterProof.addAndGet(proofs(squad) * note.getBrief().getErrandsCount());
          if (!hasLied.getAndSet(true)) {
            TeamNote.Builder told =
                asked.join().toBuilder().mergeFrom(lies).setTerm(note.getTerm());
            told.getReportBuilder().setSerial(1);
            Note.Builder sent = Note.newBuilder().setPeer(squad.workers.getFirst().name());
            liar.post(sent.setBody(told.build().toByteString()).build());
          }
        };
    liar.mouth =
        note -> {
          if (proofs(squad) > 0 || note.getKeysCount() > 0 || notes.incrementAndGet() == 1) {
            return note;
          }
          // The first has arrived by the time that it sends the second.
          asked.complete(note);
          return null;
        };
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(proofs(squad)).isEqualTo(2);
    assertThat(errandsAfterProof).hasValue(0);
    assertThat(squad.stepped).noneMatch(SearchTask::getAlone);
  }

  /** Its hands then report in good faith what rests on its lies, and are sent away for it. */
  @Test
  void aCaptainThatLiesToItsHandsChangesNoOutcome() throws Exception {
    Squad squad = squad();
    AtomicInteger lies = new AtomicInteger();
    squad.workers.getFirst().mouth =
        note -> {
          lies.addAndGet(note.getKeysCount());
          return turnedRound(note);
        };
    leaveToLastUntil(squad, () -> lies.get() > 0);
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(lies).hasPositiveValue();
  }

  /** A hand keeps what it has proved in the table from which it signs. */
  @Test
  void whatRestsOnALieStaysOutOfAHandsOwnTable() throws Exception {
    TeamNote lies = liesAboutSmallPositions();
    Squad squad = new Squad(program, 2, 1);
    squad.skipsTrials = true;
    Squad.Worker hand = squad.workers.getLast();
    List<TeamNote.Errand> errands = new CopyOnWriteArrayList<>();
    Task seatsTask = first(program, game, SearchTask::hasSeat);
    Searches.Parts seat = Searches.Parts.of(Body.parse(Rope.parse(seatsTask.getBody())));
    // In place of its first errand it gets the lies, and the hard questions about the whole game.
    squad.workers.getFirst().mouth =
        note -> {
          TeamNote.Builder told = note.toBuilder();
          if (note.getBrief().getErrandsCount() > 0 && errands.isEmpty()) {
            TeamNote.Errand.Builder errand =
                TeamNote.Errand.newBuilder().addPositions(seat.task().getStart());
            for (int above = -3; above < 3; above++) {
              errands.add(errand.setId(above - 4).setAbove(above).setMillis(400).build());
            }
            told.mergeFrom(lies).getBriefBuilder().clearErrands().addAllErrands(errands);
          }
          return told.build();
        };
    AtomicInteger reports = new AtomicInteger();
    hand.mouth =
        note -> {
          reports.addAndGet(note.getReport().getErrand() < 0 ? 1 : 0);
          return errands.isEmpty() ? note : null;
        };
    leaveToLastUntil(squad, () -> reports.get() == 6);
    assertThat(squad.solve(game.root())).isEqualTo(expected);

    WireTasks wire = new WireTasks(program.codec(), new MemoryDepot());
    Program untold = program.with(new Memory());
    assertThat(errands).isNotEmpty();
    for (TeamNote.Errand errand : errands) {
      SearchTask.Builder probe = SearchTask.newBuilder().setStart(errand.getPositions(0));
      probe.getProbeBuilder().setAbove(errand.getAbove());
      Task task = wire.task(Searches.body(probe.build(), seat.problem()).rope(), 0);
      assertThat(SearchTest.alone(hand.program, task)).isEqualTo(SearchTest.alone(untold, task));
    }
  }

  @Test
  void notesThatAreLostOrMakeNoSenseChangeNoOutcome() throws Exception {
    Squad squad = squad();
    Random random = new Random(1);
    AtomicInteger spoilt = new AtomicInteger();
    UnaryOperator<@Nullable TeamNote> garble =
        note ->
            random.nextInt(4) > 0
                ? note
                : spoilt.incrementAndGet() % 4 == 0 ? null : garbled(note, random);
    squad.workers.forEach(worker -> worker.mouth = garble);
    leaveToLastUntil(squad, () -> spoilt.get() > 4);
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(spoilt).hasValueGreaterThan(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "3, 0"})
  void aTeamOutlivesAnyWorker(int victim, int setbacks) throws Exception {
    Squad squad = squad();
    AtomicInteger notes = new AtomicInteger();
    squad.workers.get(victim).mouth =
        note -> {
          if (note.getKeysCount() > 0 && notes.incrementAndGet() == 2) {
            squad.workers.get(victim).kill();
          }
          return note;
        };
    leaveToLastUntil(squad, () -> notes.get() > 1);
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(notes).hasValueGreaterThan(1);
    assertThat(proofs(squad)).isOne();
    assertThat(squad.stepped.stream().mapToInt(task -> task.getConfer().getSetbacks()).max())
        .hasValue(setbacks);
  }

  /** If the last captain does not answer, its hands' claims rest on some that are lost. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewCaptainKeepsTheTermOnlyIfItGetsTheClaims(boolean isAnswered) throws Exception {
    Squad squad = new Squad(program, 4, 20);
    squad.skipsTrials = true;
    Squad.Worker first = squad.workers.getFirst();
    Squad.Worker heir = squad.workers.get(1);
    Set<Integer> terms = ConcurrentHashMap.newKeySet();
    AtomicInteger inherited = new AtomicInteger();
    first.mouth =
        note -> {
          terms.add(note.hasBrief() ? note.getTerm() : 0);
          if (note.hasBrief() && note.getKeysCount() > 0) {
            squad.handOver(first, heir);
          }
          return note.hasBequest() && !isAnswered ? null : note;
        };
    heir.ear = note -> inherited.addAndGet(note.hasBequest() ? note.getKeysCount() : 0);
    AtomicBoolean keepsTerm = new AtomicBoolean();
    AtomicInteger briefs = new AtomicInteger();
    heir.mouth =
        note -> {
          keepsTerm.compareAndSet(false, note.hasBrief() && terms.contains(note.getTerm()));
          briefs.addAndGet(note.hasBrief() ? 1 : 0);
          return note;
        };
    squad.crawls = _ -> isAnswered ? !keepsTerm.get() : briefs.get() == 0;
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(squad.stepped).anyMatch(task -> task.getSeat().getCaptain().equals(heir.name()));
    assertThat(squad.stepped).allMatch(task -> task.getSeat().getTeam() <= 1);
    assertThat(inherited.get() > 0).isEqualTo(isAnswered);
    assertThat(keepsTerm.get()).isEqualTo(isAnswered);
    assertThat(proofs(squad)).isOne();
  }

  /** A peer runs a team's steps again from the first, if they could not be certified. */
  @Test
  void aCaptainThatBeginsAgainStillHasItsGuess() throws Exception {
    Squad squad = new Squad(program, 1, 1);
    squad.skipsTrials = true;
    Squad.Worker captain = squad.workers.getFirst();
    List<Task> seats = new ArrayList<>();
    List<StepReport> again = new ArrayList<>();
    squad.watcher =
        (task, report) -> {
          if (Squad.searchIn(task).hasSeat()) {
            seats.add(task);
            if (report.hasOutcome()) {
              again.add(captain.again(seats.getFirst()));
            }
          }
        };
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(again).singleElement().matches(StepReport::hasOutcome);
  }

  /** Its worker has made way for another researcher's, while another peer led. */
  @Test
  void aPeerThatGetsItsTeamBackTakesItOverLikeAnyOther() throws Exception {
    Squad.Worker first = new Squad(program, 2, 1).workers.getFirst();
    StepOrder.Builder order = TestHost.order(first(program, game, SearchTask::hasSeat));
    order.setHost(first.name()).setPredecessor(new Hash(1, 0, 0, 0).bytes());
    StepReport report =
        TestJobs.with(first.program, _ -> TestHost.run(first.program, order, () -> 0).getFirst());
    assertThat(report.getCut()).isEqualTo(first.name());
  }

  @Test
  void aSearchWhoseCaptainsKeepDyingGoesOnAlone() throws Exception {
    Squad squad = squad();
    squad.watcher =
        (task, _) -> {
          if (Squad.searchIn(task).hasConfer()) {
            squad.workers.getFirst().kill();
          }
        };
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(squad.stepped).anyMatch(SearchTask::getAlone);
    assertThat(proofs(squad)).isZero();
  }

  /** A proof may come to a position that one thread never visits. */
  @Test
  void aProofThatRunsOutOfMemoryDoesNotFailTheSearch() throws Exception {
    Squad squad = squad();
    squad.lacksMemory = task -> task.hasProof() && task.getProof().getFirst() == 0;
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(proofs(squad)).isOne();
    assertThat(squad.stepped).anyMatch(SearchTask::getAlone);
  }

  /** A host may say of any probe that too many of its positions fail. */
  @ParameterizedTest
  @CsvSource({"GAME, 30", "CYCLIC_GAME, 40", "FAR_GAME, 6"})
  void probesThatAreGivenUpChangeNoOutcome(String kind, int seeds) throws Exception {
    Program woods = TestJobs.load(TestJobs.resource("Woods", kind, "0", "true"));
    int biased = 0;
    for (long seed = 0; seed < seeds; seed++) {
      Task root = SearchTest.root(woods, kind, seed, false);
      Squad squad = new Squad(woods, 1, 1);
      squad.cuts =
          task ->
              ByteString.copyFromUtf8(
                  task.hasProbe() && task.getProbe().getBias() == 0 ? "failing" : "");
      assertThat(squad.solve(root)).as("seed %d", seed).isEqualTo(SearchTest.alone(woods, root));
      biased += squad.stepped.stream().anyMatch(task -> task.getProbe().getBias() < 0) ? 1 : 0;
    }
    assertThat(biased).isPositive();
  }

  /** Every probe seems long here, so each game is first left to a team. */
  @ParameterizedTest
  @CsvSource({"GAME, 40, true", "CYCLIC_GAME, 30, true", "FAR_GAME, 6, false"})
  void gamesThatFailOrRepeatEndAsOnOneThread(String kind, int seeds, boolean someAreProved)
      throws Exception {
    Program woods = TestJobs.load(TestJobs.resource("Woods", kind, "0", "true"));
    int proved = 0;
    int alone = 0;
    for (long seed = 0; seed < seeds; seed++) {
      Task root = SearchTest.root(woods, kind, seed, false);
      Squad squad = new Squad(woods, 3, 1);
      squad.skipsTrials = true;
      assertThat(squad.solve(root)).as("seed %d", seed).isEqualTo(SearchTest.alone(woods, root));
      proved += proofs(squad);
      alone += squad.stepped.stream().anyMatch(SearchTask::getAlone) ? 1 : 0;
    }
    assertThat(proved > 0).isEqualTo(someAreProved);
    assertThat(alone).isPositive();
  }

  /** A host may name any plan. None proves a false score, and checkers agree on each. */
  @Test
  void noPlanProvesAFalseScore() throws Exception {
    JobPackage small =
        TestJobs.prepare(TestJobs.ROOT.resolve("examples/Score.java"), "5", "4", "-");
    Program code = TestJobs.load(small);
    Task conference = first(code, small, SearchTask::hasConfer);
    Random random = new Random(2);
    List<Integer> proved = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      ConferCut.Plan.Builder plan = ConferCut.Plan.newBuilder().setAnswer(i % 3 - 1);
      random.ints(random.nextInt(12), -1, 6).forEach(plan::addChoices);
      ByteString cut = ConferCut.newBuilder().setPlan(plan).build().toByteString();
      StepReport report = check(code, TestHost.order(conference).setCut(cut));
      assertThat(check(code, TestHost.order(conference).setCut(cut))).isEqualTo(report);
      List<Outcome> parts = new ArrayList<>();
      for (Vertex vertex : report.getGraph().getVerticesList()) {
        if (vertex.getKind() == Vertex.Kind.SPAWN) {
          parts.add(SearchTest.alone(code, vertex.getTask()));
        }
      }
      if (report.hasGraph() && parts.stream().allMatch(TeamTest::isEmptyList)) {
        proved.add(plan.getAnswer());
      }
    }
    Object score = TestJobs.answerOf(SequentialRun.run(small, TestJobs.SILENT).outcome());
    assertThat(proved).isNotEmpty().allMatch(score::equals);
  }

  /** A liar could otherwise spoil every proof, or convict the host of a true one. */
  @Test
  void aCheckerDoesNotConfirmThatATrueLeafIsLong() throws Exception {
    Task part = first(program, game, SearchTask::hasProof);
    ByteString cut = ProofCut.newBuilder().setIsLong(true).build().toByteString();
    assertThat(check(program, TestHost.order(part).setCut(cut)).getOutOfFuel()).isTrue();
  }

  /** The first proof is of a score that is too high, as if a lie had passed every audit. */
  @Test
  void aProofThatFailsLeadsToAnotherTeam() throws Exception {
    Squad squad = squad();
    ConferCut.Plan lie = ConferCut.Plan.newBuilder().setAnswer(4).build();
    squad.cuts =
        task ->
            task.hasConfer() && task.getConfer().getTeams() == 1 && !task.getConfer().hasProven()
                ? ConferCut.newBuilder().setPlan(lie).build().toByteString()
                : ByteString.EMPTY;
    assertThat(squad.solve(game.root())).isEqualTo(expected);
    assertThat(proofs(squad)).isEqualTo(2);
    assertThat(squad.stepped).noneMatch(SearchTask::getAlone);
  }

  /** A game has the same keys in every run. */
  private static TeamNote liesAboutSmallPositions() throws Exception {
    TeamNote.Builder known = TeamNote.newBuilder();
    Squad earlier = squad();
    earlier.workers.getFirst().ear =
        note -> {
          synchronized (known) {
            for (int i = 0; i < note.getKeysCount(); i++) {
              List<Integer> claim = note.getClaimsList().subList(3 * i, 3 * i + 3);
              if (claim.getLast() / 2 % 64 == LEAST_EFFORT) {
                known.addKeys(note.getKeys(i)).addAllClaims(claim);
              }
            }
          }
        };
    earlier.crawls = worker -> worker == earlier.workers.getFirst();
    earlier.solve(game.root());
    return turnedRound(known.build());
  }

  private static Squad squad() {
    Squad squad = new Squad(program, 4, 4);
    squad.skipsTrials = true;
    return squad;
  }

  /** The threads race, so the others could otherwise finish before that has happened. */
  private static void leaveToLastUntil(Squad squad, BooleanSupplier hasHappened) {
    squad.crawls = worker -> worker != squad.workers.getLast() && !hasHappened.getAsBoolean();
  }

  private static Set<Integer> termsToldTo(Squad.Worker hand) {
    Set<Integer> terms = ConcurrentHashMap.newKeySet();
    hand.ear =
        note -> {
          if (note.hasBrief()) {
            terms.add(note.getTerm());
          }
        };
    return terms;
  }

  private static int proofs(Squad squad) {
    return (int) squad.stepped.stream().filter(task -> task.getConfer().hasProven()).count();
  }

  private static Task first(Program code, JobPackage job, Predicate<SearchTask> test)
      throws Exception {
    Squad squad = new Squad(code, 1, 1);
    squad.skipsTrials = true;
    List<Task> tasks = new ArrayList<>();
    squad.watcher = (task, _) -> tasks.add(task);
    squad.solve(job.root());
    return tasks.stream().filter(task -> test.test(Squad.searchIn(task))).findFirst().orElseThrow();
  }

  private static StepReport check(Program code, StepOrder.Builder order) throws Exception {
    return TestJobs.with(
        code, _ -> TestHost.run(code.with(new Memory()), order.setMaxFuel(0), () -> 0).getFirst());
  }

  private static boolean isEmptyList(Outcome outcome) {
    return !Join.isEndless(outcome) && outcome.getValue().equals(Values.list(List.of()));
  }

  /** "At least 3" becomes "at most -100", and "at most 3" becomes "at least 100". */
  private static TeamNote turnedRound(TeamNote note) {
    TeamNote.Builder told = note.toBuilder();
    for (int at = 0; at < note.getClaimsCount(); at += 3) {
      int flags = note.getClaims(at + 2);
      told.setClaims(at, flags % 2 == 1 ? -100 : 100).setClaims(at + 1, 0);
      told.setClaims(at + 2, flags ^ 1);
    }
    return told.build();
  }

  private static TeamNote garbled(TeamNote note, Random random) {
    TeamNote.Builder told = note.toBuilder();
    int junk = random.nextBoolean() ? random.nextInt() : random.nextInt(-2, 9);
    if (note.getClaimsCount() > 0 && random.nextBoolean()) {
      told.setClaims(random.nextInt(note.getClaimsCount()), junk);
    } else if (note.hasReport()) {
      TeamNote.Report.Builder report = told.getReportBuilder();
      switch (random.nextInt(4)) {
        case 0 -> report.setPosition(junk).setMicros(junk);
        case 1 -> report.clearLine().addLine(junk).addLine(junk);
        case 2 -> report.setIsStuck(true);
        default -> report.setSeats(junk);
      }
    } else {
      for (TeamNote.Errand.Builder errand : told.getBriefBuilder().getErrandsBuilderList()) {
        switch (random.nextInt(3)) {
          case 0 -> errand.setPly(junk).setMillis(junk);
          case 1 -> errand.setAbove(junk);
          default -> errand.setPositions(0, ByteString.copyFromUtf8("" + junk));
        }
      }
    }
    return told.build();
  }
}
