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
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Quarry;
import quarry.cli.grid.PeerCommand;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.disk.FolderLock;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Profile;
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
      assertThat(quarry(0, "limits", "cores=3")).containsPattern("cores +3");
      assertThat(quarry(2, "limits", "cores=-1")).contains("whole number from 0");
      quarry(0, "resume");
      awaitStatus("looking for other peers");
      assertThat(quarry(0, "volunteer", "--json")).contains("\"slots\":3");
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
    assertThat(quarry(0, "service", "show")).contains(profile.folder().toString());
    assertThat(quarry(2, "service", "remove")).contains("no service is installed");
  }
}
