package quarry.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.kernel.Parts;
import quarry.core.kernel.PayloadDisk;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.model.PayloadHash;
import quarry.peer.Metrics;
import quarry.sim.world.Machine;
import quarry.sim.world.Program;
import quarry.sim.world.World;
import quarry.wire.Payload;

/** What the protocols count on holds for the real disk as it does for the simulated one. */
class PayloadDiskContractTest {
  abstract static class Contract implements PayloadDisk.Listener {
    final List<Payload> lost = new ArrayList<>();
    PayloadDisk disk;

    /** Runs the peer's thread. */
    abstract void runUntil(BooleanSupplier condition) throws Exception;

    /** Lets the delayed chores run, and gives what a start after a crash would then find. */
    abstract List<Payload> survivors() throws Exception;

    abstract void breakWrites() throws IOException;

    abstract void spoil(Payload payload) throws IOException;

    @Test
    void whatWasConfirmedAndNotDeletedSinceOutlivesACrash() throws Exception {
      Random random = new Random(1);
      Set<Payload> confirmed = new HashSet<>();
      for (int i = 0; i < 100; i++) {
        int which = random.nextInt(10);
        if (random.nextInt(3) == 0) {
          disk.delete(payload(which));
          confirmed.remove(payload(which));
        } else {
          confirmed.add(keep(which));
        }
      }
      assertThat(survivors()).isNotEmpty().containsExactlyInAnyOrderElementsOf(confirmed);
    }

    @Test
    void everyCallIsAnsweredWhileWritesFail() throws Exception {
      breakWrites();
      assertThat(this.<Written>answer(done -> disk.put(payload(1), bytes(1), done)))
          .isEqualTo(Written.FULL);
      assertThat(this.<Written>answer(done -> disk.write(Parts.of(payload(2), 0), bytes(2), done)))
          .isEqualTo(Written.FULL);
      assertThat(this.<Boolean>answer(disk::rehearse)).isFalse();
      assertThat(syncs(payload(1))).isFalse();
    }

    @Test
    void aSpoiltCopyIsReportedAndNeverConfirmed() throws Exception {
      Payload payload = keep(1);
      spoil(payload);
      assertThat(syncs(payload)).isFalse();
      assertThat(lost).containsExactly(payload);
    }

    Payload keep(int which) throws Exception {
      assertThat(this.<Written>answer(done -> disk.put(payload(which), bytes(which), done)))
          .isEqualTo(Written.STORED);
      assertThat(syncs(payload(which))).isTrue();
      return payload(which);
    }

    private boolean syncs(Payload payload) throws Exception {
      return this.<Boolean>answer(done -> disk.syncNow(List.of(payload), done));
    }

    private <T> T answer(Consumer<Consumer<T>> call) throws Exception {
      List<T> answers = new ArrayList<>();
      call.accept(answers::add);
      assertThat(answers).as("no answer comes inside the call").isEmpty();
      runUntil(() -> !answers.isEmpty());
      assertThat(answers).hasSize(1);
      return answers.getFirst();
    }

    private static ByteString bytes(int which) {
      return ByteString.copyFromUtf8((which + " ").repeat(3000));
    }

    private static Payload payload(int which) {
      return PayloadHash.of(bytes(which).asReadOnlyByteBuffer());
    }

    @Override
    public void lost(Payload payload) {
      lost.add(payload);
    }

    @Override
    public void made(Payload payload) {}

    @Override
    public void roomShrank() {}

    @Override
    public void makeRoom(long bytes) {}
  }

  @Nested
  class Simulated extends Contract {
    private final World world = new World(1);
    private final Machine machine = world.addMachine(0);

    @BeforeEach
    void start() {
      machine.<Program>boot(_ -> (_, _) -> {});
      disk = machine.env().payloadDisk();
      disk.start(this);
    }

    @Override
    void runUntil(BooleanSupplier condition) {
      world.runUntil(condition, 10_000);
    }

    @Override
    List<Payload> survivors() {
      machine.crash();
      machine.restart();
      return disk.start(this).stream().map(PayloadDisk.Found::payload).toList();
    }

    @Override
    void breakWrites() {
      machine.disk().payloads().setFull(true);
    }

    @Override
    void spoil(Payload payload) {
      machine.disk().payloads().damage(payload);
    }
  }

  @Nested
  class Real extends Contract {
    @TempDir Path folder;
    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final ExecutorService chores = Executors.newSingleThreadExecutor();
    private final Semaphore delay = new Semaphore(0);
    private FilePayloadDisk real;

    @BeforeEach
    void start() throws IOException {
      chores.execute(delay::acquireUninterruptibly);
      // So a failed write also throws an error on its thread.
      Metrics metrics =
          new Metrics(event -> {
            if (event.name().equals("disk_writes_failed")) {
              throw new OutOfMemoryError("unable to create native thread");
            }
          });
      real = new FilePayloadDisk(new PayloadFiles(folder), loop::add, metrics, chores);
      disk = real;
      disk.start(this);
    }

    @AfterEach
    void stop() throws IOException {
      delay.release();
      real.close();
    }

    @Test
    void aFolderThatIsDeletedIsNoticedUnaskedAndFilledAgain() throws Exception {
      Payload payload = keep(1);
      breakWrites();
      delay.release();
      real.tick();
      runUntil(() -> lost.contains(payload));
      keep(1);
      assertThat(survivors()).containsExactly(payload);
    }

    @Override
    void runUntil(BooleanSupplier condition) throws InterruptedException {
      while (!condition.getAsBoolean()) {
        Runnable next = loop.poll(20, TimeUnit.SECONDS);
        assertThat(next).as("a callback").isNotNull();
        next.run();
      }
    }

    @Override
    List<Payload> survivors() throws Exception {
      delay.release();
      chores.submit(() -> {}).get();
      return new PayloadFiles(folder).list();
    }

    @Override
    void breakWrites() throws IOException {
      for (Path file : files()) {
        Files.delete(file);
      }
      Files.delete(folder.resolve(PayloadFiles.FOLDER_NAME));
    }

    @Override
    void spoil(Payload payload) throws IOException {
      Files.write(files().getFirst(), new byte[(int) payload.getSize()]);
    }

    private List<Path> files() throws IOException {
      try (Stream<Path> files = Files.list(folder.resolve(PayloadFiles.FOLDER_NAME))) {
        return files.toList();
      }
    }
  }
}
