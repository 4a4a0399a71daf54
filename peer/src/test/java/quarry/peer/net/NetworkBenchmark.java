package quarry.peer.net;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import quarry.wire.Message;

/**
 * Times messages between nodes in one process, on loopback. {@code scripts/bench-network} runs it.
 */
final class NetworkBenchmark extends NodeFixture {
  private static final int DIALLERS = 250;
  private static final Message SMALL = Node.message(ByteString.copyFrom(new byte[200]));
  private static final Message LARGE = Node.message(ByteString.copyFrom(new byte[16 << 20]));

  public static void main(String[] args) throws IOException {
    NetworkBenchmark benchmark = new NetworkBenchmark();
    benchmark.folder = Files.createDirectories(Path.of(args[0]));
    benchmark.found();
    benchmark.measure();
    benchmark.stop();
  }

  private void measure() throws IOException {
    Node a = listed("a");
    Node b = listed("b");
    Node hidden = unlisted("hidden");
    Node shy = unlisted("shy");
    for (Node node : new Node[] {hidden, shy}) {
      node.meet(b);
      node.announce("", b);
    }
    List<Node> diallers = new ArrayList<>();
    while (diallers.size() < DIALLERS) {
      diallers.add(unlisted("dialler" + diallers.size()));
    }
    for (int round = 0; round < 6; round++) {
      // A new one each time, to which all credentials are new.
      dials(diallers, a, listed("busy" + round));
    }
    for (String round : new String[] {"cold", "warm"}) {
      System.out.println(round);
      roundTrips("direct", a, b, 20_000, false);
      stream("direct", a, b, 400_000, SMALL);
      stream("two votes", a, b, 400_000, GlossaryTest.votes(1, 2));
      stream("ten votes", a, b, 100_000, GlossaryTest.votes(1, 2, 1, 2, 1, 2, 1, 2, 1, 2));
      roundTrips("relayed", shy, hidden, 3000, false);
      stream("relayed", shy, hidden, 10_000, SMALL);
      roundTrips("beside bulk", a, b, 500, true);
    }
  }

  /** All dial {@code busy} at once, while {@code witness} sends it one message after another. */
  private static void dials(List<Node> diallers, Node witness, Node busy) {
    Semaphore echoes = new Semaphore(0);
    witness.handler = (_, _) -> echoes.release();
    busy.handler = (_, _) -> busy.network.send(witness.id(), SMALL);
    witness.meet(busy);
    CountDownLatch left = new CountDownLatch(diallers.size());
    AtomicInteger failed = new AtomicInteger();
    long busyBefore = cpuNanos(busy);
    long diallersBefore = diallers.stream().mapToLong(NetworkBenchmark::cpuNanos).sum();
    long begun = System.nanoTime();
    for (Node dialler : diallers) {
      dialler.loop.execute(() ->
          dialler.network.meet(
              busy.contact(),
              _ -> left.countDown(),
              _ -> {
                failed.incrementAndGet();
                left.countDown();
              }));
    }
    long worst = 0;
    while (left.getCount() > 0) {
      long start = System.nanoTime();
      witness.loop.execute(() -> witness.network.send(busy.id(), SMALL));
      echoes.acquireUninterruptibly();
      worst = Math.max(worst, System.nanoTime() - start);
      LockSupport.parkNanos(10_000_000);
    }
    System.out.printf(
        "%d dials at once: %d ms, %d failed; the thread's CPU for one: %d us to accept, %d us to"
            + " dial; the worst round trip meanwhile %d ms%n",
        diallers.size(),
        (System.nanoTime() - begun) / 1_000_000,
        failed.get(),
        (cpuNanos(busy) - busyBefore) / 1000 / diallers.size(),
        (diallers.stream().mapToLong(NetworkBenchmark::cpuNanos).sum() - diallersBefore)
            / 1000
            / diallers.size(),
        worst / 1_000_000);
  }

  private static void roundTrips(String name, Node a, Node b, int count, boolean bulk) {
    Semaphore echoes = new Semaphore(0);
    Semaphore bulkRoom = new Semaphore(2);
    long[] bulkBytes = {0};
    a.handler = (_, _) -> echoes.release();
    b.handler =
        (_, message) -> {
          if (Packets.isSmall(message.getSerializedSize())) {
            b.network.send(a.id(), SMALL);
          } else {
            bulkBytes[0] += message.getSerializedSize();
            bulkRoom.release();
          }
        };
    long[] nanos = new long[count];
    long cpuBefore = cpuNanos(a) + cpuNanos(b);
    long begun = System.nanoTime();
    for (int i = 0; i < count; i++) {
      if (bulk && bulkRoom.tryAcquire()) {
        a.loop.execute(() -> a.network.send(b.id(), LARGE));
      }
      long start = System.nanoTime();
      a.loop.execute(() -> a.network.send(b.id(), SMALL));
      echoes.acquireUninterruptibly();
      nanos[i] = System.nanoTime() - start;
    }
    bulkRoom.acquireUninterruptibly(2);
    Arrays.sort(nanos);
    System.out.printf(
        "  %s, one at a time: round trip p50 %d us, p99 %d us; %s%n",
        name,
        nanos[count / 2] / 1000,
        nanos[count * 99 / 100] / 1000,
        bulk
            ? "bulk " + bulkBytes[0] * 1000 / (System.nanoTime() - begun) + " MB/s"
            : "CPU " + (cpuNanos(a) + cpuNanos(b) - cpuBefore) / 2000 / count + " us a message");
  }

  private static void stream(String name, Node a, Node b, int count, Message message) {
    Semaphore window = new Semaphore(1000);
    b.handler = (_, _) -> window.release();
    long cpuBefore = cpuNanos(a) + cpuNanos(b);
    long start = System.nanoTime();
    for (int sent = 0; sent < count; sent += 20) {
      window.acquireUninterruptibly(20);
      a.loop.execute(() -> {
        for (int i = 0; i < 20; i++) {
          a.network.send(b.id(), message);
        }
      });
    }
    window.acquireUninterruptibly(1000);
    System.out.printf(
        "  %s, in bursts of 20: %d a second; CPU %.1f us a message%n",
        name,
        count * 1_000_000_000L / (System.nanoTime() - start),
        (cpuNanos(a) + cpuNanos(b) - cpuBefore) / 1000.0 / count);
  }

  private static long cpuNanos(Node node) {
    return node.loop.call(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }
}
