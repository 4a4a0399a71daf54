package quarry.peer.disk;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static quarry.peer.Eventually.eventually;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.kernel.Disk.Change;
import quarry.peer.Metrics;

/** A database knows a restart from each way of putting a backup in its place. */
class StampsTest {
  private static final List<Change> ROW =
      List.of(new Change("t", ByteString.EMPTY, ByteString.EMPTY));

  private final Metrics metrics = new Metrics(_ -> {});
  private Path data;
  private Path backup;

  @BeforeEach
  void makeFolders(@TempDir Path parent) throws IOException {
    data = Files.createDirectory(parent.resolve("data"));
    backup = parent.resolve("backup");
  }

  @Test
  void restartsAndARenamedFolderKeepTheLineage() throws IOException {
    assertThat(run(data)).isZero();
    assertThat(run(data)).isZero();
    assertThat(run(Files.move(data, backup))).isZero();
    assertThat(metrics.counter("disk_restored")).isZero();
    assertThat(stamps(backup)).hasSize(1);
  }

  @Test
  void aCopyWithAllItsAttributesGetsANewLineageOnce() throws IOException {
    run(data);
    awaitATick();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, backup.resolve(data.relativize(file)), COPY_ATTRIBUTES);
      }
    }
    long lineage = run(backup);
    assertThat(lineage).isNotZero();
    assertThat(run(backup)).isEqualTo(lineage);
    assertThat(metrics.counter("disk_restored")).isOne();
  }

  @Test
  void aDatabaseThatIsWrittenBackInPlaceGetsANewLineageEachTime() throws IOException {
    run(data);
    Path file = data.resolve(SqliteDisk.FILE_NAME);
    byte[] old = Files.readAllBytes(file);
    long first = run(data);
    Files.write(file, old);
    long second = run(data);
    Files.write(file, old);
    assertThat(List.of(first, second, run(data))).doesNotHaveDuplicates();
  }

  @Test
  void aPledgeOutdatesTheBackupsOfARunningPeerBeforeItIsReported() throws IOException {
    try (SqliteDisk disk = open(data)) {
      for (int i = 0; i < 2; i++) {
        Path earlier = stamps(data).getFirst();
        CompletableFuture<Boolean> outdated = new CompletableFuture<>();
        disk.pledge(ROW, written -> outdated.complete(written && !Files.exists(earlier)));
        assertThat(outdated.join()).isTrue();
      }
    }
    assertThat(run(data)).isZero();
  }

  @Test
  void aPledgeFailsIfTheStampCannotBeReplaced() throws IOException {
    try (SqliteDisk disk = open(data)) {
      Files.createFile(
          Files.move(data.resolve(Stamps.FOLDER_NAME), backup)
              .resolveSibling("data")
              .resolve(Stamps.FOLDER_NAME));
      CompletableFuture<Boolean> written = new CompletableFuture<>();
      disk.pledge(ROW, written::complete);
      assertThat(written.join()).isFalse();
      write(disk);
    }
  }

  @Test
  void aRehearsalFailsForAsLongAsNoStampCanBeMade() throws IOException {
    try (SqliteDisk disk = open(data)) {
      List<Path> before = stamps(data);
      assertThat(rehearse(disk)).isTrue();
      assertThat(stamps(data)).isEqualTo(before);
      Path folder = data.resolve(Stamps.FOLDER_NAME);
      Files.move(folder, backup);
      Files.createFile(folder);
      assertThat(List.of(rehearse(disk), rehearse(disk))).containsOnly(false);
      Files.delete(folder);
      assertThat(rehearse(disk)).isTrue();
    }
    assertThat(run(data)).isZero();
  }

  private static boolean rehearse(SqliteDisk disk) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    disk.rehearse(ROW, done::complete);
    return done.join();
  }

  @Test
  void whatOthersPutBesideTheStampIsLeftAlone() throws IOException {
    Path foreign = Files.createDirectories(data.resolve(Stamps.FOLDER_NAME).resolve("@eaDir/a"));
    assertThat(run(data)).isZero();
    assertThat(run(data)).isZero();
    assertThat(foreign).exists();
    assertThat(stamps(data)).hasSize(2);
  }

  @Test
  void aChangeOfModeIsNoRestoreButAMissingStampIs() throws IOException {
    run(data);
    Path stamp = stamps(data).getFirst();
    assumeThat(Files.getAttribute(stamp, "creationTime"))
        .as("this file system keeps times of birth")
        .isNotEqualTo(Files.getLastModifiedTime(stamp));
    awaitATick();
    assertThat(stamp.toFile().setExecutable(true)).isTrue();
    assertThat(run(data)).isZero();
    Files.delete(stamps(data).getFirst());
    assertThat(run(data)).isNotZero();
  }

  /** The stamp is on the drive, and the database does not name it. */
  @ParameterizedTest(name = "after {0} starts")
  @ValueSource(ints = {0, 1})
  void aCutBeforeTheStampIsNamedIsNoRestore(int starts) throws Exception {
    if (starts > 0) {
      run(data);
    }
    for (int cuts = 0; cuts < 2; cuts++) {
      Stamps stamps;
      try (Database database = database()) {
        stamps = new Stamps(data, database);
      }
      assertThatThrownBy(stamps::renew).isInstanceOf(SQLException.class);
    }
    assertThat(run(data)).isZero();
    assertThat(stamps(data)).hasSize(1);
  }

  @Test
  void aCutBeforeTheLastStampIsGoneIsNoRestore() throws IOException {
    run(data);
    Path last = stamps(data).getFirst();
    run(data);
    Files.createFile(last);
    assertThat(run(data)).isZero();
    assertThat(last).doesNotExist();
  }

  @Test
  void aCutInTheStartAfterARestoreDoesNotHideIt() throws Exception {
    database().close();
    Path file = data.resolve(SqliteDisk.FILE_NAME);
    byte[] unstamped = Files.readAllBytes(file);
    run(data);
    Files.write(file, unstamped);
    Stamps stamps;
    try (Database database = database()) {
      stamps = new Stamps(data, database);
    }
    assertThatThrownBy(stamps::renew).isInstanceOf(SQLException.class);
    assertThat(run(data)).isNotZero();
  }

  /** No test can change a file's time of birth, so this one changes the database's note of it. */
  @Test
  void aTimeOfBirthThatAPowerCutHasSpoiltIsNoRestore() throws Exception {
    run(data);
    try (Database database = database()) {
      byte[] row = database.get("disk_stamp_1", ByteString.EMPTY).toByteArray();
      ByteBuffer.wrap(row).putLong(Long.BYTES, 1);
      var change = new Change("disk_stamp_1", ByteString.EMPTY, ByteString.copyFrom(row));
      database.commit(List.of(change), Long.MAX_VALUE);
    }
    assertThat(run(data)).isZero();
  }

  private Database database() throws IOException, SQLException {
    SqliteLibrary.load();
    Database database = new Database(data.resolve(SqliteDisk.FILE_NAME));
    database.prepareToWrite();
    return database;
  }

  private static void awaitATick() {
    long nowMs = System.currentTimeMillis();
    eventually("the file system's clock ticks", () -> System.currentTimeMillis() > nowMs + 50);
  }

  private long run(Path folder) throws IOException {
    try (SqliteDisk disk = open(folder)) {
      write(disk);
      return disk.lineage();
    }
  }

  private SqliteDisk open(Path folder) throws IOException {
    return new SqliteDisk(folder, 20 << 20, Runnable::run, metrics);
  }

  private static void write(SqliteDisk disk) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    disk.write(ROW, done::complete);
    assertThat(done.join()).isTrue();
  }

  private static List<Path> stamps(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve(Stamps.FOLDER_NAME))) {
      return files.toList();
    }
  }

  @ParameterizedTest(name = "the log fits the backup: {0}")
  @ValueSource(booleans = {false, true})
  void aBackupThatIsUnpackedOverACrashedFolderOpensAndIsNoticed(boolean fits) throws IOException {
    run(data);
    awaitATick();
    copyOver(data, backup);
    Path file = data.resolve(SqliteDisk.FILE_NAME);
    byte[] log = {};
    for (int run = fits ? 1 : 0; run < 2; run++) {
      try (SqliteDisk disk = open(data)) {
        for (int i = 0; i < (run == 0 ? 200 : 20); i++) {
          CompletableFuture<Boolean> done = new CompletableFuture<>();
          ByteString key = ByteString.copyFromUtf8((run + "-" + i).repeat(100));
          disk.write(List.of(new Change("later", key, key)), done::complete);
          assertThat(done.join()).isTrue();
        }
        log = Files.readAllBytes(Database.logOf(file));
      }
    }
    Files.write(Database.logOf(file), log);
    copyOver(backup, data);
    try (SqliteDisk disk = open(data)) {
      assertThat(disk.keys("t")).hasSize(1);
      assertThat(disk.keys("later")).hasSize(fits ? 20 : 0);
      assertThat(disk.lineage()).isNotZero();
    }
    assertThat(metrics.counter("disk_damaged")).isZero();
  }

  private static void copyOver(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = to.resolve(from.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.write(copy, Files.readAllBytes(file));
      }
    }
  }
}
