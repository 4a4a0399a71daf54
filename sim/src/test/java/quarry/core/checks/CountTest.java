package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.Script;
import quarry.core.facts.Conviction;
import quarry.core.facts.Defences;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Eligibility;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Basis;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.LieProof;
import quarry.wire.Task;

/** Votes are letters, one for each answer, and the first is this peer's own. */
class CountTest {
  private static final Task TASK = Script.task("asked", 1);
  private static final CheckItem ITEM = CheckItem.newBuilder().setTask(TASK).build();

  private final Script script = new Script();
  private final VoteCount count =
      new VoteCount(
          script.job,
          script.env.trust(),
          script.standing,
          new VoteThreshold(script.env, script.peer.work().lies(), Defences.DEFAULT));

  @Test
  void twoVotesCarryUnlessAnyoneDiffersAndThenItTakesAPanel() {
    assertThat(of("a", false)).isEqualTo(new VoteCount.Lacking(1));
    assertThat(of("a", true)).isEqualTo(new VoteCount.Lacking(1));
    assertCarried(of("aa", false), "a");
    assertThat(of("aba", false)).isEqualTo(new VoteCount.Lacking(2));
    assertCarried(of("abaaa", false), "a");
    assertCarried(of("abbbb", false), "b");
    assertThat(of("abbaaa", false)).isEqualTo(new VoteCount.Lacking(2));
  }

  @Test
  void liarsWhoDisagreeNeitherSplitNorStopASmallGrid() {
    assertThat(of("abcde", false)).isInstanceOf(VoteCount.Lacking.class);
    assertCarried(of("abcdeaaa", true), "a");
  }

  @Test
  void inALargeGridAPanelsWorthOfDissentersFailsNoJob() {
    PendingClaim even = question("abababababab");

    assertThat(countAmong(17).of(even, false)).isInstanceOf(VoteCount.Split.class);
    assertThat(countAmong(18).of(even, false)).isInstanceOf(VoteCount.Lacking.class);
    assertThat(countAmong(30_000).of(even, false)).isInstanceOf(VoteCount.Lacking.class);
    assertThat(countAmong(30_000).of(even, true)).isInstanceOf(VoteCount.Split.class);
  }

  private VoteCount countAmong(int peers) {
    Members many =
        (Members)
            Proxy.newProxyInstance(
                Members.class.getClassLoader(),
                new Class<?>[] {Members.class},
                (_, method, arguments) ->
                    method.getName().equals("size")
                        ? peers
                        : method.invoke(script.members, arguments));
    VoteThreshold scrutiny =
        new VoteThreshold(script.env, script.peer.work().lies(), Defences.DEFAULT);
    return new VoteCount(
        script.job, script.env.trust(), new Eligibility(script.env, many), scrutiny);
  }

  @Test
  void theShunnedStillCountAgainstAnAnswer() {
    script.env.trust().setCaught(script.who(1).owner(), script.job.researcher(), true);

    assertThat(of("abbaaa", false)).isEqualTo(new VoteCount.Lacking(2));
    assertThat(of("abab", true)).isInstanceOf(VoteCount.Split.class);
  }

  @Test
  void twoSidesAreAProofThatMakesAKeeperSign() {
    Discord proof = discord(script.job, 1, ((VoteCount.Split) of("abab", true)).sides());
    NondeterminismTally tally = tally(script.job);

    assertThat(tally.hear(proof, List.of(script.id(0)))).isNull();
    Discord own = script.takeSent().getFirst().message().getWork().getDiscord();
    assertThat(tally.hear(own, List.of()).fact().getOutcome().getFailure().getKind())
        .isEqualTo("unrepeatable");
  }

  @Test
  void answersThatAllDifferAreOnlyTheWordOfWhoeverDrewThem() {
    assertThat(of("abcde", true)).isInstanceOf(VoteCount.Lacking.class);
    assertThat(of("abcdefghi", false)).isEqualTo(new VoteCount.Split(List.of()));

    Job job = script.job(0, 2, 0);
    NondeterminismTally tally = tally(job);
    for (int host : List.of(1, 1, 2)) {
      assertThat(tally.hear(discord(job, host, List.of()), List.of(script.id(0)))).isNull();
    }
    assertThat(script.takeSent()).isEmpty();
    assertThat(tally.hear(discord(job, 3, List.of()), List.of())).isNotNull();
  }

  @Test
  void fewerVotesOrOnePersonTwiceOrTwoBasesProveNothing() {
    Discord proof = discord(script.job, 1, sides("aabb"));
    Discord.Builder twice = proof.toBuilder();
    twice.getSidesBuilder(1).setVotes(1, proof.getSides(1).getVotes(0));
    Discord.Builder mixed = proof.toBuilder();
    mixed.getSidesBuilder(1).setVotes(1, script.vote(answer("b"), script.job.id(), 3));
    Discord.Builder same = proof.toBuilder().setSides(1, sides("bbaa").get(1));
    List<PeerId> committee = List.of(script.id(0));

    for (Discord discord :
        List.of(
            discord(script.job, 1, sides("abcde")), twice.build(), mixed.build(), same.build())) {
      assertThatThrownBy(() -> tally(script.job).hear(discord, committee))
          .isInstanceOf(Malformed.class);
    }
    assertThat(tally(script.job).hear(discord(script.job, 1, sides("aaab")), committee)).isNull();
    assertThat(script.takeSent()).isEmpty();
    assertThat(NondeterminismReports.leastSide(script.job(0, 2, 0))).isEqualTo(3);
    assertThat(NondeterminismReports.leastSide(script.job(0, 0, 0))).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "4, 5", "6, 7"})
  void aPanelThatConvictsIsLargerThanTheJobsF(int collusion, int panel) {
    Basis basis = Facts.basis(script.job(0, collusion, 0), ITEM);
    Fact found = answer("b");
    LieProof.Builder proof = unprovenLie(basis);
    for (int host = 1; host <= panel; host++) {
      assertThatThrownBy(() -> Conviction.verify(proof.build().toByteString(), script.env.trust()))
          .isInstanceOf(Malformed.class);
      proof.addPanel(script.vote(found, Facts.hash(basis), host));
    }

    assertThat(Conviction.verify(proof.build().toByteString(), script.env.trust()).liar())
        .isEqualTo(script.who(0));
  }

  @Test
  void aProofFromAReleaseWhoseHonestPeersCouldDisagreeShunsNobody() {
    Basis old = Facts.basis(script.job(0, 1, 0), ITEM).toBuilder().clearRuntimeVersion().build();
    LieProof.Builder proof = unprovenLie(old);
    for (int host = 1; host <= 4; host++) {
      proof.addPanel(script.vote(answer("b"), Facts.hash(old), host));
    }
    assertThat(Conviction.verify(proof.build().toByteString(), script.env.trust()).untilMs())
        .isZero();
  }

  /** The first host has answered "a", where a panel will find "b". */
  private LieProof.Builder unprovenLie(Basis basis) {
    Fact found = answer("b");
    return LieProof.newBuilder()
        .setBasis(basis)
        .setTaskId(found.getTaskId())
        .setAnswer(Facts.answer(found).bytes())
        .setLieMask(Facts.mask(Facts.answer(answer("a")), script.id(0)).bytes())
        .setLie(script.vote(answer("a"), Facts.hash(basis), 0));
  }

  private NondeterminismTally tally(Job job) {
    return new NondeterminismTally(script.env, script.members, job);
  }

  private Discord discord(Job job, int host, List<Discord.Side> sides) {
    Env env = script.grid.hosts().get(host).machine().env();
    return NondeterminismReports.signed(job, env).setTask(TASK).addAllSides(sides).build();
  }

  private List<Discord.Side> sides(String votes) {
    return question(votes).sides(_ -> true);
  }

  private void assertCarried(VoteCount.Verdict verdict, String letter) {
    assertThat(((VoteCount.Carried) verdict).answer()).isEqualTo(Facts.answer(answer(letter)));
  }

  private VoteCount.Verdict of(String votes, boolean nobodyLeft) {
    return count.of(question(votes), nobodyLeft);
  }

  @Test
  void aDissentIsKeptWholeOnlyOnceSomeoneHonestMayHaveGivenIt() {
    Hash dissent = Facts.answer(answer("b"));
    assertThatThrownBy(() -> question("ab").answer(dissent))
        .isInstanceOf(NullPointerException.class);
    assertThat(question("abb").answer(dissent)).isEqualTo(answer("b"));
  }

  private PendingClaim question(String votes) {
    PendingClaim question =
        new PendingClaim(script.job, ITEM, answer(votes.substring(0, 1)), List.of(), (_, _) -> {});
    for (int host = 0; host < votes.length(); host++) {
      Fact fact = answer(votes.substring(host, host + 1));
      question.record(
          script.who(host),
          Facts.mask(Facts.answer(fact), script.id(host)),
          script.vote(fact, question.basis, host));
      question.addAnswer(Facts.answer(fact), fact);
    }
    return question;
  }

  private Fact answer(String letter) {
    return script.fact(TASK, Script.value(letter));
  }
}
