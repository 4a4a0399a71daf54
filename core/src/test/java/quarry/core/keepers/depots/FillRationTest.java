package quarry.core.keepers.depots;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.model.Hash;

class FillRationTest {
  private static final Hash JOB = hash(0);

  private long nowMs;
  private final FillRation ration = new FillRation(() -> nowMs);

  @Test
  void aMemberWhoNamesJobsThatDoNotExistIsSoonRefusedAndNobodyElseIs() {
    assertThat(IntStream.range(1, 200).filter(job -> tries(1, hash(job), false))).hasSize(12);
    assertThat(tries(1, JOB, true)).isFalse();
    assertThat(tries(2, JOB, true)).isTrue();
  }

  @Test
  void aStageMayReadHundredsOfResultsInTurn() {
    assertThat(IntStream.range(1, 400)).allMatch(job -> tries(1, hash(job), true));
  }

  @Test
  void oneMemberCannotFillTheQueue() {
    assertThat(IntStream.range(0, 1000).filter(_ -> ration.open(owner(1), JOB, 1))).hasSize(256);
    assertThat(tries(2, JOB, true)).isTrue();
  }

  @Test
  void keepersThatAreOutOfReachAreTriedOnceInFiveSecondsHoweverManyAsk() {
    int tried = 0;
    for (nowMs = 0; nowMs < 60_000; nowMs += 10) {
      tried += tries((int) nowMs, JOB, false) ? 1 : 0;
    }
    assertThat(tried).isEqualTo(3 + 12);

    nowMs += 5_000;
    assertThat(IntStream.range(0, 100)).allMatch(member -> tries(member, JOB, true));
  }

  private boolean tries(int member, Hash job, boolean comes) {
    boolean isAllowed = ration.open(owner(member), job, 1);
    if (isAllowed) {
      ration.close(owner(member), job, 1, comes);
    }
    return isAllowed;
  }

  private static OwnerId owner(int number) {
    return new OwnerId(hash(number));
  }

  private static Hash hash(int number) {
    return new Hash(number, 0, 0, 0);
  }
}
