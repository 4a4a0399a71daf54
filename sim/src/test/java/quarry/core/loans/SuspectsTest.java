package quarry.core.loans;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.kernel.Timings;
import quarry.wire.LoanMessage;

/** The grid has 12 peers, so one name is taken on hearsay. */
class SuspectsTest {
  private final Script script = new Script();
  private final Suspects suspects = new Suspects(script.env, script.standing);

  @Test
  void oneWhoHasOnlyPassedAHintUpMakesRoomForTheLiar() {
    suspects.hear(List.of(name(1, false, 100), name(2, true, 100), name(3, true, 100)));

    assertThat(suspects.toTell()).containsExactly(name(2, true, 100));
  }

  @Test
  void aLiarWhoWasOnlyDoubtedIsBarredButCannotShortenItsTime() {
    suspects.hear(List.of(name(1, false, Timings.SUSPECT_S), name(1, true, 1)));

    assertThat(suspects.toTell()).containsExactly(name(1, true, Timings.SUSPECT_S));
  }

  @Test
  void hearsayNeverReplacesWhatThisPeerHasSeen() {
    suspects.add(script.id(1), false);
    suspects.hear(List.of(name(1, true, 1)));
    suspects.forgetHeard();

    assertThat(suspects.doubts(script.id(1))).isTrue();
  }

  @Test
  void aHeardBarLastsTwoMinutesFromItsLatestTelling() {
    for (int i = 0; i < 2; i++) {
      script.grid.world().runFor(100_000);
      suspects.hear(List.of(name(1, true, Integer.MAX_VALUE)));
      assertThat(suspects.toTell()).containsExactly(name(1, true, Timings.SUSPECT_S));
    }
  }

  @Test
  void barsAddUpAndDoubtsDoNot() {
    for (int i = 0; i < 3; i++) {
      suspects.add(script.id(1), true);
      suspects.add(script.id(2), false);
    }

    assertThat(suspects.toTell())
        .containsExactly(name(2, false, Timings.SUSPECT_S), name(1, true, 3 * Timings.SUSPECT_S));
  }

  @Test
  void everyBarEnds() {
    for (int i = 0; i < 100; i++) {
      suspects.add(script.id(1), true);
    }
    suspects.hear(List.of(name(2, true, Integer.MAX_VALUE)));
    script.grid.world().runFor(1000L * Timings.LONGEST_BAR_S);
    suspects.tick();

    assertThat(suspects.toTell()).isEmpty();
  }

  private LoanMessage.Suspect name(int host, boolean isBarred, int leftS) {
    return LoanMessage.Suspect.newBuilder()
        .setOwner(script.standing.ownerOf(script.id(host)))
        .setBarred(isBarred)
        .setLeftS(leftS)
        .build();
  }
}
