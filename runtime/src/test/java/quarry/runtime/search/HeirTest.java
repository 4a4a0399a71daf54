package quarry.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.model.Hash;

class HeirTest {
  /** A busy peer may run other jobs for seconds before its new captain first leads. */
  @Test
  void itsPatienceCountsFromItsFirstRequest() {
    Team team = new Team(new Hash(1, 2, 3, 4), Tables.empty());
    Heir heir = new Heir(new Hash(1, 0, 0, 0).bytes(), 0);
    assertThat(heir.keepsAsking(team, 5_000 * Timer.MS, _ -> {})).isTrue();
    assertThat(heir.keepsAsking(team, 5_400 * Timer.MS, _ -> {})).isTrue();
    assertThat(heir.keepsAsking(team, 5_600 * Timer.MS, _ -> {})).isFalse();
  }
}
