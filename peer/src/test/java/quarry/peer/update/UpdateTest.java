package quarry.peer.update;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.model.Hash;
import quarry.peer.disk.FolderLock;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
import quarry.peer.keys.Version;
import quarry.peer.workers.ChildJvm;
import quarry.peer.workers.ProcessWorkers;
import quarry.peer.workers.WorkerCommand;
import quarry.wire.MemberCertificate;

/** Shell scripts stand in for releases here. scripts/test-update runs real ones. */
class UpdateTest {
  private static final Version NEXT = new Version(90, 9, 0);
  private static final Version LATER = new Version(90, 10, 0);

  @TempDir Path dir;

  private Releases releases() {
    return new Releases(dir.resolve("profile"));
  }

  private void unpack(Version version, Version says, String peer) throws Exception {
    Path home = Files.createTempDirectory(dir, "quarry");
    Path command = Files.createDirectory(home.resolve("bin")).resolve("quarry");
    Files.writeString(
        command,
        "#!/bin/sh\n[ $1 = peer ] || exec echo Quarry %s\ncd ${0%%/bin/*}\n%s\n"
            .formatted(says, peer));
    assertThat(command.toFile().setExecutable(true)).isTrue();
    Process tar =
        new ProcessBuilder("tar", "-czf", "-", String.valueOf(home.getFileName()))
            .directory(dir.toFile())
            .start();
    releases().unpack(version, tar.getInputStream()::transferTo);
  }

  private OptionalInt launch() throws Exception {
    return new Launcher(releases(), List.of("peer"), 3).runNewest();
  }

  @Test
  void aReleaseThatHasRaisedTheFormatIsTriedAgainAndNotGivenUp() throws Exception {
    Path later = dir.resolve("later.db");
    try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + later);
        Statement sql = database.createStatement()) {
      sql.execute("PRAGMA user_version = 30");
    }
    unpack(NEXT, NEXT, "cp " + later + " ../../peer.db; exit 1");
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(this::launch).hasMessageContaining("no earlier one can read");
      assertThat(releases().next()).contains(NEXT);
    }
  }

  private Profile join(Cooperative cooperative, int days) throws IOException {
    return cooperative
        .invite("ada", "north", false, Instant.now().plus(Duration.ofDays(days)))
        .join(dir.resolve("profile"));
  }

  @ParameterizedTest
  @CsvSource({
    "exit 0, status 0",
    "exit 1, status 1",
    "exit 76, status 76",
    "exec sleep 60, in time"
  })
  void aReleaseThatDoesNotComeUpGivesWayToTheOneBefore(String peer, String reason)
      throws Exception {
    unpack(NEXT, NEXT, ": >proven; exit 7");
    unpack(LATER, LATER, peer);
    assertThat(launch()).hasValue(7);
    assertThat(releases().failure().orElseThrow().reason()).contains("90.10.0", reason);
    assertThat(releases().next()).contains(NEXT);
  }

  @Test
  void aReleaseThatIsStoppedOnTrialStays() throws Exception {
    unpack(NEXT, NEXT, "exit 77");
    assertThat(launch()).hasValue(0);
    assertThat(releases().next()).contains(NEXT);
  }

  @Test
  void aReleaseThatIgnoresItsStopIsKilled() throws Exception {
    Files.createDirectories(releases().profile());
    Process hung = new ProcessBuilder("sleep", "30").start();
    new Launcher(releases(), List.of()).stop(hung, 1);
    assertThat(hung.waitFor(Duration.ofSeconds(10))).isTrue();
  }

  @Test
  void aCutArchiveIsRefusedWithTheReason() {
    assertThatThrownBy(
            () -> releases().unpack(NEXT, out -> out.write(new byte[] {0x1f, (byte) 0x8b, 8})))
        .hasMessageFindingMatch("tar failed: \\S");
  }

  @Test
  void aSecondStartDoesNotGiveUpTheReleaseThatIsOnTrial() throws Exception {
    unpack(NEXT, NEXT, "exit 2");
    try (var _ = FolderLock.acquire(releases().profile())) {
      assertThat(launch()).hasValue(2);
    }
    assertThat(releases().next()).contains(NEXT);
  }

  @Test
  void anOlderReleaseIsNeverRunEvenUnderANewerName() throws Exception {
    Version older = new Version(0, 3, 0);
    assertThatThrownBy(() -> unpack(NEXT, older, "")).hasMessageContaining("0.3.0");
    unpack(older, older, "exit 0");
    assertThat(launch()).isEmpty();
    releases().erase();
    assertThat(dir.resolve("profile")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tar -Prf a.tar --transform \"s,^x,top/$OUT/x,\" x",
        "tar -Prf a.tar --transform \"s,^x,$OUT/x,\" x",
        "tar -Prf a.tar --transform s,^x,top/../../../outside/x, x",
        "tar -Prf a.tar --transform s,^x,top/C:x, x",
        "tar -Prf a.tar --transform s,^x,other/x, x",
        "ln -s $OUT top/l && tar -rf a.tar top/l && tar -rf a.tar --transform s,^x,top/l/x, x",
        "ln -s $OUT/kept top/proven && tar -rf a.tar top/proven",
        "ln x top/h && tar -Prf a.tar --transform \"s,^x,top/x,H;s,^x,top/$OUT/kept,R\" x top/h"
      })
  @EnabledOnOs(value = OS.LINUX, disabledReason = "GNU tar makes these archives")
  void anEntryThatCouldReachOutsideItsFolderIsRefused(String addition) throws Exception {
    Path outside = Files.createDirectory(dir.resolve("outside"));
    Files.writeString(outside.resolve("kept"), "kept");
    var making =
        new ProcessBuilder("sh", "-ec", "mkdir top; echo x >x; tar -cf a.tar top; " + addition);
    making.directory(dir.toFile()).environment().put("OUT", outside.toString());
    assertThat(making.start().waitFor()).isZero();
    Throwable refusal =
        catchThrowable(() -> releases().unpack(NEXT, out -> Files.copy(dir.resolve("a.tar"), out)));
    assertThat(outside.toFile().list()).containsExactly("kept");
    assertThat(refusal).hasMessageContaining("only plain files");
    assertThat(releases().next()).isEmpty();
  }

  @Test
  void anEarlierWorkerIsKeptUntilItsFilesChangeOrItIsRetired() throws Exception {
    Cooperative cooperative = Cooperative.create(dir, "test", _ -> {});
    Profile profile = join(cooperative, 100);
    Path jar = Files.writeString(profile.folder().resolve("old.jar"), "old");
    WorkerCommand old =
        options -> new ProcessBuilder("java", options.jvmFlags().getFirst(), jar.toString());
    var options = new ProcessWorkers.Options(300, List.of("-Da"));
    KeptWorkers.save(releases(), "java-1", old);
    WorkerCommand kept = requireNonNull(new KeptWorkers(profile).runtimes().get("java-1"));
    assertThat(kept.builder(options).command())
        .containsExactly("java", "-Xmx300m", "-Da", jar.toString());

    Files.writeString(jar, "another release");
    assertThatThrownBy(() -> kept.builder(options)).hasMessageContaining("changed");
    assertThat(new KeptWorkers(profile).runtimes()).doesNotContainKey("java-1");

    KeptWorkers.save(releases(), "java-1", old);
    profile.adopt(cooperative.amend(it -> it.addRetiredRuntimes("java-1")));
    assertThat(new KeptWorkers(profile).runtimes()).doesNotContainKey("java-1");
  }

  @Test
  void anEarlierWorkerOutlastsAPatchOfItsJdkANewServiceAndARestoreWithNoDates() throws Exception {
    Profile profile = join(Cooperative.create(dir, "test", _ -> {}), 100);
    String runtime = "java-" + Runtime.version().feature() + ".1";
    Path java = Files.writeString(dir.resolve("java"), "first");
    Path jar = Files.writeString(profile.folder().resolve("old.jar"), "old");
    WorkerCommand old =
        options ->
            new ProcessBuilder(java.toString(), options.jvmFlags().getFirst(), jar.toString());
    KeptWorkers.save(releases(), runtime, old);
    KeptWorkers.save(releases(), "java-21.1", old);

    Files.writeString(java, "patched");
    assertThat(commandOf(profile, runtime)).startsWith(ChildJvm.java().getFirst());
    assertThat(new KeptWorkers(profile).runtimes()).doesNotContainKey("java-21.1");

    KeptWorkers.rescue(profile.folder(), jar);
    Files.writeString(jar, "another release");
    Path copy = Path.of(commandOf(profile, runtime).getLast());
    assertThat(copy).hasContent("old");

    Files.setLastModifiedTime(copy, FileTime.fromMillis(1000));
    assertThat(commandOf(profile, runtime)).endsWith(copy.toString());
    Files.writeString(copy, "odd");
    assertThat(new KeptWorkers(profile).runtimes()).doesNotContainKey(runtime);
    releases().erase();
    assertThat(profile.folder().resolve("releases")).doesNotExist();
  }

  @Test
  void andTheDeletionOfItsArchive() throws Exception {
    Profile profile = join(Cooperative.create(dir, "test", _ -> {}), 100);
    Path jar = saveAnEarlierWorker();
    WorkerCommand kept = requireNonNull(new KeptWorkers(profile).runtimes().get("java-1"));

    Files.delete(jar);

    assertThat(Path.of(kept.builder(ProcessWorkers.Options.DEFAULT).command().getLast()))
        .hasContent("old");
    assertThat(Path.of(commandOf(profile, "java-1").getLast())).hasContent("old");
  }

  @Test
  @ExpectedToFail(value = "the machine has no other copy", withExceptions = AssertionError.class)
  void evenBeforeTheNewReleaseFirstStarts() throws Exception {
    Profile profile = join(Cooperative.create(dir, "test", _ -> {}), 100);
    Files.delete(saveAnEarlierWorker());

    assertThat(new KeptWorkers(profile).runtimes()).containsKey("java-1");
  }

  private Path saveAnEarlierWorker() throws IOException {
    Path jar = Files.writeString(dir.resolve("old.jar"), "old");
    KeptWorkers.save(
        releases(),
        "java-1",
        options -> new ProcessBuilder("java", options.jvmFlags().getFirst(), jar.toString()));
    return jar;
  }

  private static List<String> commandOf(Profile profile, String runtime) throws IOException {
    WorkerCommand kept = requireNonNull(new KeptWorkers(profile).runtimes().get(runtime), runtime);
    return kept.builder(ProcessWorkers.Options.DEFAULT).command();
  }

  @Test
  void aFailedReleaseHoldsBackNoOtherThatWasPublishedDuringItsTrial() throws Exception {
    releases().giveUp(NEXT, "it is bad");
    Releases.Failure failure = releases().failure().orElseThrow();
    Instant published = failure.at().minusSeconds(60);
    assertThat(failure.bars(NEXT.toString(), published, failure.at())).isTrue();
    assertThat(failure.bars(LATER.toString(), published, failure.at())).isFalse();
  }

  @Test
  void aNewStartForgetsAnUnprovenReleaseWhichMayHaveBeenWithdrawn() throws Exception {
    unpack(NEXT, NEXT, ": >proven; exit 7");
    assertThat(launch()).hasValue(7);
    unpack(LATER, LATER, "exit 77");
    try (var _ = FolderLock.acquire(releases().profile())) {
      Launcher.forgetUnproven(releases());
      assertThat(releases().next()).contains(LATER);
    }
    Launcher.forgetUnproven(releases());
    assertThat(launch()).hasValue(7);
    assertThat(releases().failure()).isEmpty();
  }

  @Test
  void aProfileTakesOnlyItsOwnSoundAndLaterCertificate() throws Exception {
    Cooperative cooperative = Cooperative.create(dir, "test", _ -> {});
    Profile profile = join(cooperative, 100);
    Instant later = Instant.now().plus(Duration.ofDays(200));
    cooperative.invite("ada", "north", false, later);
    cooperative.invite("bo", "north", true, later);
    MemberCertificate own = cooperative.certificatesInForce().getFirst();
    MemberCertificate forged =
        own.toBuilder().setBody(own.getBody().toBuilder().setMaySubmit(true)).build();
    assertThat(profile.renew(forged)).isSameAs(profile);
    assertThat(profile.renew(cooperative.certificatesInForce().getLast())).isSameAs(profile);
    profile.renew(own).renew(profile.identity().credential().getMember());
    assertThat(Profile.open(profile.folder()).identity().credential().getMember()).isEqualTo(own);
  }

  @Test
  void anEarlierCertificateDoesNotUndoAShorterInvitation() throws Exception {
    Cooperative cooperative = Cooperative.create(dir, "test", _ -> {});
    join(cooperative, 400);
    List<MemberCertificate> published = cooperative.certificatesInForce();
    Instant end = Instant.now().plus(Duration.ofDays(120));
    Profile profile = cooperative.invite("ada", "north", true, end).join(dir.resolve("profile"));
    assertThat(profile.renew(published.getFirst()).identity().maySubmit()).isTrue();
    cooperative.learnRenewals(new Hash(1, 2, 3, 4), published);
    assertThat(cooperative.members().getFirst().getMaySubmit()).isTrue();

    cooperative.invite("ada", "north", true, end.plusSeconds(1));
    assertThat(profile.renew(cooperative.certificatesInForce().getFirst()).identity().expiresMs())
        .isEqualTo(end.toEpochMilli() + 1000);
  }

  @Test
  void norDoesItOnceThatHasExpired() throws Exception {
    Cooperative cooperative = Cooperative.create(dir, "test", _ -> {});
    join(cooperative, 400);
    Instant end = Instant.now().plusSeconds(5);
    Profile profile = cooperative.invite("ada", "north", false, end).join(dir.resolve("profile"));
    Thread.sleep(Duration.between(Instant.now(), end).plusMillis(10));

    assertThat(profile.renew(cooperative.certificatesToPublish().getFirst())).isSameAs(profile);
  }

  @Test
  void anEarlierWorkerMovesWithItsProfile() throws Exception {
    Path first = join(Cooperative.create(dir, "test", _ -> {}), 100).folder().toRealPath();
    Path lib = Files.createDirectories(first.resolve("releases/0.1.0/lib"));
    Path jar = Files.writeString(lib.resolve("old.jar"), "old");
    WorkerCommand old =
        options ->
            new ProcessBuilder("java", options.jvmFlags().getFirst(), "-Da=" + lib, jar.toString())
                .directory(lib.toFile());
    KeptWorkers.save(releases(), "java-1", old);

    Path moved = Files.move(first, dir.resolve("moved")).toRealPath();

    Path movedLib = moved.resolve(first.relativize(lib));
    assertThat(commandOf(Profile.open(moved), "java-1"))
        .endsWith("-Da=" + movedLib, movedLib.resolve("old.jar").toString());
  }

  @Test
  void aPeerThatGoesBackRunsNoWorkerOfALaterRelease() throws Exception {
    Profile profile = join(Cooperative.create(dir, "test", _ -> {}), 100);
    WorkerCommand later = options -> new ProcessBuilder("java", options.jvmFlags().getFirst());
    KeptWorkers.save(releases(), "java-25.10", later);
    assertThat(new KeptWorkers(profile).runtimes()).doesNotContainKey("java-25.10");
    assertThat(profile.folder().resolve("releases").toFile().list())
        .as("release 0.4.0 starts any such file")
        .noneMatch(it -> it.endsWith(".worker"));
  }

  @Test
  void theWorkersFilesThatAnOlderLeaveMissesDoNotBarAJoin() throws Exception {
    KeptWorkers.save(releases(), "java-1", _ -> new ProcessBuilder("java"));
    releases().keepProgram("java-1", Files.writeString(dir.resolve("old.jar"), "old"), 2);
    assertThat(join(Cooperative.create(dir, "test", _ -> {}), 100).identity().ownerName())
        .isEqualTo("ada");
  }
}
