package quarry.cli.coop;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.cli.Exit;
import quarry.cli.GridOptions;
import quarry.cli.Output;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.keys.CampusNames;
import quarry.wire.PeerListing;

/** {@code quarry peers}. */
@Command(description = "List the live peers, as one of them sees the grid.")
public final class PeersCommand implements Callable<Integer> {
  @Option(names = "--campus", paramLabel = "CAMPUS", description = "Only this campus's.")
  private @Nullable String campus;

  @Mixin private GridOptions grid;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (GridClient client = grid.connect(output)) {
      List<PeerListing> peers =
          client.peers().stream()
              .filter(it -> campus == null || CampusNames.areOne(it.getCampus(), campus))
              .sorted(
                  Comparator.comparing(PeerListing::getCampus)
                      .thenComparing(PeerListing::getOwnerName))
              .toList();
      Table table =
          new Table()
              .row("PEER", "MEMBER", "CAMPUS", "ADDRESS", "RELEASE", "PROTOCOL", "RUNTIMES", "");
      for (PeerListing peer : peers) {
        table.row(
            Hash.from(peer.getPeerKey()),
            peer.getOwnerName(),
            peer.getCampus(),
            peer.getAddress().isEmpty() ? "dials out only" : peer.getAddress(),
            peer.getRelease(),
            peer.getProtocol(),
            String.join(",", peer.getRuntimesList()),
            standing(peer));
      }
      output.answer(
          Map.of("peers", peers.stream().map(JobJson::peer).toList()),
          table + "\n" + Units.count(peers.size(), "peer"));
      return Exit.OK;
    }
  }

  private static String standing(PeerListing peer) {
    if (peer.getShunned()) {
      return "shunned";
    }
    return peer.getAlwaysOn() ? "always on" : peer.getSteady() ? "steady" : "";
  }
}
