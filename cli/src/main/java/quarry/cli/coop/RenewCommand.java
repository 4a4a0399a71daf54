package quarry.cli.coop;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.TableOptions;
import quarry.cli.Units;
import quarry.core.identity.Certificates;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Terms;
import quarry.wire.MemberCertificate;

/** {@code quarry renew}. */
@Command(description = "Renew memberships through the grid, with nothing for the members to do.")
public final class RenewCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The members.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "ROSTER.csv",
      description = "Renew everyone in a table, on its terms, as for `invite`.")
  private @Nullable Path roster;

  @Option(names = "--all", description = "Renew everyone who has not expired.")
  private boolean all;

  @Option(names = "--valid", paramLabel = "TIME", description = "For how long (default: 400d).")
  private @Nullable Duration valid;

  @Option(
      names = "--over",
      paramLabel = "TIME",
      description = "Peers restart in turn during this time (default: 24h).")
  private Duration over = PublishedRenewals.USUAL_SPREAD;

  @Mixin private Unlearnt allowed;
  @Mixin private TableOptions tableOptions;
  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (names.isEmpty() && roster == null && !all) {
      throw Problem.usage("give members' names, --from ROSTER.csv or --all");
    }
    List<Terms> renewed = new ArrayList<>();
    Amendments.Change change =
        cooperative -> {
          renewed.addAll(chosen(cooperative));
          cooperative.renew(renewed, over);
        };
    new Amendments(folder.dir, grid, output)
        .publishWithRenewals(
            change, over, allowed, "the renewal is signed, but not yet safe. Run this again");
    output.answer(
        Map.of("renewed", renewed.stream().map(Terms::name).toList()),
        "Renewed %s. Their machines get that from the grid, even if they wake after their old dates."
            .formatted(Units.count(renewed.size(), "member")));
    return Exit.OK;
  }

  /** A restored folder cannot know whom another copy has let back in, or with which rights. */
  private void noteRevoked(Cooperative cooperative) {
    List<String> revoked =
        cooperative.members().stream()
            .filter(it -> cooperative.isRevoked(it.getOwnerKey()))
            .map(MemberCertificate.Body::getName)
            .toList();
    if (!revoked.isEmpty()) {
      output.note(
          "These are revoked, and were left out: %s. If another copy of this folder has invited one again, invite them here too."
              .formatted(String.join("; ", revoked)));
    }
  }

  private List<Terms> chosen(Cooperative cooperative) throws IOException {
    GivenTerms options = new GivenTerms(null, null, null, valid, null);
    Map<String, GivenTerms> wanted = new LinkedHashMap<>();
    Map<String, Terms> inForce = all ? cooperative.termsInForce() : Map.of();
    if (all) {
      inForce.keySet().forEach(name -> wanted.put(name, options));
      noteRevoked(cooperative);
    }
    names.forEach(name -> wanted.put(name.strip(), options));
    if (roster != null) {
      Roster table = Roster.read(roster, tableOptions, cooperative.names());
      Roster.requireNone(table.faults(), "renewed");
      table.noteUnused(output);
      table.entries().forEach(it -> wanted.put(it.name(), it.terms().orElse(options)));
    }
    List<Terms> renewed = new ArrayList<>();
    Map<String, List<Terms>> earlier =
        cooperative.outstanding().stream()
            .map(Terms::of)
            .collect(Collectors.groupingBy(Terms::name));
    List<String> losingRights = new ArrayList<>();
    List<String> onEarlierTerms = new ArrayList<>();
    for (MemberCertificate.Body member : cooperative.members()) {
      GivenTerms given = wanted.remove(member.getName());
      if (given != null && cooperative.isRevoked(member.getOwnerKey())) {
        output.note(member.getName() + " is revoked, and was left out.");
      } else if (given != null) {
        Terms present = inForce.getOrDefault(member.getName(), Terms.of(member));
        Terms terms = given.applyTo(member.getName(), present);
        if (!present.equals(Terms.of(member))) {
          onEarlierTerms.add(member.getName());
        }
        // A machine takes only a certificate that lasts longer than its own. But a right that
        // was given for a short time must not get the date of one that lacks it.
        boolean addsARight =
            earlier.getOrDefault(member.getName(), List.of()).stream()
                .anyMatch(it -> it.until(terms.expires()).withdrawsFrom(terms));
        long passedMs = addsARight ? member.getExpiresMs() : Certificates.rankMs(member);
        Instant least = Instant.ofEpochMilli(passedMs + 1);
        renewed.add(terms.expires().isBefore(least) ? terms.until(least) : terms);
        if (renewed.getLast().withdrawsFrom(present)) {
          losingRights.add(member.getName());
        }
      }
    }
    if (!wanted.isEmpty()) {
      throw Problem.usage(
          "nobody was renewed, as these were never invited: " + String.join("; ", wanted.keySet()));
    }
    if (!onEarlierTerms.isEmpty()) {
      output.note(
          "The last invitation of these has expired, but an earlier one holds. They are renewed without the rights that only the last gave: %s. A roster gives those."
              .formatted(String.join("; ", onEarlierTerms)));
    }
    if (!losingRights.isEmpty()) {
      output.note(InviteCommand.LOSING_RIGHTS.formatted(String.join("; ", losingRights)));
    }
    return renewed;
  }
}
