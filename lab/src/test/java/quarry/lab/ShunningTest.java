package quarry.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.cli.Exit;
import quarry.cli.Quarry;
import quarry.cli.grid.Examples;
import quarry.cli.grid.JavaProcess;
import quarry.cli.grid.LocalGrid;
import quarry.lab.peer.LabLiar;

/** An operator's commands, on real processes with a real liar. */
class ShunningTest {
  @TempDir Path dir;

  @Test
  @Timeout(400)
  void anOperatorSeesTheProofAndLiftsIt() throws IOException, InterruptedException {
    LocalGrid grid = LocalGrid.up(dir, 8, 1);
    List<Process> liars = new ArrayList<>();
    try {
      assertThat(quarry(grid, Exit.OK, "lies")).contains("Nobody is shunned");
      grid.admit((profile, listen) -> {
        liars.add(new LabLiar().start(profile, listen));
        return liars.getLast();
      });
      String first = grid.peers().getFirst().address();
      assertThat(quarry(grid, Exit.OK, "peers", "--json", "--via", first))
          .as("a liar of another protocol would find nobody to lie to")
          .contains("\"liar\"")
          .doesNotContain("\"protocol\":0");
      String tree = Examples.extract("Tree", dir).toString();
      while (quarry(grid, Exit.OK, "lies").contains("Nobody")) {
        quarry(grid, Exit.OK, "submit", tree, "--", "binary", "64", "20");
      }
      // It would be convicted again at its next lie.
      JavaProcess.kill(liars.getFirst().toHandle());
      String proof = quarry(grid, Exit.OK, "lies").lines().toList().get(1).split(" ", -1)[0];
      assertThat(quarry(grid, Exit.OK, "lies")).contains("that researcher's jobs");
      String cooperative = dir.resolve("cooperative").toString();
      assertThat(quarry(grid, Exit.USAGE, "lift", "nobody", "--dir", cooperative))
          .contains("no proof");
      assertThat(quarry(grid, Exit.OK, "lift", proof, "--dir", cooperative)).contains("Lifted");
      for (LocalGrid.Entry peer : grid.peers()) {
        while (quarry(grid, Exit.OK, "lies", "--via", peer.address()).contains(proof)) {
          Thread.onSpinWait();
        }
      }
    } finally {
      liars.forEach(liar -> JavaProcess.kill(liar.toHandle()));
      grid.down();
    }
  }

  private static String quarry(LocalGrid grid, int status, String command, String... rest) {
    StringWriter text = new StringWriter();
    String[] args =
        Stream.concat(
                Stream.of(command, "--profile", grid.researcher().toString()), Stream.of(rest))
            .toArray(String[]::new);
    assertThat(Quarry.run(new PrintWriter(text), new PrintWriter(text), args))
        .as("%s", text)
        .isEqualTo(status);
    return text.toString();
  }
}
