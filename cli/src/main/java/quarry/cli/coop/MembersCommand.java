package quarry.cli.coop;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.core.identity.Identity;
import quarry.peer.client.GridClient;
import quarry.peer.keys.CampusNames;
import quarry.peer.keys.Cooperative;
import quarry.wire.MemberCertificate;
import quarry.wire.PeerListing;

/** {@code quarry members}. */
@Command(description = "List everyone who was invited, the first to expire first.")
public final class MembersCommand implements Callable<Integer> {
  @Option(names = "--campus", paramLabel = "CAMPUS", description = "Only this campus's.")
  private @Nullable String campus;

  @Option(names = "--offline", description = "Only those who have no peer in the grid now.")
  private boolean offline;

  @Mixin private CooperativeOption folder;
  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Cooperative cooperative = Cooperative.open(folder.dir);
    List<MemberCertificate.Body> members = new ArrayList<>(cooperative.members());
    members.removeIf(it -> campus != null && !CampusNames.areOne(it.getCampus(), campus));
    if (offline) {
      try (GridClient client = grid.connect(output)) {
        Set<String> online =
            client.peers().stream().map(PeerListing::getOwnerName).collect(Collectors.toSet());
        members.removeIf(it -> online.contains(it.getName()));
      }
    }
    Map<ByteString, Integer> shares = new HashMap<>();
    cooperative
        .charter()
        .getBody()
        .getSharesList()
        .forEach(it -> shares.put(it.getOwnerKey(), it.getCount()));
    Map<String, List<MemberCertificate.Body>> outstanding =
        cooperative.outstanding().stream()
            .collect(Collectors.groupingBy(MemberCertificate.Body::getName));
    members.sort(Comparator.comparingLong(MemberCertificate.Body::getExpiresMs));
    Table table = new Table().row("MEMBER", "CAMPUS", "ROLE", "EXPIRES");
    List<Map<String, Object>> rows = new ArrayList<>();
    for (MemberCertificate.Body member : members) {
      boolean revoked = cooperative.isRevoked(member.getOwnerKey());
      int itsShares = shares.getOrDefault(member.getOwnerKey(), 1);
      List<MemberCertificate.Body> earlier = outstanding.getOrDefault(member.getName(), List.of());
      table.row(
          member.getName(),
          member.getCampus(),
          roleOf(member, itsShares)
              + earlier.stream()
                  .map(it ->
                      "; still %s until %s".formatted(roleOf(it, 1), Units.date(it.getExpiresMs())))
                  .distinct()
                  .collect(Collectors.joining()),
          revoked ? "revoked" : Units.date(member.getExpiresMs()));
      Map<String, Object> row = new LinkedHashMap<>();
      row.put("name", member.getName());
      row.put("campus", member.getCampus());
      row.put("researcher", member.getMaySubmit());
      row.put("always_on", member.getAlwaysOn());
      row.put("shares", itsShares);
      row.put("machines", Math.max(Identity.USUAL_MACHINES, member.getMachines()));
      row.put("expires_ms", member.getExpiresMs());
      row.put("revoked", revoked);
      earlier.stream()
          .mapToLong(MemberCertificate.Body::getExpiresMs)
          .max()
          .ifPresent(it -> row.put("earlier_rights_until_ms", it));
      rows.add(row);
    }
    output.answer(Map.of("members", rows), table + "\n" + Units.count(members.size(), "member"));
    return Exit.OK;
  }

  private static String roleOf(MemberCertificate.Body member, int shares) {
    return (member.getMaySubmit() ? "researcher" : "volunteer")
        + (member.getAlwaysOn() ? ", always on" : "")
        + (shares > 1 ? ", " + shares + " shares" : "")
        + (member.getMachines() > 0 ? ", " + member.getMachines() + " machines" : "");
  }
}
