package quarry.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.wire.Progress;

class RootStatusTest {
  private final Script script = new Script();
  private final RootStatus status = new RootStatus(script.env.clock());

  @Test
  void shortTasksThatAreBeingDoneAgainAreNotCalledLong() {
    assertThat(reason(6_000_000, 0)).isEmpty();
    script.pass(5_000);
    assertThat(reason(5_000_000, 10)).isEqualTo("it is regaining work that changed hands");
    script.pass(5_000);
    assertThat(reason(5_000_000, 5_010)).endsWith("; a long task is running");
  }

  private String reason(long cpuMicros, long stillMs) {
    Progress.Builder sum =
        Progress.newBuilder().setCpuMicros(cpuMicros).setRunning(1).setMsSinceProgress(stillMs);
    status.explain(sum, false, () -> "a long task is running");
    return sum.getWaitReason();
  }
}
