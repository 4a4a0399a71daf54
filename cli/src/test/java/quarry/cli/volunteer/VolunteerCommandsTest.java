package quarry.cli.volunteer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.cli.Quarry;
import quarry.cli.grid.PeerCommand;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.DataFolder;
import quarry.peer.disk.FolderLock;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;
import quarry.peer.update.Launcher;
import quarry.peer.update.Releases;
import quarry.peer.volunteer.Platform;

@Timeout(120)
class VolunteerCommandsTest {
  private static final DaemonOptions OPTIONS =
      DaemonOptions.dedicated(new Address("127.0.0.1", 0), 0);

  @TempDir Path folder;
  private Cooperative cooperative;
  private Profile profile;

  @BeforeEach
  void found() throws IOException {
    cooperative = Cooperative.create(folder.resolve("cooperative"), "Test", _ -> {});
    profile = join("volunteer");
  }

  private Profile join(String name) throws IOException {
    return cooperative
        .invite(name, "north", false, Instant.now().plus(Duration.ofDays(365)))
        .join(folder.resolve(name + " folder"));
  }

  private String quarry(int status, String... words) {
    List<String> args = new ArrayList<>(List.of(words));
    args.add("--profile=" + profile.folder());
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said);
    assertThat(Quarry.run(out, out, args.toArray(String[]::new))).as("%s", said).isEqualTo(status);
    return said.toString();
  }

  private void awaitStatus(String text) throws InterruptedException {
    while (!quarry(0, "volunteer").contains(text)) {
      Thread.sleep(50);
    }
  }

  @Test
  void aRunningPeerObeysPauseResumeLimitsAndLeave() throws Exception {
    assertThat(quarry(0, "volunteer")).contains("No peer is running");
    try (Daemon daemon = Daemon.start(profile.folder(), OPTIONS)) {
      quarry(0, "pause", "2h");
      awaitStatus("paused, because you paused it until");
      assertThat(quarry(0, "limits")).containsPattern("cores +0").containsPattern("when_busy +yes");
      assertThat(quarry(0, "limits", "cores=2")).containsPattern("cores +2");
      assertThat(quarry(2, "limits", "cores=-1")).contains("whole number from 0");
      quarry(0, "resume");
      awaitStatus("looking for other peers");
      assertThat(quarry(0, "volunteer", "--json")).contains("\"slots\":2");
      quarry(0, "leave");
      assertThat(daemon.metrics().counter("peer_stopped")).isEqualTo(1);
      assertThat(profile.folder()).doesNotExist();
    }
  }

  @Test
  void aStoppedPeerThatKeepsNothingLeaves() throws IOException {
    Daemon.start(profile.folder(), OPTIONS).close();
    assertThat(quarry(0, "leave")).contains("is gone");
    assertThat(profile.folder()).doesNotExist();
  }

  @Test
  void leavingKeepsFilesThatThePeerDidNotWrite() throws IOException {
    Path thesis = Files.writeString(profile.folder().resolve("thesis.txt"), "mine");
    assertThat(quarry(0, "leave")).contains("thesis.txt");
    assertThat(thesis).hasContent("mine");
    assertThat(Profile.exists(profile.folder())).isFalse();
  }

  @Test
  void norThoseInFoldersThatAreNamedLikeThePeers() throws IOException {
    List<Path> mine =
        Stream.of("seen/film.txt", "stamps/scan.png", "releases/91.0.0/Model.java")
            .map(profile.folder()::resolve)
            .toList();
    for (Path file : mine) {
      Files.createDirectories(file.resolveSibling(""));
      Files.writeString(file, "mine");
    }
    assertThat(new Releases(profile.folder()).next()).isEmpty();
    quarry(0, "leave");
    assertThat(mine).allMatch(Files::exists);
  }

  @ParameterizedTest
  @ValueSource(strings = {"damaged.db", "peer.db"})
  void aDamagedDatabaseIsGivenUpOnlyByForce(String name) throws IOException {
    Path aside = Files.writeString(profile.folder().resolve(name), "a result".repeat(1024));
    assertThat(quarry(2, "leave")).contains(name, "--force");
    assertThat(aside).exists();
    quarry(0, "leave", "--force");
    assertThat(profile.folder()).doesNotExist();
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void joiningTakesOnlyAVacantFolderAndClosesItToOthers() throws IOException {
    Path documents = Files.createDirectory(folder.resolve("ann folder"));
    Files.setPosixFilePermissions(documents, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path contacts = Files.writeString(documents.resolve("contacts.txt"), "mine");
    assertThatThrownBy(() -> join("ann")).hasMessageContaining("such as contacts.txt");
    assertThat(documents.toFile().list()).hasSize(1);
    assertThat(contacts).hasContent("mine");
    Files.delete(contacts);
    // As after a join that was cut short.
    Files.delete(Profile.keyFile(join("ann").folder()));
    join("ann");
    assertThat(modeOf(documents)).isEqualTo("rwx------");
  }

  @Test
  @EnabledOnOs({OS.LINUX, OS.MAC})
  void thePeersFilesInAnOpenFolderOfAnEarlierReleaseAreClosedToOthers() throws IOException {
    Daemon.start(profile.folder(), OPTIONS).close();
    DataFolder.closeToOthers(profile.folder());
    for (String name : List.of("peer.db", "peer.log", "payloads")) {
      assertThat(modeOf(profile.folder().resolve(name))).endsWith("------");
    }
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  @Test
  void aRevokedMachineIsNotToldThatItHasJoined() throws IOException {
    cooperative.revoke(profile.identity().peer().key());
    assertThatThrownBy(() -> join("volunteer")).hasMessageContaining("leave --force");
  }

  @Test
  void joinsThatOverlapMakeOneKey() throws IOException {
    Invitation invitation =
        cooperative.invite("ann", "north", false, Instant.now().plusSeconds(3600));
    CyclicBarrier together = new CyclicBarrier(4);
    Callable<Object> join =
        () -> {
          together.await();
          return invitation.join(folder.resolve("ann")).identity().peer();
        };
    List<Future<Object>> keys;
    try (var threads = Executors.newCachedThreadPool()) {
      keys = Stream.generate(() -> threads.submit(join)).limit(together.getParties()).toList();
    }
    assertThat(keys)
        .map(Future::resultNow)
        .containsOnly(Profile.open(folder.resolve("ann")).identity().peer());
  }

  @Test
  void anInvisibleCharacterMakesNoSecondMember() {
    assertThatThrownBy(() -> cooperative.invite("volun\u200bteer", "north", false, Instant.now()))
        .hasMessageContaining("invited before");
  }

  @Test
  void launchdWaitsForTheHandOver() {
    Matcher limit =
        Pattern.compile("ExitTimeOut\\D+(\\d+)")
            .matcher(ServiceManager.LAUNCHD.definition("a", List.of("b")));
    assertThat(limit.results().map(it -> Integer.parseInt(it.group(1))))
        .singleElement()
        .matches(it -> it > Launcher.STOP_SECONDS);
  }

  @Test
  void aDamagedProfileAndOtherProgramsFilesStopNoLeaving() throws IOException {
    Path folder = profile.folder();
    Path index = Files.createDirectories(folder.resolve("payloads/@eaDir")).resolve("index");
    Files.writeString(index, "a file server's");
    Path notes = Files.writeString(folder.resolve("payloads/notes.txt"), "mine");
    Daemon.start(folder, OPTIONS).close();
    Files.writeString(folder.resolve(".draft123"), "cut short");
    Files.write(folder.resolve("charter"), new byte[64]);

    assertThat(quarry(0, "leave")).contains("did not write: payloads.");
    assertThat(List.of(index, notes)).allMatch(Files::exists);
  }

  @Test
  void theDoctorTellsARevocationFromAPeerThatIsOff() throws IOException {
    assertThat(quarry(1, "doctor")).contains("No first contact");
    Profile contact = join("contact");
    try (Daemon daemon = Daemon.start(contact.folder(), OPTIONS)) {
      profile.setContacts(List.of(new Contact(daemon.address(), null)));
      assertThat(quarry(0, "doctor")).contains("answers as contact/");
    }
    assertThat(quarry(1, "doctor")).contains("No peer runs there");
    contact.adopt(cooperative.revoke("volunteer"));
    try (Daemon daemon = Daemon.start(contact.folder(), OPTIONS)) {
      profile.setContacts(List.of(new Contact(daemon.address(), null)));
      assertThat(quarry(1, "doctor")).contains("has been revoked").doesNotContain("contacts.txt");
    }
  }

  @Test
  void theDoctorNoticesAPeerThatCannotReachWhatTheCommandCan() throws IOException {
    try (FolderLock _ = FolderLock.acquire(profile.folder());
        Daemon contact = Daemon.start(join("contact").folder(), OPTIONS)) {
      profile.setContacts(List.of(new Contact(contact.address(), null)));
      assertThat(quarry(0, "doctor")).contains("the peer has found no other");
    }
    assertThat(DoctorCommand.whyAlone(Platform.MAC)).contains("Privacy & Security > Local Network");
  }

  @Test
  void aPeerThatCouldNotStartLeavesItsReasonForTheStatusAndTheDoctor() throws IOException {
    try (Daemon other = Daemon.start(join("other").folder(), OPTIONS)) {
      String reason = "cannot listen on " + other.address();
      assertThat(quarry(2, "peer", "--listen=" + other.address())).contains(reason);
      assertThat(quarry(0, "volunteer")).contains(reason);
      assertThat(quarry(1, "doctor")).contains(reason);
    }
    quarry(0, "leave");
    assertThat(profile.folder()).doesNotExist();
  }

  @Test
  void eachProfileHasItsOwnServiceAndMistypedOptionsAreRefused() throws IOException {
    assertThat(new Service(ServiceManager.SYSTEMD, profile.folder()).name())
        .isEqualTo(new Service(ServiceManager.SYSTEMD, profile.folder().resolve(".")).name())
        .isNotEqualTo(new Service(ServiceManager.SYSTEMD, join("other").folder()).name());
    PeerCommand.checkOptions(List.of("--dedicated", "--advertise", "example.org:7411"));
    for (String option : List.of("--dedicatd", "--slots=-1", "--profile=x", "--http-for=x")) {
      assertThatThrownBy(() -> PeerCommand.checkOptions(List.of(option)))
          .hasMessageContaining(option.replaceFirst("=.*", ""));
    }
  }

  @Test
  void serviceFilesKeepAnAwkwardPathWhole() throws Exception {
    String path = "/home/zoë/R&D <100%> $HOME";
    List<String> command = List.of("/usr/bin/java", "--profile", path);
    assertThat(ServiceManager.SYSTEMD.definition("peer", command))
        .contains(
            " \"/usr/bin/java\" \"--profile\" \"/home/zoë/R&D <100%%> $$HOME\"\n", "RestartSec=30");
    for (ServiceManager manager : List.of(ServiceManager.LAUNCHD, ServiceManager.WINDOWS)) {
      byte[] xml = manager.definition("peer", command).getBytes(StandardCharsets.US_ASCII);
      var parser = DocumentBuilderFactory.newInstance().newDocumentBuilder();
      assertThat(parser.parse(new ByteArrayInputStream(xml)).getDocumentElement().getTextContent())
          .contains(path);
    }
    assertThat(ServiceManager.WINDOWS.definition("peer", command)).contains("<Priority>4<");
    assertThat(quarry(0, "service", "show")).contains(profile.folder().toString());
    assertThat(quarry(2, "service", "remove")).contains("no service is installed");
  }
}
