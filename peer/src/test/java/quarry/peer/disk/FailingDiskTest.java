package quarry.peer.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.core.blobs.Chunks;
import quarry.core.kernel.Disk.Change;
import quarry.peer.DiskFaults;
import quarry.peer.Metrics;
import quarry.wire.Payload;

/** Whichever call fails, and however, a sound database or payload is there afterwards. */
@EnabledOnOs(OS.LINUX)
public class FailingDiskTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final byte[] BYTES = new byte[9000];

  static {
    new Random(1).nextBytes(BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        SoundDatabase.class,
        RestoredDatabase.class,
        Payloads.class,
        OldBlobs.class,
        StaleHandles.class,
        BadSector.class,
        ZerosInTheLog.class,
        ZerosAtAStart.class,
        ZerosInAShrinkingFile.class,
        ZerosInAPayload.class
      })
  void nothingIsLostOrMistaken(Class<?> episode, @TempDir Path scratch) throws Exception {
    DiskFaults.run(episode, scratch);
  }

  @Test
  void aPageThatIsReadAsZerosIsNotWrittenBack(@TempDir Path scratch) throws Exception {
    DiskFaults.run(SilentZeros.class, scratch);
  }

  @Test
  void aReadThatHangsIsGivenUp(@TempDir Path scratch) throws Exception {
    DiskFaults.run(HungRead.class, scratch);
  }

  private static SqliteDisk open(Path folder) throws IOException {
    return new SqliteDisk(folder, 1 << 30, Runnable::run, new Metrics(_ -> {}), Duration.ZERO);
  }

  private static boolean pledge(SqliteDisk disk, String table, ByteString value) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    disk.pledge(List.of(new Change(table, KEY, value)), done::complete);
    return done.join();
  }

  /** As after a crash: one row is only in the log. */
  public static final class SoundDatabase implements DiskFaults.Episode {
    private final Path folder;
    private ByteString logged = KEY;
    private boolean hasPledged;
    private int round;

    public SoundDatabase(Path folder) throws IOException {
      this.folder = folder;
      try (SqliteDisk disk = open(folder)) {
        assertThat(pledge(disk, "old", ByteString.copyFrom(BYTES))).isTrue();
        assertThat(pledge(disk, "logged", logged)).isTrue();
      }
    }

    @Override
    public void act() throws IOException {
      try (FolderLock _ = requireNonNull(FolderLock.tryAcquire(folder));
          SqliteDisk disk = open(folder)) {
        check(disk);
        hasPledged = pledge(disk, "pledged", logged);
      }
      assertThat(SqliteDisk.countRows(folder, "old")).isOne();
    }

    private void check(SqliteDisk disk) {
      assertThat(disk.lineage()).isZero();
      assertThat(disk.keys("old")).containsExactly(KEY);
      assertThat(disk.get("old", KEY)).isEqualTo(ByteString.copyFrom(BYTES));
      assertThat(disk.get("logged", KEY)).isEqualTo(logged);
    }

    @Override
    public void verify() throws IOException {
      Path file = folder.resolve(SqliteDisk.FILE_NAME);
      byte[] pages;
      byte[] log;
      try (SqliteDisk disk = open(folder)) {
        check(disk);
        assertThat(!hasPledged || logged.equals(disk.get("pledged", KEY))).isTrue();
        hasPledged = false;
        logged = ByteString.copyFromUtf8("round " + round++);
        assertThat(pledge(disk, "logged", logged)).isTrue();
        pages = Files.readAllBytes(file);
        log = Files.readAllBytes(Database.logOf(file));
      }
      Files.write(file, pages);
      Files.write(Database.logOf(file), log);
      assertThat(SetAside.files(folder)).isEmpty();
    }
  }

  /** A backup must not pass for the original because its stamps could not be seen. */
  public static final class RestoredDatabase implements DiskFaults.Episode {
    private final Path folder;
    private final byte[] backup;

    public RestoredDatabase(Path folder) throws IOException {
      this.folder = folder;
      open(folder).close();
      backup = Files.readAllBytes(folder.resolve(SqliteDisk.FILE_NAME));
    }

    @Override
    public void act() throws IOException {
      try (SqliteDisk disk = open(folder)) {
        assertThat(disk.lineage()).isNotZero();
      }
    }

    @Override
    public void verify() throws IOException {
      try (SqliteDisk disk = open(folder)) {
        assertThat(pledge(disk, "vote", KEY)).isTrue();
      }
      assertThat(SetAside.files(folder)).isEmpty();
      Files.write(folder.resolve(SqliteDisk.FILE_NAME), backup);
    }
  }

  public static final class Payloads implements DiskFaults.Episode {
    private static final byte[] OTHER = Arrays.copyOf(BYTES, 5000);

    private final Path folder;
    private final Payload kept;
    private PayloadFiles files;
    private List<Payload> synced = List.of();

    public Payloads(Path folder) throws IOException {
      this.folder = folder;
      files = new PayloadFiles(folder);
      kept = write(BYTES);
      files.sync(kept);
    }

    private Payload write(byte[] bytes) throws IOException {
      return files.write(Channels.newChannel(new ByteArrayInputStream(bytes)), bytes.length);
    }

    @Override
    public void act() throws IOException {
      files = new PayloadFiles(folder);
      files.setQuotaBytes(1 << 20);
      assertThat(files.list()).containsExactly(kept);
      try {
        assertReads(kept, BYTES);
      } finally {
        files.rereadUnreadable();
      }
      List<Payload> other = List.of(write(OTHER));
      files.syncAll(other);
      synced = other;
    }

    private void assertReads(Payload payload, byte[] bytes) throws IOException {
      ByteBuffer read = ByteBuffer.allocate(bytes.length);
      files.read(payload, 0, read);
      assertThat(read.array()).isEqualTo(bytes);
    }

    @Override
    public void verify() throws IOException {
      // Without a restart, and then after one.
      files.rereadUnreadable();
      assertReads(kept, BYTES);
      files = new PayloadFiles(folder);
      assertReads(kept, BYTES);
      for (Payload payload : synced) {
        assertReads(payload, OTHER);
      }
      synced = List.of();
      try (Stream<Path> all = Files.list(folder.resolve(PayloadFiles.FOLDER_NAME))) {
        for (Path file : all.filter(it -> it.toString().endsWith("-5000.1")).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  /**
   * The move of a job's code out of the database stops at each call, as if the power had failed.
   * The files that were not synced are lost then, since a start deletes them.
   */
  public static final class OldBlobs implements DiskFaults.Episode {
    private static final Chunks.Split CODE =
        Chunks.split("code", ByteString.copyFrom(Arrays.copyOf(BYTES, 3000)));
    private static final Chunks.Split INPUT = Chunks.split("input", KEY);

    private final Path folder;
    private final byte[] old;

    public OldBlobs(Path folder) throws IOException {
      this.folder = folder;
      try (SqliteDisk disk = open(folder)) {
        BlobMigrationTest.keepAsOf3(disk, KEY, CODE, INPUT);
      }
      old = Files.readAllBytes(folder.resolve(SqliteDisk.FILE_NAME));
    }

    @Override
    public void act() throws IOException {
      open(folder).close();
    }

    @Override
    public void verify() throws IOException {
      try (SqliteDisk disk = open(folder)) {
        BlobMigrationTest.assertMoved(disk, folder, KEY, CODE, INPUT);
      }
      assertThat(SetAside.files(folder)).isEmpty();
      Files.write(folder.resolve(SqliteDisk.FILE_NAME), old);
      try (Stream<Path> all = Files.list(folder.resolve(PayloadFiles.FOLDER_NAME))) {
        for (Path file : all.toList()) {
          Files.delete(file);
        }
      }
    }
  }

  /** A disk that fails as a whole is waited for. Handles that fail alone are opened again. */
  public static final class StaleHandles implements DiskFaults.Script {
    private static final int EROFS = 30;
    private static final int ESTALE = 116;

    @Override
    public void run(Path folder) throws Throwable {
      try (SqliteDisk disk = open(folder)) {
        DiskFaults.arm(folder, 0, DiskFaults.Spell.FOR_GOOD, EROFS);
        assertThat(pledge(disk, "t", KEY)).isFalse();
        DiskFaults.disarm();
        assertThat(pledge(disk, "t", KEY)).isTrue();
        assertThat(disk.needsReopening()).isFalse();

        DiskFaults.arm(folder.resolve(SqliteDisk.FILE_NAME), 0, DiskFaults.Spell.FOR_GOOD, ESTALE);
        assertThat(pledge(disk, "u", KEY)).isFalse();
        assertThat(disk.needsReopening()).isTrue();
        DiskFaults.disarm();
      }
      try (SqliteDisk disk = open(folder)) {
        assertThat(disk.keys("t")).containsExactly(KEY);
      }
    }
  }

  /** A page that can never be read, on a disk that otherwise works, is damage like any other. */
  public static final class BadSector implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      for (int page : List.of(0, 3)) {
        try (SqliteDisk disk = open(folder)) {
          assertThat(pledge(disk, "t", ByteString.copyFrom(BYTES))).isTrue();
        }
        DiskFaults.arm(
            folder.resolve(SqliteDisk.FILE_NAME),
            page,
            DiskFaults.Spell.FOR_GOOD,
            DiskFaults.BAD_SECTOR);
        try (SqliteDisk disk = open(folder)) {
          assertThat(disk.keys("t")).isEmpty();
          assertThat(disk.lineage()).isNotZero();
        }
        DiskFaults.disarm();
      }
      assertThat(folder.resolve("damaged-2.db")).isNotEmptyFile();
    }
  }

  /** The second page says what each other page is for, and SQLite changes it unchecked. */
  public static final class SilentZeros implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      try (SqliteDisk disk = open(folder)) {
        assertThat(pledge(disk, "t", ByteString.copyFrom(BYTES))).isTrue();
      }
      try (SqliteDisk disk = open(folder)) {
        DiskFaults.arm(
            folder.resolve(SqliteDisk.FILE_NAME), 1, DiskFaults.Spell.FOR_GOOD, DiskFaults.ZEROS);
        boolean _ = pledge(disk, "u", ByteString.copyFrom(BYTES));
        DiskFaults.disarm();
      }
      try (SqliteDisk disk = open(folder)) {
        assertThat(disk.keys("t")).as("the earlier row").containsExactly(KEY);
      }
    }
  }

  public static final class HungRead implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      try (SqliteDisk disk = open(folder)) {
        DiskFaults.arm(folder, 0, DiskFaults.Spell.FOR_GOOD, DiskFaults.HANG);
        boolean ended =
            CompletableFuture.supplyAsync(() -> disk.keys("t"))
                .handle((_, _) -> true)
                .completeOnTimeout(false, 17, TimeUnit.SECONDS)
                .join();
        DiskFaults.disarm();
        assertThat(ended).as("the read has ended soon after its alarm").isTrue();
      }
    }
  }

  private static void readZeros(Path file, DiskFaults.Spell spell) throws Throwable {
    DiskFaults.arm(file, DiskFaults.EVERY_PAGE, spell, DiskFaults.ZEROS);
  }

  private static void assertHas(Path folder, String table) throws IOException {
    try (SqliteDisk disk = open(folder)) {
      assertThat(disk.get(table, KEY)).isEqualTo(ByteString.copyFrom(BYTES));
      assertThat(disk.lineage()).isZero();
    }
    assertThat(SetAside.files(folder)).isEmpty();
  }

  /** Closing moves the log into the file. */
  public static final class ZerosInTheLog implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      for (DiskFaults.Spell spell :
          List.of(DiskFaults.Spell.FOR_GOOD, DiskFaults.Spell.FOR_GOOD_ON_THAT_CALL)) {
        try (SqliteDisk disk = open(folder)) {
          assertThat(pledge(disk, spell.name(), ByteString.copyFrom(BYTES))).isTrue();
          readZeros(Database.logOf(folder.resolve(SqliteDisk.FILE_NAME)), spell);
        }
        DiskFaults.disarm();
        assertHas(folder, spell.name());
      }
    }
  }

  /** After a crash, the file or its log reads as zeros for a second. */
  public static final class ZerosAtAStart implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      SoundDatabase crashed = new SoundDatabase(folder);
      crashed.verify();
      Path file = folder.resolve(SqliteDisk.FILE_NAME);
      for (Path zeroed : List.of(Database.logOf(file), file)) {
        readZeros(zeroed, DiskFaults.Spell.FOR_GOOD);
        FutureTask<SqliteDisk> start =
            new FutureTask<>(
                () -> new SqliteDisk(folder, 1 << 30, Runnable::run, new Metrics(_ -> {})));
        Thread.ofPlatform().start(start).join(1_000);
        DiskFaults.disarm();
        start.get().close();
        crashed.verify();
      }
      byte[] log = Files.readAllBytes(Database.logOf(file));
      DiskFaults.arm(Database.logOf(file), 1, DiskFaults.Spell.FOR_GOOD, DiskFaults.ZEROS);
      try (SqliteDisk disk = open(folder)) {
        DiskFaults.disarm();
        assertThat(disk.keys("old")).containsExactly(KEY);
        assertThat(disk.lineage()).as("after zeros that last").isNotZero();
      }
      assertThat(folder.resolve("damaged.db-wal")).hasBinaryContent(log);
    }
  }

  /** The last page of a row is moved into a gap, and nothing in it shows that it is false. */
  public static final class ZerosInAShrinkingFile implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      Path file = folder.resolve(SqliteDisk.FILE_NAME);
      try (SqliteDisk disk = open(folder)) {
        assertThat(pledge(disk, "gap", ByteString.copyFrom(new byte[5 << 20]))).isTrue();
        assertThat(pledge(disk, "t", ByteString.copyFrom(BYTES))).isTrue();
      }
      int lastPage = (int) (Files.size(file) / Database.PAGE_BYTES) - 1;
      try (SqliteDisk disk = open(folder)) {
        DiskFaults.arm(file, lastPage, DiskFaults.Spell.FOR_GOOD, DiskFaults.ZEROS);
        disk.write(List.of(new Change("gap", KEY, null)), _ -> {});
      }
      DiskFaults.disarm();
      assertHas(folder, "t");
    }
  }

  public static final class ZerosInAPayload implements DiskFaults.Script {
    @Override
    public void run(Path folder) throws Throwable {
      Payloads payloads = new Payloads(folder);
      readZeros(
          requireNonNull(payloads.files.locate(payloads.kept)).file(), DiskFaults.Spell.FOR_GOOD);
      assertThatThrownBy(() -> payloads.assertReads(payloads.kept, BYTES))
          .isInstanceOf(IOException.class);
      DiskFaults.disarm();
      payloads.verify();
    }
  }
}
