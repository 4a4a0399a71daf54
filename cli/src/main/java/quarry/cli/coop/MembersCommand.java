package quarry.cli.coop;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.peer.keys.Cooperative;
import quarry.wire.MemberCertificate;

/** {@code quarry members}. */
@Command(description = "List everyone who was invited, the first to expire first.")
public final class MembersCommand implements Callable<Integer> {
  @Mixin private CooperativeOption folder;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Cooperative cooperative = Cooperative.open(folder.dir);
    List<MemberCertificate.Body> members = new ArrayList<>(cooperative.members());
    members.sort(Comparator.comparingLong(MemberCertificate.Body::getExpiresMs));
    Table table = new Table().row("MEMBER", "CAMPUS", "ROLE", "EXPIRES");
    List<Map<String, Object>> rows = new ArrayList<>();
    for (MemberCertificate.Body member : members) {
      boolean revoked = cooperative.isRevoked(member.getOwnerKey());
      table.row(
          member.getName(),
          member.getCampus(),
          (member.getMaySubmit() ? "researcher" : "volunteer")
              + (member.getAlwaysOn() ? ", always on" : ""),
          revoked ? "revoked" : Units.date(member.getExpiresMs()));
      Map<String, Object> row = new LinkedHashMap<>();
      row.put("name", member.getName());
      row.put("campus", member.getCampus());
      row.put("researcher", member.getMaySubmit());
      row.put("always_on", member.getAlwaysOn());
      row.put("expires_ms", member.getExpiresMs());
      row.put("revoked", revoked);
      rows.add(row);
    }
    output.answer(Map.of("members", rows), table + "\n" + Units.count(members.size(), "member"));
    return Exit.OK;
  }
}
