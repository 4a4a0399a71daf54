package quarry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class WindowsArgumentsTest {
  private static final String MAIN = Quarry.class.getName();

  @Test
  void theArgumentsFollowTheMainClassWhateverTheySay() {
    List<String> line = List.of("java.exe", "@java.flags", "-cp", "q.jar", MAIN, "-jar", "*", MAIN);
    assertThat(WindowsArguments.afterLauncher(line, MAIN)).containsExactly("-jar", "*", MAIN);
  }

  @Test
  void orTheJarThatStandsForIt() {
    List<String> line = List.of("java.exe", "-Dx=1", "-jar", "q.jar", "run", "é字", "", MAIN);
    assertThat(WindowsArguments.afterLauncher(line, MAIN)).containsExactly("run", "é字", "", MAIN);
  }
}
