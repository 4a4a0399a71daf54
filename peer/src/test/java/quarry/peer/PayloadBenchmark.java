package quarry.peer;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.core.identity.PeerId;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.wire.Payload;

/**
 * Times payloads between peer processes with a peer's JVM flags, on loopback. {@code
 * scripts/bench-payloads} runs it, and {@code scripts/bench-crowd} does with a slow line for each.
 */
final class PayloadBenchmark {
  /** Unless it is 0: how many network namespaces there are, each for one peer of a crowd. */
  private static final int CROWD = Integer.getInteger("crowd", 0);

  private static final int PEERS = CROWD > 0 ? CROWD : 9;
  private static final int KB = 1 << 10;
  private static final int MB = 1 << 20;

  /** A peer process, which makes and fetches payloads as the lines on its input say. */
  private record Child(Process process, BufferedReader out) {
    synchronized String ask(String line) {
      try {
        process.outputWriter().append(line).append('\n').flush();
        return out.readLine();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }

    /** Gives the holder and the names, ready for a fetch. */
    String make(int count, int size) {
      return ask("make " + count + " " + size);
    }

    /** The milliseconds of each fetch, in ascending order. */
    double[] fetch(String made, int pauseMs) {
      String times = ask("fetch " + pauseMs + " " + made);
      return Arrays.stream(times.split(" ")).mapToDouble(Double::parseDouble).sorted().toArray();
    }
  }

  public static void main(String[] args) throws Exception {
    if (args[0].equals("peer")) {
      serve(Path.of(args[1]), args[2]);
      return;
    }
    TestCooperative cooperative = TestCooperative.in(Files.createDirectories(Path.of(args[0])));
    List<Child> peers = new ArrayList<>();
    for (int i = 0; i < PEERS; i++) {
      List<String> command = new ArrayList<>(JvmFlags.forPeer());
      command.addFirst(ProcessHandle.current().info().command().orElseThrow());
      command.addAll(List.of(args).subList(1, args.length));
      command.addAll(List.of("-cp", System.getProperty("java.class.path")));
      command.addAll(List.of(PayloadBenchmark.class.getName(), "peer"));
      command.add(cooperative.join("owner" + i).folder().toString());
      command.add(CROWD > 0 ? "10.0.0." + (i + 1) : "127.0.0.1");
      command.addAll(0, CROWD > 0 ? List.of("ip", "netns", "exec", "p" + (i + 1)) : List.of());
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      peers.add(new Child(process, process.inputReader()));
      Address address = Address.parse(peers.getLast().out().readLine());
      cooperative.operator().setContacts(List.of(new Contact(address, null)));
    }
    Thread.sleep(3000);
    if (CROWD > 0) {
      crowd(peers, 64);
    } else {
      measure(peers);
    }
    for (Child peer : peers) {
      peer.process().destroyForcibly().waitFor();
    }
  }

  private static void measure(List<Child> peers) {
    Child a = peers.get(0);
    Child b = peers.get(1);
    for (String round : new String[] {"cold", "warm"}) {
      System.out.println(round);
      report("32 KB", b.fetch(a.make(200, 32 * KB), 5));
      report("2 MB", b.fetch(a.make(40, 2 * MB), 5));
      long startNanos = System.nanoTime();
      String large = a.make(1, 256 * MB);
      System.out.printf("  256 MB stored at %.0f MB/s%n", 256e9 / (System.nanoTime() - startNanos));
      a.ask("cost");
      b.ask("cost");
      System.out.printf("  256 MB fetched at %.0f MB/s%n", 256e3 / b.fetch(large, 0)[0]);
      System.out.printf("    sender: %s%n    receiver: %s%n", a.ask("cost"), b.ask("cost"));
      String small = a.make(50, 32 * KB);
      report("32 KB beside 256 MB", b.fetch("& " + a.make(1, 256 * MB) + " & " + small, 2));
      crowd(peers, 3);
    }
  }

  private static void crowd(List<Child> peers, int megabytes) {
    String file = peers.getFirst().make(1, megabytes * MB);
    double[] crowd =
        peers.stream()
            .skip(1)
            .map(peer ->
                CompletableFuture.supplyAsync(
                    () -> peer.ask("file " + file), task -> new Thread(task).start()))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .mapToDouble(Double::parseDouble)
            .sorted()
            .toArray();
    report(megabytes + " MB to " + crowd.length + " at once", crowd);
  }

  private static void report(String name, double[] ms) {
    System.out.printf(
        "  %s: median %.2f ms, most %.2f%n", name, ms[ms.length / 2], ms[ms.length - 1]);
  }

  private static void serve(Path folder, String host) throws Exception {
    Daemon daemon = Daemon.start(folder, DaemonOptions.dedicated(new Address(host, 0), 0));
    System.out.println(daemon.address());
    long[] before = costs();
    for (String line; (line = IO.readln()) != null; ) {
      String[] words = line.split(" ", 3);
      switch (words[0]) {
        case "make" ->
            IO.println(make(daemon, Integer.parseInt(words[1]), Integer.parseInt(words[2])));
        case "fetch" -> IO.println(fetch(daemon, words[2], Integer.parseInt(words[1])));
        case "file" -> IO.println(timeFile(daemon, words[1], words[2]));
        default -> {
          long[] now = costs();
          System.out.printf(
              "%d ms of CPU, %d ms in collections, heap %d MB%n",
              now[0] - before[0], now[1] - before[1], Runtime.getRuntime().totalMemory() >> 20);
          before = now;
        }
      }
    }
    daemon.close();
  }

  private static long[] costs() {
    return new long[] {
      ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis(),
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .mapToLong(GarbageCollectorMXBean::getCollectionTime)
          .sum()
    };
  }

  private static String make(Daemon daemon, int count, int size) throws IOException {
    StringBuilder made = new StringBuilder(daemon.profile().identity().peer().key().hex());
    for (int i = 0; i < count; i++) {
      Payload payload = daemon.payloadFiles().write(new Stamped(), size);
      made.append(' ').append(Hash.from(payload.getHash()).hex()).append(':').append(size);
    }
    return made.toString();
  }

  /** What stands between two ampersands is fetched in the background, and not timed. */
  private static String fetch(Daemon daemon, String made, int pauseMs) throws InterruptedException {
    if (made.startsWith("& ")) {
      String[] both = made.substring(2).split(" & ", 2);
      String[] large = both[0].split(" ", 2);
      Thread beside = Thread.ofPlatform().start(() -> timeOne(daemon, large[0], large[1]));
      String times = fetch(daemon, both[1], pauseMs);
      beside.join();
      return times;
    }
    String[] words = made.split(" ", -1);
    List<String> times = new ArrayList<>();
    for (int i = 1; i < words.length; i++) {
      Thread.sleep(pauseMs);
      times.add(String.valueOf(timeOne(daemon, words[0], words[i])));
    }
    return String.join(" ", times);
  }

  private static Payload parse(String name) {
    return Payload.newBuilder()
        .setHash(Hash.fromHex(name.substring(0, 64)).bytes())
        .setSize(Long.parseLong(name.substring(65)))
        .build();
  }

  /** Infinite if the fetch gives up. */
  private static double timeFile(Daemon daemon, String holder, String name) {
    long startNanos = System.nanoTime();
    List<PeerId> sources = List.of(new PeerId(Hash.fromHex(holder)));
    CompletableFuture<Payloads.Fetched> end = new CompletableFuture<>();
    daemon.call(peer ->
        peer.payloads()
            .fetchFiles(new Hash(1, 2, 3, 4), List.of(parse(name)), sources, end::complete));
    return end.join().missing().isEmpty()
        ? (System.nanoTime() - startNanos) / 1e6
        : Double.POSITIVE_INFINITY;
  }

  private static double timeOne(Daemon daemon, String holder, String name) {
    Payload payload = parse(name);
    long startNanos = System.nanoTime();
    PeerId from = new PeerId(Hash.fromHex(holder));
    if (!PayloadTransferTest.fetch(daemon, from, List.of(payload)).isEmpty()) {
      throw new AssertionError("a payload is missing");
    }
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** Endless bytes that cost nothing to make, and differ from any others. */
  private static final class Stamped implements ReadableByteChannel {
    @Override
    public int read(ByteBuffer into) {
      int bytes = into.remaining();
      into.putLong(System.nanoTime()).position(into.limit());
      return bytes;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
