package quarry.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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

/** Two real peers give the same wrong values in a job of over 16 MiB. */
class LargeJobOutbreakTest {
  @TempDir Path dir;

  @Test
  @Timeout(600)
  void theOutbreakIsFoundAndTheValueIsRight() throws IOException, InterruptedException {
    byte[] noise = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(noise);
    String input = Files.write(dir.resolve("noise"), noise).toString();
    String tree = Examples.extract("Tree", dir).toString();
    LocalGrid grid = LocalGrid.up(dir, 8, 1);
    List<Process> liars = new ArrayList<>();
    try {
      for (int i = 0; i < 2; i++) {
        grid.admit(
            "liar-" + i,
            (profile, listen) -> {
              liars.add(new LabLiar().start(profile, listen));
              return liars.getLast();
            });
      }
      String profile = grid.researcher().toString();

      assertThat(
              quarry(
                  "submit",
                  "--profile",
                  profile,
                  tree,
                  "--input",
                  input,
                  "--",
                  "binary",
                  "1024",
                  "20"))
          .isEqualTo(quarry("run", tree, "--", "binary", "1024", "20"));
      assertThat(logs()).contains("checks_outbreaks");
    } finally {
      liars.forEach(liar -> JavaProcess.kill(liar.toHandle()));
      grid.down();
    }
  }

  private String logs() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.walk(dir)) {
      for (Path log : files.filter(it -> it.toString().endsWith(".log")).toList()) {
        all.append(new String(Files.readAllBytes(log), UTF_8));
      }
    }
    return all.toString();
  }

  private static String quarry(String... args) {
    StringWriter out = new StringWriter();
    StringWriter notes = new StringWriter();
    assertThat(Quarry.run(new PrintWriter(out), new PrintWriter(notes), args))
        .as("%s", notes)
        .isEqualTo(Exit.OK);
    return out.toString();
  }
}
