package quarry.cli.coop;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import quarry.peer.keys.CampusNames;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Terms;
import quarry.wire.MemberCertificate;

/**
 * Invites a roster. It checks every row before it changes anything, and the same roster again
 * changes nothing more, so a run that was cut short can simply be repeated.
 */
final class Enrolment {
  /** Each file is synced, and a disk takes many syncs at once nearly as fast as one. */
  private static final int WRITERS = 64;

  private static final Pattern DRAFT =
      Pattern.compile(Pattern.quote(PrivateFiles.DRAFT_PREFIX) + "[0-9]{8,20}");

  /**
   * What a run did. Each list has members' names, in the roster's order.
   *
   * @param written those whose files it wrote, which may be on unchanged terms
   */
  record Outcome(
      List<String> invited,
      List<String> renewed,
      List<String> revoked,
      List<String> losingRights,
      int unchanged,
      List<String> written) {}

  private final Cooperative cooperative;
  private final Path folder;
  private final Map<String, MemberCertificate.Body> members = new HashMap<>();

  Enrolment(Cooperative cooperative, Path folder) {
    this.cooperative = cooperative;
    this.folder = folder;
    cooperative.members().forEach(member -> members.put(member.getName(), member));
  }

  /** Without {@code renewAll}, a member is renewed only for new terms, or after expiry. */
  Outcome run(Roster roster, GivenTerms options, List<Contact> contacts, boolean renewAll)
      throws IOException {
    requireSound(roster);
    List<String> invited = new ArrayList<>();
    List<String> renewed = new ArrayList<>();
    List<String> revoked = new ArrayList<>();
    List<String> losingRights = new ArrayList<>();
    List<Terms> all = new ArrayList<>();
    CampusNames campuses = cooperative.campuses();
    for (Roster.Entry entry : roster.entries()) {
      String name = entry.name();
      MemberCertificate.Body member = members.get(name);
      Terms earlier = member == null ? null : Terms.of(member);
      Terms terms = entry.terms().orElse(options).applyTo(name, earlier).spelt(campuses);
      if (member == null
          ? cooperative.wasEverRevoked(name)
          : cooperative.isRevoked(member.getOwnerKey())) {
        // A roster that nobody has brought up to date must not let a cheat back in.
        revoked.add(name);
        continue;
      } else if (earlier == null) {
        invited.add(name);
      } else if (renewAll
          || earlier.expires().isBefore(Instant.now())
          || !terms.until(earlier.expires()).equals(earlier)) {
        renewed.add(name);
        if (terms.withdrawsFrom(earlier)) {
          losingRights.add(name);
        }
      } else {
        terms = earlier;
      }
      all.add(terms);
    }
    PrivateFiles.createFolder(folder);
    if (!contacts.isEmpty()) {
      cooperative.setContacts(contacts);
    }
    removeDrafts();
    List<String> written = writeAll(cooperative.invite(all));
    int unchanged = all.size() - invited.size() - renewed.size();
    return new Outcome(invited, renewed, revoked, losingRights, unchanged, written);
  }

  private void requireSound(Roster roster) {
    SortedMap<Long, String> faults = new TreeMap<>(roster.faults());
    for (Roster.Entry entry : roster.entries()) {
      Path file = fileOf(entry.name());
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !isInvitationOf(entry.name(), file)) {
        faults.put(entry.line(), file + " exists, and is not this member's invitation");
      }
    }
    Roster.requireNone(faults, "invited");
  }

  private boolean isInvitationOf(String name, Path file) {
    try {
      Invitation found = Invitation.read(file);
      return found.member().getName().equals(name)
          && found
              .charter()
              .getBody()
              .getRootKey()
              .equals(cooperative.charter().getBody().getRootKey());
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** A run that was killed leaves members' keys in hidden files. */
  private void removeDrafts() throws IOException {
    DirectoryStream.Filter<Path> isDraft =
        file -> DRAFT.matcher(String.valueOf(file.getFileName())).matches();
    try (DirectoryStream<Path> drafts = Files.newDirectoryStream(folder, isDraft)) {
      for (Path draft : drafts) {
        Files.deleteIfExists(draft);
      }
    }
  }

  private List<String> writeAll(List<Invitation> invitations) throws IOException {
    try {
      return invitations.stream()
          .gather(Gatherers.mapConcurrent(WRITERS, this::write))
          .flatMap(Optional::stream)
          .toList();
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage() + ". Run the same command again to write the rest", e);
    }
  }

  /** Returns the member's name, unless their file's certificate and contacts still hold. */
  private Optional<String> write(Invitation invitation) {
    Path file = fileOf(invitation.member().getName());
    try {
      if (Files.exists(file) && Invitation.read(file).admitsAs(invitation)) {
        return Optional.empty();
      }
      invitation.write(file);
      return Optional.of(invitation.member().getName());
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private Path fileOf(String name) {
    return folder.resolve(InviteCommand.fileName(name));
  }
}
