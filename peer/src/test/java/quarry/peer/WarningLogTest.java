package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WarningLogTest {
  @Test
  void warningsThatTakeTurnsAreLoggedOnceUntilThereAreNone() {
    WarningLog warnings = new WarningLog();
    List<String> log = new ArrayList<>();
    List.of("a", "b", "a", "b").forEach(warning -> warnings.note(List.of(warning), log::add));
    assertThat(log).containsExactly("a", "b");
    warnings.note(List.of(), log::add);
    warnings.note(List.of("a"), log::add);
    assertThat(log).containsExactly("a", "b", "a");
  }
}
