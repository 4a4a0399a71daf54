package quarry.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.core.kernel.Disk.Change;
import quarry.peer.Metrics;
import quarry.peer.net.Loop;

class SqliteDiskTest {
  private static final ByteString MEGABYTE = ByteString.copyFrom(new byte[1 << 20]);

  private final Metrics metrics = new Metrics(_ -> {});
  private final Loop loop = new Loop(metrics);
  private Path folder;
  private SqliteDisk disk;

  @BeforeEach
  void open(@TempDir Path parent) throws IOException {
    folder = Files.createDirectory(parent.resolve("my data #1 100%"));
    disk = new SqliteDisk(folder, 20 << 20, loop, metrics);
  }

  @AfterEach
  void close() throws IOException {
    loop.close();
    disk.close();
  }

  private static ByteString key(int value) {
    return ByteString.copyFrom(new byte[] {(byte) value});
  }

  private CompletableFuture<Boolean> write(Change... changes) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() -> disk.write(List.of(changes), done::complete));
    return done;
  }

  @Test
  void writesApplyInOrderAndOutliveTheProcess() throws IOException {
    List<CompletableFuture<Boolean>> writes = new ArrayList<>();
    for (int i = 0; i < 256; i++) {
      writes.add(write(new Change("t", key(i % 2 == 0 ? 200 : 100), key(i))));
    }
    writes.add(write(new Change("t", ByteString.EMPTY, ByteString.EMPTY)));
    writes.add(write(new Change("other", key(1), key(1)), new Change("other", key(1), null)));
    assertThat(writes).allMatch(CompletableFuture::join);
    disk.close();
    disk = new SqliteDisk(folder, 20 << 20, loop, metrics);
    assertThat(disk.keys("t")).containsExactly(ByteString.EMPTY, key(100), key(200));
    assertThat(disk.get("t", key(100))).isEqualTo(key(255));
    assertThat(disk.get("t", ByteString.EMPTY)).isEqualTo(ByteString.EMPTY);
    assertThat(disk.get("other", key(1))).isNull();
  }

  @Test
  void aWriteOverTheQuotaFailsWholeAndAloneAndDeletingGivesSpaceBack() {
    int stored = 0;
    while (write(new Change("t", key(stored), MEGABYTE)).join()) {
      stored++;
    }
    assertThat(stored).isEqualTo(19);
    var tooMuch = write(new Change("u", key(1), key(1)), new Change("u", key(2), MEGABYTE));
    var little = write(new Change("u", key(3), key(3)));
    assertThat(tooMuch.join()).isFalse();
    assertThat(little.join()).isTrue();
    assertThat(disk.keys("u")).containsExactly(key(3));
    assertThat(metrics.events().getLast().detail()).contains("limit of 20 MB");
    disk.setQuotaBytes(1);
    Change[] all =
        disk.keys("t").stream().map(key -> new Change("t", key, null)).toArray(Change[]::new);
    assertThat(write(all).join()).isTrue();
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    eventually("the file shrinks", () -> file.toFile().length() < 1 << 20);
  }

  @Test
  void theLastTenthOfTheQuotaIsKeptForSavedJobs() {
    int stored = 0;
    while (disk.hasRoom()) {
      assertThat(write(new Change("t", key(stored++), MEGABYTE)).join()).isTrue();
    }
    assertThat(stored).isEqualTo(18);
    assertThat(write(new Change("t", key(0), null)).join()).isTrue();
    assertThat(disk.hasRoom()).isTrue();
  }

  @Test
  void aRehearsalFailsAtTheLimitThoughItsRowFits() {
    Change row = new Change("t", key(1), key(1));
    assertThat(write(row).join()).isTrue();
    disk.setQuotaBytes(1);
    assertThat(write(row).join()).isTrue();
    CompletableFuture<Boolean> rehearsed = new CompletableFuture<>();
    loop.execute(() -> disk.rehearse(List.of(row), rehearsed::complete));
    assertThat(rehearsed.join()).isFalse();
  }

  @Test
  void aFailureInsideSqliteReportsFalseAndLaterWritesWork() throws Exception {
    sql(
        "CREATE TRIGGER full BEFORE INSERT ON entries WHEN new.name = 'full'"
            + " BEGIN SELECT RAISE(ROLLBACK, 'database or disk is full'); END");
    assertThat(write(new Change("t", key(1), key(1)), new Change("full", key(1), key(1))).join())
        .isFalse();
    assertThat(write(new Change("t", key(2), key(2))).join()).isTrue();
    assertThat(disk.keys("t")).containsExactly(key(2));
  }

  @Test
  void aFileFromANewerReleaseIsLeftAlone() throws Exception {
    sql("PRAGMA user_version = 5");
    assertThatThrownBy(() -> new SqliteDisk(folder, 1, loop, metrics))
        .hasMessageContaining("newer Quarry");
  }

  @Test
  void damageAnywhereLeavesEveryRowOrNone() throws IOException {
    Random random = new Random(1);
    Map<ByteString, ByteString> rows = new HashMap<>();
    for (int i = 0; i < 40; i++) {
      byte[] value = new byte[i * 150];
      random.nextBytes(value);
      rows.put(key(i), ByteString.copyFrom(value));
      assertThat(write(new Change("t", key(i), rows.get(key(i)))).join()).isTrue();
    }
    disk.close();
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    byte[] sound = Files.readAllBytes(file);
    int trials = Integer.getInteger("damage.trials", 200);
    for (int trial = 0; trial < trials; trial++) {
      byte[] bytes = sound.clone();
      int at = random.nextInt(bytes.length);
      switch (trial % 4) {
        case 0 -> bytes = Arrays.copyOf(bytes, at);
        case 1 -> Arrays.fill(bytes, at & -512, (at & -512) + 512, (byte) 0);
        case 2 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        // Each byte of the header in turn, which holds the versions.
        default -> bytes[trial / 4 % 100] ^= 0x55;
      }
      Files.write(file, bytes);
      try (SqliteDisk opened = new SqliteDisk(folder, 20 << 20, Runnable::run, metrics)) {
        Map<ByteString, ByteString> found = new HashMap<>();
        opened.keys("t").forEach(key -> found.put(key, opened.get("t", key)));
        assertThat(found.isEmpty() || found.equals(rows)).as("trial %d", trial).isTrue();
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        opened.write(List.of(new Change("u", key(1), key(1))), written::complete);
        assertThat(written.join()).as("trial %d", trial).isTrue();
      }
    }
    assertThat(metrics.counter("disk_damaged")).isGreaterThan(trials / 2);
  }

  @Test
  void damageThatComesLaterStopsAllWritesAndTheNextStartIsEmpty() throws Exception {
    assertThat(write(new Change("t", key(1), key(1))).join()).isTrue();
    sql("UPDATE entries SET value = x'02'");
    assertThatThrownBy(() -> disk.get("t", key(1))).hasMessageContaining("cannot be read");
    assertThat(write(new Change("t", key(2), key(2))).join()).isFalse();
    disk.close();
    disk = new SqliteDisk(folder, 20 << 20, loop, metrics);
    assertThat(disk.keys("t")).isEmpty();
    assertThat(folder.resolve("damaged.db")).exists();
  }

  @Test
  void whatWasSetAsideIsNeverReplacedAndItsLogFollowsIt() throws IOException {
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    for (String text : List.of("first", "second")) {
      disk.close();
      Files.writeString(file, text.repeat(1000));
      disk = new SqliteDisk(folder, 20 << 20, loop, metrics);
    }
    disk.close();
    // A crash between the two moves.
    Files.move(file, folder.resolve("damaged-3.db"));
    Files.writeString(Database.logOf(file), "log");
    disk = new SqliteDisk(folder, 20 << 20, loop, metrics);
    assertThat(folder.resolve("damaged.db")).hasContent("first".repeat(1000));
    assertThat(folder.resolve("damaged-2.db")).hasContent("second".repeat(1000));
    assertThat(folder.resolve("damaged-3.db-wal")).hasContent("log");
  }

  @Test
  void onlyOnePeerHoldsAFolder() throws IOException {
    try (FolderLock first = FolderLock.tryAcquire(folder)) {
      assertThat(first).isNotNull();
      assertThat(FolderLock.tryAcquire(folder)).isNull();
    }
    try (FolderLock again = FolderLock.tryAcquire(folder)) {
      assertThat(again).isNotNull();
    }
  }

  private void sql(String text) throws Exception {
    String url = "jdbc:sqlite:" + folder.resolve(SqliteDisk.FILE_NAME).toUri();
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute(text);
    }
  }

  @ParameterizedTest
  @CsvSource({"peer.db, true", "peer.db-wal, true", "peer.db, false", "peer.db-wal, false"})
  @DisabledOnOs(OS.WINDOWS)
  void noWriteIsConfirmedOnceAFileIsDeletedOrEmptied(String name, boolean deletes)
      throws IOException {
    assertThat(write(new Change("t", key(1), key(1))).join()).isTrue();
    disk.close();
    disk = new SqliteDisk(folder, 20 << 20, loop, metrics);
    if (deletes) {
      Files.delete(folder.resolve(name));
    } else {
      Files.write(folder.resolve(name), new byte[0]);
    }
    assertThat(write(new Change("t", key(2), key(2))).join()).isFalse();
    assertThat(disk.needsReopening()).isTrue();
  }

  @Test
  void aWriteThatThrowsIsAnswered() throws IOException {
    disk.close();
    Metrics failing =
        new Metrics(event -> {
          if (event.name().equals("disk_writes_failed")) {
            throw new OutOfMemoryError("unable to create native thread");
          }
        });
    disk = new SqliteDisk(folder, 1, loop, failing);
    assertThat(write(new Change("t", key(1), MEGABYTE)))
        .succeedsWithin(Duration.ofSeconds(10))
        .isEqualTo(false);
  }

  @Test
  void aDozenFalseVerdictsInARowProveNoDamage() throws Exception {
    disk.close();
    AtomicInteger rounds = new AtomicInteger();
    Damage.Examination unlucky =
        () -> {
          if (rounds.incrementAndGet() <= 12) {
            throw Damage.found("a read failed");
          }
        };
    assertThat(Damage.prove(folder.resolve(SqliteDisk.FILE_NAME), unlucky)).isEmpty();
  }

  @Test
  void aGarbledLogIsNotWaitedForAsZerosAre(@TempDir Path crashed) throws IOException {
    for (int row = 0; row < 9; row++) {
      assertThat(write(new Change("t", key(row), key(row))).join()).isTrue();
    }
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    byte[] log = Files.readAllBytes(Database.logOf(file));
    log[Database.PAGE_BYTES] ^= 1;
    Path copy = Files.copy(file, crashed.resolve(SqliteDisk.FILE_NAME));
    Files.write(Database.logOf(copy), log);
    long beganNanos = System.nanoTime();
    new SqliteDisk(crashed, 1 << 20, loop, metrics, Duration.ofMillis(500)).close();
    assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isLessThan(Duration.ofSeconds(20));
    assertThat(crashed.resolve("damaged.db-wal")).hasBinaryContent(log);
  }

  @Test
  void nothingIsSetAsideWhileBothFilesAreAllZeros() throws IOException {
    disk.close();
    Path file = folder.resolve(SqliteDisk.FILE_NAME);
    Files.write(file, new byte[1 << 16]);
    Files.write(Database.logOf(file), new byte[1 << 16]);
    assertThatThrownBy(() -> new SqliteDisk(folder, 1 << 20, loop, metrics, Duration.ZERO))
        .hasMessageContaining("only zeros");
    assertThat(SetAside.files(folder)).isEmpty();
  }
}
