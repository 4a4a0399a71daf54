package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Presence;
import quarry.wire.MemberCertificate;

/** {@code quarry invite}. */
@Command(
    description =
        "Write the one file that a member needs. Inviting again renews, on the same terms unless others are given.")
public final class InviteCommand implements Callable<Integer> {
  private static final MemberCertificate.Body FIRST_TERMS =
      MemberCertificate.Body.newBuilder().setCampus("main").build();

  @Parameters(paramLabel = "NAME", description = "The member. One name has one vote.")
  private String name;

  @Option(names = "--campus", paramLabel = "CAMPUS", description = "Their site (default: main).")
  private @Nullable String campus;

  // A right, with no gain to measure (journal/identity.md). Off, because each researcher takes a
  // share of the grid and runs code on it. Turn it on for members who are to submit jobs.
  @Option(
      names = "--researcher",
      description = "They may submit jobs; --researcher=false leaves that out of a renewal.")
  private @Nullable Boolean researcher;

  // Gains keepers that no liar can pose as. With 4 pretenders beside 10 desktops among 200 peers,
  // two or more sat in over half the committees without it, and none with it (journal/night.md).
  // Off, because only the operator can know it. Turn it on for members whose machines stay on.
  @Option(
      names = "--always-on",
      description = "You know that they run a machine that stays on. Such machines keep the jobs.")
  private @Nullable Boolean alwaysOn;

  @Option(names = "--valid", paramLabel = "TIME", description = "For how long (default: 400d).")
  private Duration valid = Duration.ofDays(400);

  @Option(
      names = "--contact",
      paramLabel = "ADDRESS",
      description = "Replaces the first contacts, in later invitations too; may be repeated.")
  private List<Contact> contacts = new ArrayList<>();

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "Where to write it (default: NAME.invitation).")
  private @Nullable Path target;

  @Mixin private CooperativeOption folder;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Cooperative cooperative = Cooperative.open(folder.dir);
    Path file = target != null ? target : Path.of(fileName(name));
    if (Presence.exists(file)) {
      throw Problem.usage(file + " exists; delete it, or name another file with --output");
    }
    if (!contacts.isEmpty()) {
      cooperative.setContacts(contacts);
    }
    MemberCertificate.Body earlier = cooperative.member(name).orElse(FIRST_TERMS);
    boolean maySubmit = requireNonNullElse(researcher, earlier.getMaySubmit());
    cooperative
        .invite(
            name,
            requireNonNullElse(campus, earlier.getCampus()),
            maySubmit,
            requireNonNullElse(alwaysOn, earlier.getAlwaysOn()),
            Instant.now().plus(valid))
        .write(file);
    if ((earlier.getMaySubmit() && !maySubmit)
        || (earlier.getAlwaysOn() && Boolean.FALSE.equals(alwaysOn))) {
      output.note(
          "The earlier invitation keeps its rights until it expires. To end them now, `quarry revoke` the member and invite again.");
    }
    if (cooperative.contacts().isEmpty()) {
      output.note("The invitation names no peer to dial first; --contact HOST:PORT adds one.");
    }
    output.answer(
        Map.of("file", file.toString()),
        "Wrote %s, for a member who %s. Send it privately: it holds their key."
            .formatted(file, maySubmit ? "may submit jobs" : "may run peers but not submit"));
    return Exit.OK;
  }

  /** It keeps the letters of any script, and does not start like an option. */
  static String fileName(String member) {
    String words = member.replaceAll("[^\\p{L}\\p{M}\\p{N}_@]+", " ").strip();
    return words.replace(' ', '-') + ".invitation";
  }
}
