package quarry.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk;
import quarry.model.PayloadHash;
import quarry.peer.Metrics;
import quarry.wire.Payload;

class PayloadFilesTest {
  @TempDir Path folder;

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private static Payload write(PayloadFiles files, byte[] bytes) throws IOException {
    return files.write(Channels.newChannel(new ByteArrayInputStream(bytes)), bytes.length);
  }

  private List<Path> onDisk() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve(PayloadFiles.FOLDER_NAME))) {
      return files.toList();
    }
  }

  @Test
  void aPayloadIsStoredOnceUnderTheNameThatAWorkerGivesIt() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    int chunk = PayloadHash.CHUNK_BYTES;
    for (int size : new int[] {5000, chunk, chunk + 1, 3 * chunk}) {
      byte[] bytes = bytes(size);
      Payload payload = write(files, bytes);
      assertThat(payload).isEqualTo(PayloadHash.of(ByteBuffer.wrap(bytes)));
      assertThat(write(files, bytes)).isEqualTo(payload);
      ByteBuffer tail = ByteBuffer.allocate(100);
      files.read(payload, size - 100, tail);
      assertThat(tail.array()).isEqualTo(Arrays.copyOfRange(bytes, size - 100, size));
    }
    assertThat(onDisk()).hasSize(4);
  }

  /** Only Windows can fail this. */
  @Test
  void aPayloadThatIsDeletedUnderItsReaderCanBeSavedAgain() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    Payload payload = write(files, bytes(5000));
    files.sync(payload);
    try (var reader = files.open(payload)) {
      try (FilePayloadDisk disk = new FilePayloadDisk(files, Runnable::run, new Metrics(_ -> {}))) {
        disk.delete(payload);
      }
      files.syncAll(List.of(write(files, bytes(5000))));
      assertThat(reader.read(ByteBuffer.allocate(6000))).isEqualTo(5000);
    }
    assertThat(onDisk()).hasSize(1);
  }

  @Test
  void aDamagedPayloadThatIsToBeSyncedIsNoFailedWrite() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    Metrics metrics = new Metrics(_ -> {});
    try (FilePayloadDisk disk = new FilePayloadDisk(files, Runnable::run, metrics)) {
      Payload payload = write(files, bytes(5000));
      Files.write(onDisk().getFirst(), new byte[5000]);
      CompletableFuture<Boolean> synced = new CompletableFuture<>();
      disk.syncNow(List.of(payload), synced::complete);
      assertThat(synced.join()).isFalse();
    }
    assertThat(metrics.events()).isEmpty();
  }

  @Test
  void aValueThatDoesNotFitBesideTheCacheHasRoomMadeForIt() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    List<Long> asked = new ArrayList<>();
    try (FilePayloadDisk disk = new FilePayloadDisk(files, Runnable::run, new Metrics(_ -> {}))) {
      disk.setQuotaBytes(100_000);
      Payload cached = write(files, bytes(70_000));
      disk.start(
          new PayloadDisk.Listener() {
            @Override
            public void makeRoom(long bytes) {
              asked.add(bytes);
              disk.delete(cached);
            }

            @Override
            public void made(Payload payload) {}

            @Override
            public void lost(Payload payload) {}

            @Override
            public void roomShrank() {}
          });
      assertThatThrownBy(() -> write(files, bytes(100_001))).hasMessageContaining("no room");
      Payload value = write(files, bytes(50_000));
      assertThat(files.list()).containsExactly(value);
      assertThat(asked).containsExactly(20_000L);
    }
  }

  @Test
  void aStreamThatEndsEarlyLeavesNothing() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    var in = Channels.newChannel(new ByteArrayInputStream(bytes(5000)));
    assertThatThrownBy(() -> files.write(in, 5001)).isInstanceOf(EOFException.class);
    assertThat(onDisk()).isEmpty();
  }

  @Test
  void onlyWhatWasSyncedIsTrustedAfterARestart() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    Payload synced = write(files, bytes(300_000));
    write(files, bytes(6000));
    files.sync(synced);
    PayloadFiles again = new PayloadFiles(folder);
    assertThat(again.list()).containsExactly(synced);
    assertThat(onDisk()).hasSize(1);
    ByteBuffer all = ByteBuffer.allocate(300_000);
    again.read(synced, 0, all);
    assertThat(all.array()).isEqualTo(bytes(300_000));
  }

  @Test
  void aDamagedFileIsDroppedAndNeverRead() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    Payload payload = write(files, bytes(300_000));
    files.sync(payload);
    byte[] content = Files.readAllBytes(onDisk().getFirst());
    content[290_000] ^= 1;
    Files.write(onDisk().getFirst(), content);
    PayloadFiles again = new PayloadFiles(folder);
    assertThatThrownBy(() -> again.read(payload, 0, ByteBuffer.allocate(10)))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(again.has(payload)).isFalse();
    assertThat(onDisk()).isEmpty();
  }

  @Test
  void aFileThatRotsWhileThePeerRunsIsDroppedToo() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    Payload forAWorker = write(files, bytes(6000));
    Payload forAPeer = write(files, bytes(7000));
    for (Path file : onDisk()) {
      Files.write(file, new byte[(int) Files.size(file)]);
    }
    assertThatThrownBy(() -> files.open(forAWorker)).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> files.read(Parts.of(forAPeer, 0), ByteBuffer.allocate(7000)))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(onDisk()).isEmpty();
  }

  /** The null device stands in for a drive that fails: Linux refuses to sync it. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatOnceFailedToSyncIsNeverBelieved() throws IOException {
    PayloadFiles files = new PayloadFiles(folder);
    Payload payload = write(files, bytes(6000));
    Path draft = onDisk().getFirst();
    Files.delete(draft);
    Files.createSymbolicLink(draft, Path.of("/dev/null"));
    assertThatThrownBy(() -> files.sync(payload)).isInstanceOf(IOException.class);
    Files.deleteIfExists(draft);
    Files.write(draft, bytes(6000));
    assertThatThrownBy(() -> files.syncAll(List.of(payload))).isInstanceOf(IOException.class);
    assertThat(new PayloadFiles(folder).list()).isEmpty();
  }
}
