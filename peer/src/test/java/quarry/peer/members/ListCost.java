package quarry.peer.members;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import quarry.core.identity.Certificates;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.identity.Trust;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.Heap;
import quarry.core.kernel.Monitor;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.members.Membership;
import quarry.core.members.Rosters;
import quarry.model.Hash;
import quarry.peer.keys.Ed25519Key;
import quarry.wire.Charter;
import quarry.wire.MemberCertificate;
import quarry.wire.Message;

/**
 * Measures what a list of 30,000 costs one peer with real keys and encoded messages: the CPU time
 * to copy it, its memory, and the time of a query. Run it with the flags of a peer's JVM.
 */
final class ListCost {
  private static final int PEERS = 30_000;

  private record Letter(boolean toJoiner, ByteString bytes) {}

  private final Ed25519Key root = Ed25519Key.generate();
  private final Charter charter =
      Certificates.charter(root, Certificates.newCharter(root.publicKey(), "cost").build());
  private final ArrayDeque<Letter> mail = new ArrayDeque<>();
  private final Still joinersClock = new Still();

  private ListCost() {}

  public static void main(String[] args) throws InvalidProtocolBufferException {
    long emptyBytes = usedHeapBytes();
    Members list = new ListCost().join();
    System.out.printf("%d peers take %d MB%n", list.size(), (usedHeapBytes() - emptyBytes) >> 20);
    time("closest 8", key -> list.closest(key, 8, _ -> true));
    time("closest 8 across campuses", key -> list.closestAcrossCampuses(key, 8, _ -> true));
    time("sample 4", _ -> list.sample(4, _ -> true));
  }

  private Members join() throws InvalidProtocolBufferException {
    Rosters enrolled = new Rosters();
    Signer first = newSigner(0);
    enrolled.enrol(first, presence(0));
    for (int i = 1; i < PEERS; i++) {
      enrolled.enrol(newSigner(i), presence(i));
    }
    Signer last = newSigner(PEERS);
    Membership source = new Membership(env(first, last, true), enrolled);
    Membership joiner = new Membership(env(last, first, false), new Rosters());
    source.start(presence(0), List.of());
    joiner.start(presence(PEERS), List.of());
    joiner.introduce(new Member(first.identity(), presence(0)));
    long totalNs = 0;
    long longestNs = 0;
    long bytes = 0;
    while (!joiner.members().settled()) {
      long beganNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      Letter letter = mail.poll();
      if (letter == null) {
        joinersClock.runNextTimer();
      } else if (letter.toJoiner()) {
        joiner.receive(first.identity(), Message.parseFrom(letter.bytes()).getMembers());
        bytes += letter.bytes().size();
      } else {
        source.receive(last.identity(), Message.parseFrom(letter.bytes()).getMembers());
        continue;
      }
      long tookNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beganNs;
      totalNs += tookNs;
      longestNs = Math.max(longestNs, tookNs);
    }
    System.out.printf(
        "joined with %d MB and %d ms of CPU, at most %d ms at a time%n",
        bytes >> 20, totalNs / 1_000_000, longestNs / 1_000_000);
    return joiner.members();
  }

  private static void time(String query, Consumer<Hash> run) {
    SplittableRandom random = new SplittableRandom(1);
    long beganNs = System.nanoTime();
    for (int i = 0; i < 100_000; i++) {
      run.accept(new Hash(random.nextLong(), random.nextLong(), 0, 0));
    }
    System.out.printf("%s: %.1f us%n", query, (System.nanoTime() - beganNs) / 1e8);
  }

  private static long usedHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static Member.Presence presence(int index) {
    return new Member.Presence("192.0.2." + index % 256 + ":7420", List.of(), index % 4 == 0);
  }

  private Signer newSigner(int index) {
    Ed25519Key owner = Ed25519Key.generate();
    Ed25519Key machine = Ed25519Key.generate();
    var body =
        MemberCertificate.Body.newBuilder()
            .setOwnerKey(owner.publicKey().bytes())
            .setName("member " + index)
            .setCampus("campus " + index % 11)
            .setExpiresMs(Long.MAX_VALUE);
    MemberCertificate member = Certificates.member(root, body.build());
    return new Signer(machine, Certificates.machine(owner, member, machine.publicKey()));
  }

  private Env env(Signer self, Signer other, boolean toJoiner) {
    Still still = toJoiner ? new Still() : joinersClock;
    var signatures = new Signatures(root.publicKey(), Ed25519Key.VERIFIER, 4096);
    return new Env(
        self,
        new Trust(signatures, charter, still::wallMs),
        still,
        (to, message) -> {
          if (to.equals(other.identity().peer())) {
            mail.add(new Letter(toJoiner, message.toByteString()));
          }
        },
        still,
        null,
        null,
        Heap.ENDLESS,
        new SplittableRandom(1),
        still);
  }

  /** Surroundings in which timers fire only when told to, and nothing is stored or counted. */
  private static final class Still implements Clock, Disk, Monitor {
    private record Due(long atMs, Runnable action) {}

    private final PriorityQueue<Due> timers =
        new PriorityQueue<>(Comparator.comparingLong(Due::atMs));
    private long nowMs;

    void runNextTimer() {
      Due next = timers.remove();
      nowMs = next.atMs;
      next.action.run();
    }

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public long wallMs() {
      return System.currentTimeMillis();
    }

    @Override
    public Timer after(long delayMs, Runnable action) {
      Due due = new Due(nowMs + delayMs, action);
      timers.add(due);
      return () -> timers.remove(due);
    }

    @Override
    public ByteString get(String table, ByteString key) {
      return null;
    }

    @Override
    public List<ByteString> keys(String table) {
      return List.of();
    }

    @Override
    public void write(List<Change> changes, Consumer<Boolean> done) {}

    @Override
    public boolean hasRoom() {
      return true;
    }

    @Override
    public long freeBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public long lineage() {
      return 0;
    }

    @Override
    public void count(String name, long amount) {}

    @Override
    public void gauge(String name, long level) {}

    @Override
    public void event(String name, String detail) {}
  }
}
