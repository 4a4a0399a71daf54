package quarry.cli.volunteer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.AlwaysOnShortage;
import quarry.cli.Errors;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.ProfileOption;
import quarry.cli.Table;
import quarry.model.Malformed;
import quarry.peer.DataFolder;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.disk.FolderLock;
import quarry.peer.disk.SetAside;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.net.Refused;
import quarry.peer.volunteer.Drive;
import quarry.peer.volunteer.Platform;
import quarry.peer.volunteer.Preferences;
import quarry.peer.volunteer.Volunteer;
import quarry.runtime.confine.SelfTest;
import quarry.wire.PeerListing;
import quarry.wire.VolunteerStatus;

/** {@code quarry doctor}. */
@Command(description = "Explain why this machine cannot connect or does not work.")
public final class DoctorCommand implements Callable<Integer> {
  private static final Duration DIAL_TIME = Duration.ofSeconds(5);
  private static final int CONTACTS_TRIED = 16;
  private static final long LOW_DISK_MB = 500;
  private static final String LOCAL_NETWORK =
      "From macOS 15 on, a program needs leave to reach its own subnet: allow java in System"
          + " Settings > Privacy & Security > Local Network. If it is not listed, add a contact on"
          + " another subnet, or run `quarry peer` in Terminal.";

  /** A note is worth knowing, but needs no action while all else is well. */
  private enum Level {
    OK,
    NOTE,
    PROBLEM
  }

  private record Finding(Level level, String text) {}

  @Mixin private ProfileOption option;
  @Mixin private Output output;

  private final List<Finding> findings = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try {
      examine(option.open(output));
    } catch (IOException | UncheckedIOException e) {
      add(Level.PROBLEM, Errors.reason(e));
    }
    Table table = new Table();
    findings.forEach(finding -> table.row(finding.level(), finding.text()));
    boolean healthy = findings.stream().noneMatch(finding -> finding.level() == Level.PROBLEM);
    List<Map<String, String>> rows =
        findings.stream().map(it -> Map.of("level", it.level().name(), "text", it.text())).toList();
    output.answer(Map.of("healthy", healthy, "findings", rows), table);
    return healthy ? Exit.OK : Exit.FAILED;
  }

  private void examine(Profile profile) throws IOException {
    add(
        Level.OK,
        "This is " + profile.identity() + " of " + profile.charter().getBody().getName() + ".");
    checkFolder(profile.folder());
    checkConfinement(Volunteer.lastStatus(profile.folder()).getConfinement());
    checkContacts(profile, checkPeer(profile));
  }

  private void checkFolder(Path folder) throws IOException {
    List<Path> aside = SetAside.files(folder);
    if (!aside.isEmpty()) {
      add(
          Level.NOTE,
          "The peer once set its database aside, and began a new one. The old one may hold the only copy of a job or a result, so keep it until no researcher misses one: "
              + aside.stream().map(Path::toString).collect(Collectors.joining(", ")));
    }
    Drive.shortage(folder)
        .ifPresent(full -> add(Level.PROBLEM, "It cannot work, because " + full + "."));
    String fileSystem = Files.getFileStore(folder).type();
    if (fileSystem.matches("nfs\\d?|cifs|smb\\w*|afs|afpfs|9p|fuse\\.sshfs")
        || folder.toRealPath().toString().startsWith("\\\\")) {
      add(
          Level.PROBLEM,
          "The profile is on a network drive, where its database can be damaged. Keep it on a local disk, with --profile or QUARRY_PROFILE.");
    }
    long freeMb = Files.getFileStore(folder).getUsableSpace() >> 20;
    if (freeMb < LOW_DISK_MB && Drive.shortage(folder).isEmpty()) {
      add(
          Level.PROBLEM,
          "The disk has only " + freeMb + " MB free, so jobs may not be saved here.");
    }
    try {
      Preferences _ = Preferences.volunteer(1).in(folder);
    } catch (IOException e) {
      add(Level.PROBLEM, String.valueOf(e.getMessage()));
    }
  }

  private void checkConfinement(String report) {
    SelfTest.findings(report)
        .ifPresentOrElse(
            found ->
                add(
                    found.equals(SelfTest.ALL_DENIED) ? Level.OK : Level.NOTE,
                    "Behind the bytecode check, the worker tested how the system confines job code, and found "
                        + found
                        + "."),
            () -> add(Level.NOTE, "No worker has tested its confinement here yet."));
  }

  /** Says whether a running peer has company. */
  private boolean checkPeer(Profile profile) throws IOException {
    Path folder = profile.folder();
    if (!FolderLock.isHeld(folder)) {
      boolean failed = Service.isInstalled(folder) || DataFolder.startFailure(folder).isPresent();
      add(failed ? Level.PROBLEM : Level.NOTE, VolunteerCommand.whyNotRunning(folder));
      return false;
    }
    VolunteerStatus status = Volunteer.lastStatus(folder);
    add(Level.OK, "The peer runs: " + VolunteerCommand.describe(status.getConnection()) + ".");
    checkOwnAddress(profile, status.getConnection().getAddress());
    if (!status.getPausedBecause().isEmpty()) {
      add(Level.NOTE, "It takes no work, because " + status.getPausedBecause() + ".");
    }
    status.getWarningsList().forEach(warning -> add(Level.PROBLEM, warning));
    return status.getConnection().getPeersAlive() > 1;
  }

  /** A router may let others in and not this machine itself, so silence is only a note. */
  private void checkOwnAddress(Profile profile, String address) {
    if (address.isEmpty()) {
      return;
    }
    Contact self = new Contact(Address.parse(address), profile.identity().peer());
    try {
      ClientConnection.open(profile, self, DIAL_TIME).close();
    } catch (IOException e) {
      add(
          e instanceof SocketTimeoutException ? Level.NOTE : Level.PROBLEM,
          "It tells others to dial " + address + ", which " + explain(e) + " Check --advertise.");
    }
  }

  private void checkContacts(Profile profile, boolean inGrid) throws IOException {
    List<Finding> answers =
        profile.contacts().stream()
            .limit(CONTACTS_TRIED)
            .gather(Gatherers.mapConcurrent(CONTACTS_TRIED, contact -> dial(profile, contact)))
            .toList();
    boolean admitted = answers.stream().anyMatch(answer -> answer.level() == Level.OK);
    // A refusal may be about the contact, such as its old release, if another lets this machine in.
    answers.forEach(answer ->
        add(
            admitted && answer.level() == Level.PROBLEM ? Level.NOTE : answer.level(),
            answer.text()));
    if (admitted) {
      checkKeepers(profile);
    }
    if (admitted && !inGrid && FolderLock.isHeld(profile.folder())) {
      add(Level.NOTE, whyAlone(Platform.current()));
    }
    if (answers.stream().allMatch(answer -> answer.level() == Level.NOTE)) {
      add(
          inGrid ? Level.NOTE : Level.PROBLEM,
          "No first contact lets this machine in. Any running peer's address will do: add one to contacts.txt in "
              + profile.folder()
              + ".");
    }
  }

  private void checkKeepers(Profile profile) throws IOException {
    try (GridClient client = new GridClient(profile, profile.contacts())) {
      long alwaysOn =
          client.peers().stream()
              .filter(PeerListing::getAlwaysOn)
              .map(PeerListing::getOwnerName)
              .distinct()
              .count();
      AlwaysOnShortage.note(profile.charter().getBody(), alwaysOn, "online")
          .ifPresent(it -> add(Level.NOTE, it));
    } catch (GridException.NoAnswer e) {
      add(Level.NOTE, "The contacts do not list the grid's peers: " + e.getMessage());
    }
  }

  /** macOS exempts what runs in Terminal from its rule for the local network, but no agent. */
  static String whyAlone(Platform platform) {
    return "This command reaches a contact, but the peer has found no other yet."
        + (platform == Platform.MAC ? " " + LOCAL_NETWORK : " If that lasts, read peer.log.");
  }

  private static Finding dial(Profile profile, Contact contact) {
    try (ClientConnection connection = ClientConnection.open(profile, contact, DIAL_TIME)) {
      return new Finding(Level.OK, contact.address() + " answers as " + connection.server() + ".");
    } catch (IOException e) {
      boolean lasting = e instanceof Refused refused && refused.needsTheUser();
      return new Finding(
          lasting ? Level.PROBLEM : Level.NOTE, contact.address() + " " + explain(e));
    }
  }

  private static String explain(IOException failure) {
    return switch (failure) {
      case Refused refused -> "answers, but: " + refused.getMessage();
      case UnknownHostException _ ->
          "is not a known name. Check its spelling, and that you are online.";
      case SocketTimeoutException _ ->
          "does not answer. It is off, or a firewall blocks that port.";
      case NoRouteToHostException _ when Platform.current() == Platform.MAC ->
          "has no route from here. " + LOCAL_NETWORK;
      case ConnectException _ ->
          "takes no connection. No peer runs there, or a firewall refuses it.";
      case IOException e when e instanceof SSLException || e.getCause() instanceof Malformed ->
          "is not a Quarry peer. A Wi-Fi sign-in page or a proxy may be in the way.";
      default -> "cannot be reached: " + failure.getMessage();
    };
  }

  private void add(Level level, String text) {
    findings.add(new Finding(level, text));
  }
}
