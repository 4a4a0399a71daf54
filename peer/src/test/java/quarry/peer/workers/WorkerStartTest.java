package quarry.peer.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.peer.volunteer.Preferences;
import quarry.runtime.worker.Frames;
import quarry.wire.FromWorker;

/** Shell scripts stand in for workers that their confinement breaks. */
class WorkerStartTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  @TempDir Path profile;

  @ParameterizedTest
  @ValueSource(strings = {"exit 1", "kill -KILL $$", "exec sleep 600"})
  void aWorkerThatCannotStartConfinedOnTrialStartsFreeOnlyIfItsOwnerAllows(String fault)
      throws IOException {
    String script = "[ -n \"$QUARRY_UNCONFINED\" ] || " + fault + "; echo free";
    Duration trial = Duration.ofMillis(500);
    assertThatThrownBy(() -> said(new WorkerStart(profile, trial), script))
        .hasMessageContaining("unconfined=yes");
    Preferences.change(profile, List.of("unconfined=yes"));
    assertThat(said(new WorkerStart(profile, trial), script)).containsExactly("free");
    assertThat(profile.resolve(Preferences.FILE_NAME))
        .as("0.4.0 reads it")
        .content()
        .doesNotContain("unconfined");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "denied: reading files; not denied: the network, starting programs (asked for: a profile)",
        "not tested: writing files (asked for: no seccomp (error 22); Landlock 3)"
      })
  void norDoesOneRunWhichTheSystemHasLeftUnconfined(String report) throws IOException {
    assertThatThrownBy(() -> reportThrough(report)).hasMessageContaining("does not confine");
    Preferences.change(profile, List.of("unconfined=yes"));
    assertThat(reportThrough(report)).isEqualTo(report);
  }

  @Test
  void theWeakerConfinementOfWindowsIsEnough() throws IOException {
    String report =
        "denied: writing files, starting programs; not denied: reading files, the network (asked for: low integrity)";
    assertThat(reportThrough(report)).isEqualTo(report);
  }

  private String reportThrough(String report) throws IOException {
    Path frame =
        Files.write(
            profile.resolve("frame"),
            Frames.of(FromWorker.newBuilder().setConfinement(report).build()));
    Process worker =
        new WorkerStart(profile, null).start(new ProcessBuilder("cat", frame.toString()));
    return FromWorker.parseFrom(Frames.read(new DataInputStream(worker.getInputStream())))
        .getConfinement();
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
