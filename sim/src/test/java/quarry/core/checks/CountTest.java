package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.Defences;
import quarry.core.facts.Facts;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Task;

/** Votes are letters, one for each answer, and the first is this peer's own. */
class CountTest {
  private static final Task TASK = Script.task("asked", 1);
  private static final CheckItem ITEM = CheckItem.newBuilder().setTask(TASK).build();

  private final Script script = new Script();
  private final Count count =
      new Count(
          script.job,
          script.env.trust(),
          script.standing,
          new Scrutiny(script.env, script.peer.work().lies(), Defences.DEFAULT));

  @Test
  void twoVotesCarryUnlessAnyoneDiffersAndThenItTakesAPanel() {
    assertThat(of("a", false)).isEqualTo(new Count.Lacking(1));
    assertThat(of("a", true)).isEqualTo(new Count.Lacking(1));
    assertCarried(of("aa", false), "a");
    assertThat(of("aba", false)).isEqualTo(new Count.Lacking(2));
    assertCarried(of("abaaa", false), "a");
    assertCarried(of("abbbb", false), "b");
    assertThat(of("abbaaa", false)).isEqualTo(new Count.Lacking(1));
  }

  @Test
  void liarsWhoDisagreeNeitherSplitNorStopASmallGrid() {
    assertThat(of("abcde", false)).isInstanceOf(Count.Lacking.class);
    assertCarried(of("abcdeaaa", true), "a");
  }

  @Test
  void aSplitIsAProofThatAnyoneCanCheck() {
    for (Count.Verdict verdict :
        List.of(of("abab", true), of("abcde", true), of("abcdefghi", false))) {
      Fact failure = verify(((Count.Split) verdict).discord());
      assertThat(failure.getOutcome().getFailure().getKind()).isEqualTo("unrepeatable");
    }
  }

  @Test
  void fewerVotesOrOnePersonTwiceOrTwoBasesProveNothing() {
    Discord proof = question("aabb").sides(_ -> true);
    Discord.Builder twice = proof.toBuilder();
    twice.getSidesBuilder(1).setVotes(1, proof.getSides(1).getVotes(0));
    Discord.Builder mixed = proof.toBuilder();
    mixed.getSidesBuilder(1).setVotes(1, script.vote(answer("b"), script.job.id(), 3));
    Discord.Builder same =
        proof.toBuilder().setSides(1, question("bbaa").sides(_ -> true).getSides(1));

    for (Discord discord :
        List.of(
            question("aaab").sides(_ -> true),
            question("abcd").sides(_ -> true),
            twice.build(),
            mixed.build(),
            same.build())) {
      assertThatThrownBy(() -> verify(discord)).isInstanceOf(Malformed.class);
    }
    assertThat(Discords.proves(script.job(0, 2, 0), List.of(2, 5))).isFalse();
    assertThat(Discords.proves(script.job(0, 0, 0), List.of(1, 1))).isFalse();
  }

  private Fact verify(Discord discord) {
    return Discords.verify(
        script.job, ITEM.toBuilder().setDiscord(discord).build(), script.env.trust().signatures());
  }

  private void assertCarried(Count.Verdict verdict, String letter) {
    assertThat(((Count.Carried) verdict).answer()).isEqualTo(Facts.answer(answer(letter)));
  }

  private Count.Verdict of(String votes, boolean nobodyLeft) {
    return count.of(question(votes), nobodyLeft);
  }

  private Question question(String votes) {
    Question question =
        new Question(script.job, ITEM, answer(votes.substring(0, 1)), List.of(), (_, _) -> {});
    for (int host = 0; host < votes.length(); host++) {
      Fact fact = answer(votes.substring(host, host + 1));
      question.addAnswer(Facts.answer(fact), fact);
      question.record(
          script.who(host),
          Facts.mask(Facts.answer(fact), script.id(host)),
          script.vote(fact, question.basis, host));
    }
    return question;
  }

  private Fact answer(String letter) {
    return script.fact(TASK, Script.value(letter));
  }
}
