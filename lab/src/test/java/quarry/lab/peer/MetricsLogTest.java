package quarry.lab.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.peer.Metrics;

class MetricsLogTest {
  @Test
  void aLineHasOnlyWhatChanged(@TempDir Path dir) throws IOException {
    Metrics metrics = new Metrics(_ -> {});
    MetricsLog log = new MetricsLog(metrics, dir.resolve("log"));
    metrics.count("sent", 5);
    metrics.count("lost", 1);
    metrics.gauge("links", 7);
    metrics.gauge("slots", 4);
    log.write();
    metrics.count("sent", 2);
    metrics.gauge("links", 0);
    log.write();
    assertThat(Files.readAllLines(dir.resolve("log")))
        .map(line -> line.replaceFirst("^\\d+ ", ""))
        .containsExactly("lost+1 sent+5 links=7 slots=4", "sent+2 links=0");
  }
}
