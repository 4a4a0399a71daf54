package quarry.cli.coop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Exit;
import quarry.cli.Problem;
import quarry.wire.Charter;

/** Each look at the grid takes 20 made-up seconds. */
class RevocationTurnTest {
  private static final Duration LOOK = Duration.ofSeconds(20);

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();
  private Instant now = Instant.parse("2027-01-01T00:00:00Z");
  private int looks;

  @Test
  void theFirstGoesAtOnceAndTheNextWhenAllSeatsAreFilled() throws Exception {
    assertThat(looksBeforeRevoking(_ -> 9)).isZero();
    assertThat(looksBeforeRevoking(look -> 9 - look)).isEqualTo(9);
    assertThat(notes).noneMatch(note -> note.contains("Warning"));
  }

  @Test
  void aSlowCopyIsWaitedForAndALiarOnlyForTenMinutes() throws Exception {
    looksBeforeRevoking(_ -> 0);
    assertThat(looksBeforeRevoking(look -> look < 12 ? 1 : 0)).isEqualTo(12);
    assertThat(looksBeforeRevoking(_ -> 1)).isEqualTo(RevocationTurn.LONGEST_WAIT.dividedBy(LOOK));
    assertThat(notes.getLast()).contains("Warning");
  }

  @Test
  void oneThatComesTooLateToWaitStillWarns() throws Exception {
    looksBeforeRevoking(_ -> 0);
    now = now.plus(RevocationTurn.LONGEST_WAIT);
    assertThat(looksBeforeRevoking(_ -> 1)).isOne();
    assertThat(notes).singleElement().asString().contains("Warning");
  }

  @Test
  void oneThatWasRefusedHoldsUpNoOther() throws Exception {
    var turn = new RevocationTurn(folder, () -> false, () -> now, notes::add);
    RevocationTurn.Revocation refused =
        () -> {
          throw new Problem(Exit.BUSY, "nobody was revoked");
        };
    assertThatThrownBy(() -> turn.take(refused)).isInstanceOf(Problem.class);
    assertThat(looksBeforeRevoking(_ -> 1)).isZero();
  }

  private int looksBeforeRevoking(IntUnaryOperator seatsAtLook) throws Exception {
    looks = 0;
    RevocationTurn.Grid grid =
        () -> {
          now = now.plus(LOOK);
          return seatsAtLook.applyAsInt(++looks) == 0;
        };
    new RevocationTurn(folder, grid, () -> now, notes::add).take(Charter::getDefaultInstance);
    return looks;
  }
}
