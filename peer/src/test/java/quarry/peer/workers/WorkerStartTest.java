package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shell scripts stand in for workers that their confinement breaks. */
class WorkerStartTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  @TempDir Path profile;

  @ParameterizedTest
  @ValueSource(strings = {"exit 1", "kill -KILL $$", "exec sleep 600"})
  void aWorkerThatCannotStartConfinedOnTrialStartsFree(String fault) throws IOException {
    WorkerStart start = new WorkerStart(profile, Duration.ofMillis(500));
    assertThat(said(start, "[ -n \"$QUARRY_UNCONFINED\" ] || " + fault + "; echo free"))
        .containsExactly("free");
  }

  @Test
  void aProvenConfinementIsNeverDropped() throws IOException {
    assertThat(said(new WorkerStart(profile, null), "[ -z \"$QUARRY_UNCONFINED\" ] || echo free"))
        .isEmpty();
  }

  @Test
  void norIsOneOnTrialOnceItsWorkerHasSpoken() throws IOException {
    assertThat(said(new WorkerStart(profile, LONG), "echo confined$QUARRY_UNCONFINED; exit 1"))
        .containsExactly("confined");
  }

  @Test
  void aKilledStartIsNotRepeated() throws Exception {
    WorkerStart start = new WorkerStart(profile, LONG);
    start.kill();
    ProcessBuilder builder = new ProcessBuilder("sleep", "600");
    assertThat(start.start(builder).waitFor()).isNotZero();
    assertThat(builder.environment().get("QUARRY_UNCONFINED")).isNull();
  }

  @Test
  void theScratchFileLastsUntilTheFirstWord() throws IOException {
    assertThat(
            said(
                new WorkerStart(profile, null),
                "[ -f \"$QUARRY_SCRATCH\" ] && dirname \"$QUARRY_SCRATCH\""))
        .containsExactly(profile.toString());
    assertThat(profile).isEmptyDirectory();
  }

  private static List<String> said(WorkerStart start, String script) throws IOException {
    return start.start(new ProcessBuilder("sh", "-c", script)).inputReader().readAllLines();
  }
}
