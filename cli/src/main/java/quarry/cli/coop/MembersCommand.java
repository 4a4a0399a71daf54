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
    members.removeIf(it -> campus != null && !it.getCampus().equalsIgnoreCase(campus));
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
    members.sort(Comparator.comparingLong(MemberCertificate.Body::getExpiresMs));
    Table table = new Table().row("MEMBER", "CAMPUS", "ROLE", "EXPIRES");
    List<Map<String, Object>> rows = new ArrayList<>();
    for (MemberCertificate.Body member : members) {
      boolean revoked = cooperative.isRevoked(member.getOwnerKey());
      int itsShares = shares.getOrDefault(member.getOwnerKey(), 1);
      table.row(
          member.getName(),
          member.getCampus(),
          (member.getMaySubmit() ? "researcher" : "volunteer")
              + (member.getAlwaysOn() ? ", always on" : "")
              + (itsShares > 1 ? ", " + itsShares + " shares" : "")
              + (member.getMachines() > 0 ? ", " + member.getMachines() + " machines" : ""),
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
      rows.add(row);
    }
    output.answer(Map.of("members", rows), table + "\n" + Units.count(members.size(), "member"));
    return Exit.OK;
  }
}
