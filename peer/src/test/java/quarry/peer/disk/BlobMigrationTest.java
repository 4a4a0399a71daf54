package quarry.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.blobs.BlobStore;
import quarry.core.blobs.Chunks;
import quarry.core.kernel.Disk.Change;
import quarry.model.Hash;
import quarry.peer.Metrics;
import quarry.wire.KeptBlobs;
import quarry.wire.Pinned;

/** UpgradeTest has the releases' own folders, and FailingDiskTest stops the move at each call. */
class BlobMigrationTest {
  @TempDir Path folder;

  @Test
  void jobsThatShareTheirCodeMoveOutWholeAndTheDatabaseShrinks() throws IOException {
    Chunks.Split code = blob("code", (1 << 20) + 300_000);
    Chunks.Split input = blob("input", (40 << 20) + 7);
    ByteString first = ByteString.copyFromUtf8("first");
    ByteString second = ByteString.copyFromUtf8("second");
    try (SqliteDisk disk = open()) {
      keepAsOf3(disk, first, code, input);
      keepAsOf3(disk, second, code);
    }
    try (SqliteDisk disk = open()) {
      assertMoved(disk, folder, first, code, input);
      assertMoved(disk, folder, second, code);
    }
    assertThat(Files.size(folder.resolve(SqliteDisk.FILE_NAME))).isLessThan(5 << 20);
  }

  @Test
  void aMoveThatFailsAtItsLastChunkLeavesTheOldFormatWhole() throws Exception {
    Chunks.Split input = blob("input", 20 << 20);
    ByteString job = ByteString.copyFromUtf8("job");
    String last;
    try (SqliteDisk disk = open()) {
      keepAsOf3(disk, job, input);
      last = Hash.from(disk.keys("chunks_1").getLast()).hex();
    }
    String url = "jdbc:sqlite:" + folder.resolve(SqliteDisk.FILE_NAME).toUri();
    try (Connection old = DriverManager.getConnection(url);
        Statement sql = old.createStatement()) {
      sql.execute("PRAGMA user_version = 3");
    }
    Path blocked = folder.resolve(PayloadFiles.FOLDER_NAME).resolve(last + "-1048576.unsplit");
    Files.createDirectories(blocked);
    assertThatThrownBy(this::open).hasMessageContaining("left as it is");
    try (Connection old = DriverManager.getConnection(url);
        Statement sql = old.createStatement()) {
      assertThat(sql.executeQuery("PRAGMA user_version").getInt(1)).isEqualTo(3);
      assertThat(sql.executeQuery("SELECT count(*) FROM entries WHERE name = 'chunks_1'").getInt(1))
          .isEqualTo(20);
    }
    Files.delete(blocked);
    try (SqliteDisk disk = open()) {
      assertMoved(disk, folder, job, input);
    }
  }

  private SqliteDisk open() throws IOException {
    return new SqliteDisk(folder, 1 << 30, Runnable::run, new Metrics(_ -> {}));
  }

  private static Chunks.Split blob(String name, int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return Chunks.split(name, ByteString.copyFrom(bytes));
  }

  /** Writes the rows that version 3 of the database had for a kept job. */
  static void keepAsOf3(SqliteDisk disk, ByteString job, Chunks.Split... blobs) {
    List<Change> rows = new ArrayList<>();
    KeptBlobs.Builder kept = KeptBlobs.newBuilder();
    for (Chunks.Split blob : blobs) {
      kept.addBlobs(blob.blob());
      blob.chunks().forEach(it -> rows.add(new Change("chunks_1", Chunks.hash(it).bytes(), it)));
    }
    rows.add(new Change("kept_blobs_1", job, kept.build().toByteString()));
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    disk.write(rows, written::complete);
    assertThat(written.join()).isTrue();
  }

  static void assertMoved(SqliteDisk disk, Path folder, ByteString job, Chunks.Split... blobs)
      throws IOException {
    assertThat(disk.keys("chunks_1")).isEmpty();
    assertThat(disk.keys("kept_blobs_1")).isEmpty();
    assertThat(Pinned.parseFrom(disk.get(BlobStore.TABLE, job)).getPayloadsList())
        .isEqualTo(Chunks.payloads(Stream.of(blobs).map(Chunks.Split::blob).toList()));
    PayloadFiles files = new PayloadFiles(folder);
    for (Chunks.Split blob : blobs) {
      for (int i = 0; i < blob.chunks().size(); i++) {
        ByteBuffer read = ByteBuffer.allocate(blob.chunks().get(i).size());
        files.read(Chunks.payload(blob.blob(), i), 0, read);
        assertThat(read.flip()).isEqualTo(blob.chunks().get(i).asReadOnlyByteBuffer());
      }
    }
  }
}
