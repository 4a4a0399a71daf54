package quarry.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.kernel.Disk.Change;
import quarry.peer.Metrics;

/** A peer starts from a database of which a small part is wrong. */
class SpoiltStartTest {
  private static final int ROWS = 8;
  private static final int SECTOR_BYTES = 512;

  @TempDir Path folder;
  private Path file;

  @BeforeEach
  void fill() throws IOException {
    file = folder.resolve(SqliteDisk.FILE_NAME);
    byte[] value = new byte[9000];
    new Random(1).nextBytes(value);
    try (SqliteDisk disk = open()) {
      for (int row = 0; row < ROWS; row++) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        Change change =
            new Change("t", ByteString.copyFromUtf8("" + row), ByteString.copyFrom(value));
        disk.write(List.of(change), done::complete);
        assertThat(done.join()).isTrue();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "zeros that were written back spoil a row, which has no second copy",
      withExceptions = AssertionError.class)
  void zerosInAPartOfAPageCostNoRows() throws IOException {
    byte[] pages = Files.readAllBytes(file);
    Arrays.fill(pages, pages.length - SECTOR_BYTES, pages.length, (byte) 0);
    Files.write(file, pages);
    try (SqliteDisk disk = open()) {
      assertThat(disk.keys("t")).hasSize(ROWS);
    }
  }

  private SqliteDisk open() throws IOException {
    return new SqliteDisk(folder, 1 << 30, Runnable::run, new Metrics(_ -> {}), Duration.ZERO);
  }
}
