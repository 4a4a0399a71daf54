package quarry.peer.volunteer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.peer.DiskFaults;

@EnabledOnOs(OS.LINUX)
public class ControlsTest {
  @Test
  void aPeerAnswersLeaveIfItsDiskCanOnlyMakeAName(@TempDir Path scratch) throws Exception {
    DiskFaults.run(HangsAfterOneCall.class, scratch);
  }

  public static final class HangsAfterOneCall implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      Controls controls = new Controls(folder);
      DiskFaults.arm(folder, 1, DiskFaults.Spell.FOR_GOOD, DiskFaults.HANG);
      controls.answerLeave(true);
      DiskFaults.disarm();
      assertThat(controls.leaveAnswer()).contains(true);
    }
  }
}
