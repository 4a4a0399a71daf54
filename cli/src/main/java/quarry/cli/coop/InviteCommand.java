package quarry.cli.coop;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.AlwaysOnShortage;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.TableOptions;
import quarry.core.identity.Identity;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.MemberNames;
import quarry.peer.keys.Presence;
import quarry.peer.keys.Terms;

/** {@code quarry invite}. */
@Command(
    description =
        "Write the one file that a member needs. Inviting again renews, on the same terms unless others are given.")
public final class InviteCommand implements Callable<Integer> {
  private static final String RIGHTS_STAY =
      "The earlier invitation keeps its rights until it expires. To end them now, `quarry revoke` the member and invite again.";
  static final String LOSING_RIGHTS = "These lose a right: %s. " + RIGHTS_STAY;

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description = "The member. One name has one vote.")
  private @Nullable String name;

  @Option(
      names = "--from",
      paramLabel = "ROSTER.csv",
      description =
          "Invite everyone in a table with the column name, and any of campus, researcher, always_on, machines and valid. The options stand for empty cells.")
  private @Nullable Path roster;

  @Option(
      names = "--renew",
      description = "With --from: also renew those whose terms are the same.")
  private boolean renewAll;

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

  @Option(
      names = "--machines",
      paramLabel = "N",
      description = "For a department: how many machines share its one vote (default: 64).")
  private @Nullable Integer machines;

  @Option(names = "--valid", paramLabel = "TIME", description = "For how long (default: 400d).")
  private @Nullable Duration valid;

  @Option(
      names = "--contact",
      paramLabel = "ADDRESS",
      description = "Replaces the first contacts, in later invitations too; may be repeated.")
  private List<Contact> contacts = new ArrayList<>();

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description =
          "Where to write it (default: NAME.invitation); with --from, a folder (default: invitations).")
  private @Nullable Path target;

  @Option(
      names = "--member-key",
      paramLabel = "KEY",
      description = "The key that `join` says they have, from before a restore and a rotation.")
  private @Nullable String memberKey;

  @Mixin private TableOptions tableOptions;
  @Mixin private CooperativeOption folder;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if ((name == null) == (roster == null)) {
      throw Problem.usage("give either one member's NAME, or --from ROSTER.csv");
    }
    if (memberKey != null && (name == null || !Hash.isHex(memberKey))) {
      throw Problem.usage("--member-key takes 64 hex digits, and one member's NAME");
    }
    if (machines != null) {
      Problem.requireRange("--machines", machines, Identity.USUAL_MACHINES, Identity.MAX_MACHINES);
    }
    return Cooperative.inTurn(folder.dir, this::invite);
  }

  private int invite(Cooperative cooperative) throws IOException {
    GivenTerms given = new GivenTerms(campus, researcher, alwaysOn, valid, machines);
    if (name != null) {
      inviteOne(cooperative, name.strip(), given);
    } else if (roster != null) {
      inviteAll(cooperative, Roster.read(roster, tableOptions, cooperative.names()), given);
    }
    long alwaysOnMembers =
        cooperative.certificatesInForce().stream().filter(it -> it.getBody().getAlwaysOn()).count();
    AlwaysOnShortage.note(cooperative.charter().getBody(), alwaysOnMembers, "invited")
        .ifPresent(output::note);
    if (cooperative.contacts().isEmpty()) {
      output.note("The invitation names no peer to dial first; --contact HOST:PORT adds one.");
    }
    return Exit.OK;
  }

  private void inviteOne(Cooperative cooperative, String member, GivenTerms given)
      throws IOException {
    if (target == null && fileName(member).startsWith(".")) {
      throw Problem.usage(
          "\"%s\" makes no file's name; give one with --output"
              .formatted(MemberNames.plain(member, "name")));
    }
    Path file = target != null ? target : Path.of(fileName(member));
    if (Presence.exists(file)) {
      throw Problem.usage(file + " exists; delete it, or name another file with --output");
    }
    if (memberKey != null) {
      cooperative.vouchForMember(member, Hash.fromHex(memberKey));
    }
    if (!contacts.isEmpty()) {
      cooperative.setContacts(contacts);
    }
    Terms earlier = cooperative.member(member).map(Terms::of).orElse(null);
    Terms terms = given.applyTo(member, earlier);
    cooperative.invite(List.of(terms)).getFirst().write(file);
    if (earlier != null && terms.withdrawsFrom(earlier)) {
      output.note(RIGHTS_STAY);
    }
    output.answer(
        Map.of("file", file.toString()),
        "Wrote %s, for a member who %s. Send it privately: it holds their key."
            .formatted(
                file, terms.maySubmit() ? "may submit jobs" : "may run peers but not submit"));
  }

  private void inviteAll(Cooperative cooperative, Roster people, GivenTerms given)
      throws IOException {
    Path into = requireNonNullElse(target, Path.of("invitations"));
    Enrolment.Outcome done =
        new Enrolment(cooperative, into).run(people, given, contacts, renewAll);
    people.noteUnused(output);
    noteAny(
        "These are revoked, and were left out: %s. `quarry invite NAME` lets one back in.",
        done.revoked());
    noteAny(LOSING_RIGHTS, done.losingRights());
    Map<String, Object> answer = new LinkedHashMap<>();
    answer.put("folder", into.toString());
    answer.put("invited", done.invited());
    answer.put("renewed", done.renewed());
    answer.put("revoked", done.revoked());
    answer.put("unchanged", done.unchanged());
    answer.put("written", done.written());
    output.answer(
        answer,
        "%,d invited, %,d renewed and %,d unchanged. Their files are in %s, and this run wrote %,d. Send each privately: it holds that member's key."
            .formatted(
                done.invited().size(),
                done.renewed().size(),
                done.unchanged(),
                into,
                done.written().size()));
  }

  private void noteAny(String format, List<String> names) {
    if (!names.isEmpty()) {
      output.note(format.formatted(String.join("; ", names)));
    }
  }

  /** It keeps the letters of any script, and does not start like an option. */
  static String fileName(String member) {
    String words = member.replaceAll("[^\\p{L}\\p{M}\\p{N}_@]+", " ").strip();
    return words.replace(' ', '-') + ".invitation";
  }
}
