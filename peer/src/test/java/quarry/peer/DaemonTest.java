package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.identity.Successions;
import quarry.core.members.Member;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.disk.FolderLock;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.MessageFile;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.volunteer.Controls;
import quarry.peer.volunteer.Preferences;
import quarry.peer.volunteer.Volunteer;
import quarry.runtime.job.JobPackage;
import quarry.wire.Charter;
import quarry.wire.ClientRequest;
import quarry.wire.MachineFile;

class DaemonTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);

  @TempDir Path folder;
  private TestCooperative cooperative;
  private final List<Daemon> daemons = new ArrayList<>();

  @BeforeEach
  void found() throws IOException {
    cooperative = TestCooperative.in(folder);
  }

  @AfterEach
  void stop() {
    daemons.parallelStream().forEach(Daemon::close);
    assertThat(daemons)
        .flatMap(daemon -> daemon.metrics().events())
        .noneMatch(event -> List.of("peer_bugs", "peer_stop_failed").contains(event.name()));
    assertThat(daemons).allMatch(daemon -> daemon.metrics().counter("peer_bugs") == 0);
  }

  private Daemon start(Profile profile) throws IOException {
    daemons.add(Daemon.start(profile.folder(), DaemonOptions.dedicated(ANY_PORT, 0)));
    return daemons.getLast();
  }

  /** The first daemon is everyone's only contact. */
  private void startGrid(int size) throws IOException {
    Daemon first = start(cooperative.join("owner0"));
    cooperative.operator().setContacts(List.of(new Contact(first.address(), null)));
    for (int i = 1; i < size; i++) {
      start(cooperative.join("owner" + i));
    }
    eventually("all know all", () -> daemons.stream().allMatch(daemon -> alive(daemon) == size));
  }

  private static int alive(Daemon daemon) {
    return daemon.call(peer -> peer.membership().members().size());
  }

  private static String addressOf(Daemon whose, Daemon asked) {
    Member member =
        asked.call(peer -> peer.membership().members().find(whose.profile().identity().peer()));
    return member == null ? "" : member.presence().address();
  }

  @Test
  void aPeerOffersNoCoresWhileItsWorkerCannotStart() throws IOException {
    Path flags = Files.writeString(folder.resolve("flags"), "-XX:+NoSuchFlag");
    Hooks hooks =
        new Hooks() {
          @Override
          public List<String> workerFlags() {
            return List.of("@" + flags);
          }
        };
    Daemon daemon =
        Daemon.start(
            cooperative.join("owner").folder(), DaemonOptions.dedicated(ANY_PORT, 1).with(hooks));
    daemons.add(daemon);
    eventually(
        "it says why", () -> daemon.volunteer().status().getPausedBecause().contains("worker"));
    assertThat(daemon.volunteer().status().getSlots()).isZero();
    Files.writeString(flags, "");
    eventually("it works again", () -> daemon.volunteer().status().getSlots() == 1);
  }

  @Test
  void aPeerThatMovesKeepsItsIdentityAndAKnownPeerRejoinsWithNoContactLeft() throws IOException {
    startGrid(4);
    Daemon mover = daemons.get(3);
    mover.moveTo(ANY_PORT);
    eventually(
        "the new address spreads",
        () -> daemons.stream().allMatch(d -> addressOf(mover, d).equals(mover.address() + "")));
    daemons.get(0).close();
    daemons.get(1).close();
    Daemon again = start(daemons.get(1).profile());
    eventually("it rejoins", () -> alive(again) == 3 && alive(mover) == 3);
  }

  @Test
  void aPeerUnitesFirstContactsThatHaveNotMetEachOther() throws IOException {
    List<Contact> islands = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      islands.add(new Contact(start(cooperative.join("owner" + i)).address(), null));
    }
    cooperative.operator().setContacts(islands);
    start(cooperative.join("newcomer"));
    eventually("all know all", () -> daemons.stream().allMatch(daemon -> alive(daemon) == 5));
  }

  @Test
  void aFirstContactThatComesBackWithANewKeyIsMetAgain() throws IOException {
    startGrid(3);
    Profile successor = cooperative.join("successor");
    Daemon old = daemons.removeFirst();
    old.close();
    daemons.add(Daemon.start(successor.folder(), DaemonOptions.dedicated(old.address(), 0)));
    eventually("all know all", () -> daemons.stream().allMatch(daemon -> alive(daemon) == 3));
  }

  @Test
  void aRequestToLeaveFromBeforeTheStartIsRefused() throws IOException {
    Profile profile = cooperative.join("owner");
    Controls controls = new Controls(profile.folder());
    controls.requestLeave();
    start(profile);
    assertThat(controls.leaveAnswer()).contains(false);
  }

  @Test
  void aRevocationShownToOnePeerReachesTheProfilesOfAll() throws IOException {
    startGrid(4);
    Profile operator = cooperative.join("operator");
    operator.adopt(cooperative.operator().revoke("owner3"));
    Contact contact = operator.contacts().getFirst();
    try (var _ = ClientConnection.open(operator, contact, Duration.ofSeconds(60))) {
      eventually(
          "every member in good standing has saved it",
          () ->
              daemons.stream()
                  .limit(3)
                  .allMatch(daemon -> daemon.profile().charter().equals(operator.charter())));
    }
    eventually(
        "the revoked peer tells its user",
        () -> daemons.get(3).volunteer().status().getWarningsList().toString().contains("revoked"));
    eventually(
        "its log says so",
        () ->
            daemons.get(3).metrics().events().stream()
                .anyMatch(
                    it -> it.name().equals("peer_warnings") && it.detail().contains("revoked")));
  }

  @Test
  void sleepersRejoinThroughAPeerOfARootKeyThatTheyHaveNotSeen() throws IOException {
    startGrid(4);
    List<Daemon> sleepers = List.copyOf(daemons.subList(2, 4));
    sleepers.forEach(Daemon::close);
    for (int i = 0; i < Successions.MAX; i++) {
      cooperative.operator().rotate();
    }
    Daemon newcomer = start(cooperative.join("n".repeat(100)));
    Charter newest = cooperative.operator().charter();
    eventually(
        "those awake have saved it",
        () -> daemons.stream().limit(2).allMatch(d -> d.profile().charter().equals(newest)));
    daemons.get(0).close();
    daemons.get(1).close();
    for (Daemon sleeper : sleepers) {
      sleeper.profile().setContacts(List.of(new Contact(newcomer.address(), null)));
      Daemon awake = start(sleeper.profile());
      eventually("it has saved the charter", () -> awake.profile().charter().equals(newest));
    }
    eventually(
        "they rejoin", () -> daemons.stream().skip(4).allMatch(daemon -> alive(daemon) == 3));
  }

  @Test
  void thirtyCopiesOfAFolderFillOneSeatOfACommitteeAndAreReported() throws Exception {
    cooperative.operator().amend(charter -> charter.setLyingKeepers(0).setCrashedKeepers(1));
    startGrid(2);
    Daemon witness = daemons.getFirst();
    Path original = daemons.getLast().profile().folder();
    for (int i = 0; i < 30; i++) {
      Path copy = Files.createDirectory(folder.resolve("copy " + i));
      for (String name : Profile.FILE_NAMES) {
        Files.copy(original.resolve(name), copy.resolve(name));
      }
      start(Profile.open(copy));
    }
    eventually("the witness tells", () -> witness.metrics().counter("net_clones") > 0);
    assertThat(alive(witness)).isLessThanOrEqualTo(2);
    Path fib = Path.of(System.getProperty("quarry.root"), "examples/Fib.java");
    Draft job = Draft.of(JobPackage.prepare(fib, List.of("1"), List.of(), folder), "", 0);
    Profile researcher = cooperative.join("researcher");
    try (GridClient client = new GridClient(researcher, researcher.contacts())) {
      assertThatThrownBy(() -> client.submit(job, _ -> {})).hasMessageContaining("3 ");
    }
  }

  @Test
  void aMemberWhoseCredentialNestsUnknownGroupsBreaksNoLink() throws Exception {
    startGrid(3);
    for (int depth : new int[] {10, 20, 94}) {
      Profile member = cooperative.join("member" + depth);
      Path file = member.folder().resolve("machine.key");
      MessageFile<MachineFile> kind = new MessageFile<>("machine", MachineFile.parser());
      MachineFile.Builder machine = kind.read(file).toBuilder();
      // The tags that open and close a group numbered 15.
      String groups = "{".repeat(depth) + "|".repeat(depth);
      machine.getCredentialBuilder().mergeFrom(ByteString.copyFromUtf8(groups));
      kind.write(file, machine.build());
      start(Profile.open(member.folder()));
    }
    List<Daemon> honest = daemons.subList(0, 3);
    eventually("those that can be read join", () -> honest.stream().allMatch(d -> alive(d) == 5));
    for (Daemon daemon : honest) {
      List<Member> listed = daemon.call(peer -> peer.membership().members().all());
      assertThat(listed)
          .allMatch(member -> member.identity().credential().getUnknownFields().isEmpty());
    }
    assertThat(honest.subList(1, 3)).allMatch(d -> d.metrics().counter("net_bad_bytes") == 0);
  }

  @Test
  void aPeerThatSleptThroughARenewalAndTwoChartersRejoins() throws IOException {
    startGrid(4);
    Profile sleeper = daemons.get(3).profile();
    daemons.get(3).close();
    Profile renewed = daemons.get(2).profile();
    daemons.get(2).close();
    cooperative.operator().amend(charter -> charter.setPanel(5));
    Charter newest = cooperative.operator().revoke("owner1");
    start(
        cooperative
            .operator()
            .invite("owner2", "north", true, Instant.now().plus(Duration.ofDays(800)))
            .join(renewed.folder()));
    eventually("the charter spreads", () -> daemons.getFirst().profile().charter().equals(newest));
    Daemon awake = start(sleeper);
    eventually(
        "it catches up", () -> alive(awake) == 3 && awake.profile().charter().equals(newest));
  }

  @Test
  void aPeerThatIsSentTooMuchStopsAtItsTrafficLimitAndRejoinsWhenThatRises() throws IOException {
    startGrid(2);
    Hooks remote =
        new Hooks() {
          @Override
          public boolean countsOwnMachine() {
            return true;
          }
        };
    Daemon capped =
        Daemon.start(
            cooperative.join("capped").folder(), DaemonOptions.dedicated(ANY_PORT, 0).with(remote));
    daemons.add(capped);
    eventually("it joins", () -> daemons.stream().allMatch(daemon -> alive(daemon) == 3));
    Path data = capped.profile().folder();
    Preferences.change(data, List.of("traffic_mb_per_day=1", "cores=1"));
    eventually("it reads the limit", () -> capped.volunteer().status().getSlots() == 1);
    Contact contact = new Contact(capped.address(), null);
    Profile client = cooperative.join("client");
    ByteString padding = ByteString.copyFrom(new byte[32 << 20]);
    ClientRequest large =
        ClientRequest.newBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .addField(
                        999, UnknownFieldSet.Field.newBuilder().addLengthDelimited(padding).build())
                    .build())
            .build();
    try (var connection = ClientConnection.open(client, contact, Duration.ofSeconds(60))) {
      assertThatThrownBy(() -> connection.call(large, Duration.ofSeconds(60)))
          .isInstanceOf(IOException.class);
    }
    eventually(
        "it says why",
        () -> capped.volunteer().status().getPausedBecause().contains("off the network"));
    eventually("the others drop it", () -> alive(daemons.getFirst()) == 2);
    assertThatThrownBy(() -> ClientConnection.open(client, contact, Duration.ofSeconds(60)))
        .isInstanceOf(IOException.class);
    assertThat(capped.volunteer().status().getTotals().getTrafficBytes())
        .isBetween(1L << 20, (1L << 20) + (64 << 10));
    Preferences.change(data, List.of("traffic_mb_per_day=100"));
    eventually("it rejoins", () -> daemons.stream().allMatch(daemon -> alive(daemon) == 3));
  }

  @Test
  void anUploadThatWouldUseUpTheTrafficIsTurnedAwayFromTheStartOn() throws Exception {
    cooperative.operator().amend(charter -> charter.setLyingKeepers(0).setCrashedKeepers(0));
    Profile capped = cooperative.join("capped");
    Preferences.change(capped.folder(), List.of("traffic_mb_per_day=50"));
    cooperative.operator().setContacts(List.of(new Contact(start(capped).address(), null)));
    Path fib = Path.of(System.getProperty("quarry.root"), "examples/Fib.java");
    Path input = Files.write(folder.resolve("input"), new byte[45 << 20]);
    Draft job = Draft.of(JobPackage.prepare(fib, List.of("1"), List.of(input), folder), "", 0);
    Profile researcher = cooperative.join("researcher");
    try (GridClient client = new GridClient(researcher, researcher.contacts())) {
      assertThatThrownBy(() -> client.submit(job, _ -> {}))
          .isInstanceOf(GridException.Busy.class)
          .hasMessageContaining("traffic");
    }
  }

  @Test
  void aFolderOrPortInUseIsNamedAndAStopRequestFreesThem() throws IOException {
    Daemon first = start(cooperative.join("first"));
    assertThatThrownBy(() -> start(first.profile())).hasMessageContaining("already running");
    Profile second = cooperative.join("second");
    assertThatThrownBy(
            () -> Daemon.start(second.folder(), DaemonOptions.dedicated(first.address(), 0)))
        .hasMessageContaining("cannot listen on " + first.address());
    start(second);
    first.volunteer().controls().requestStop();
    eventually("it stops", () -> !FolderLock.isHeld(first.profile().folder()));
    assertThat(Files.readString(first.profile().folder().resolve(EventLog.FILE_NAME)))
        .contains("peer_stopped it handed over");
  }

  @Test
  void theLogStaysWithinTwoFilesAndOneLineAnEvent() throws Exception {
    EventLog log = new EventLog(folder);
    for (int second = 0; second < 1000; second++) {
      log.accept(new Metrics.Event(Instant.ofEpochSecond(second), "noise", "x".repeat(4000)));
    }
    new Metrics(log).event("quoted", "one\n\u001b[2Jforged");
    log.close();
    for (String name : List.of("peer.log", "peer.log.1")) {
      assertThat(Files.size(folder.resolve(name))).isLessThan(EventLog.MAX_FILE_BYTES + 5000);
    }
    assertThat(Files.readAllLines(folder.resolve("peer.log")).getLast()).endsWith("one [2Jforged");
  }

  @Test
  void aStatusThatCannotBeWrittenAtTheEndIsNoBug() throws IOException {
    Profile profile = cooperative.join("cramped");
    Daemon daemon = Daemon.start(profile.folder(), DaemonOptions.dedicated(ANY_PORT, 0));
    Path status = profile.folder().resolve(Volunteer.STATUS_FILE_NAME);
    synchronized (daemon.volunteer()) {
      Files.deleteIfExists(status);
      Files.createDirectories(status.resolve("in the way"));
    }
    daemon.close();
    assertThat(daemon.metrics().counter("peer_file_writes_failed")).isPositive();
    assertThat(daemon.metrics().events()).noneMatch(it -> it.name().equals("peer_stop_failed"));
  }
}
