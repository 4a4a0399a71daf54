package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmFlagsTest {
  private static final String LAUNCH = "jdk.lang.Process.launchMechanism";

  @Test
  void aPeerForksOnlyIfItsLauncherDoes() {
    assertThat(JvmFlags.forPeer()).noneMatch(flag -> flag.contains(LAUNCH));

    System.setProperty(LAUNCH, "FORK");
    try {
      assertThat(JvmFlags.forPeer()).contains("-D" + LAUNCH + "=FORK");
    } finally {
      System.clearProperty(LAUNCH);
    }
  }
}
