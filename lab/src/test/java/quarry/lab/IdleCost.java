package quarry.lab;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.cli.grid.JavaProcess;
import quarry.cli.grid.Scratch;
import quarry.core.identity.Certificates;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.kernel.Env;
import quarry.core.kernel.Heap;
import quarry.core.members.Member;
import quarry.core.members.Membership;
import quarry.core.members.Rosters;
import quarry.peer.Metrics;
import quarry.peer.disk.SqliteDisk;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Ed25519Key;
import quarry.peer.keys.MessageFile;
import quarry.peer.keys.Profile;
import quarry.peer.net.Host;
import quarry.peer.net.Limits;
import quarry.peer.net.Loop;
import quarry.peer.net.Receiver;
import quarry.peer.net.TlsNetwork;
import quarry.wire.Charter;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.CooperativeFile;
import quarry.wire.MemberCertificate;
import quarry.wire.Message;

/**
 * Measures the memory and CPU of a real idle peer, with its worker, that has copied a list of
 * 30,000 from this process. The other members refuse its dials, so it never stops looking for
 * links.
 */
final class IdleCost implements Receiver {
  private static final int PEERS = 30_000;
  private static final Duration WINDOW = Duration.ofSeconds(60);
  private static final int WINDOWS = 12;

  private final Loop loop;
  private final Membership membership;
  private final Address address;

  private IdleCost(Profile profile, Rosters rosters) throws IOException {
    Metrics metrics = new Metrics(_ -> {});
    loop = new Loop(metrics);
    Host host = new Host(profile.signer(), profile.trust(), loop, metrics, Limits.DEFAULT);
    TlsNetwork network = new TlsNetwork(host, profile.tlsKey(), this);
    address = network.bind(new Address("127.0.0.1", 0));
    Member.Presence presence = new Member.Presence(address.toString(), List.of(), true);
    rosters.enrol(profile.signer(), presence);
    SqliteDisk disk = new SqliteDisk(profile.folder(), 1 << 30, loop, metrics);
    SplittableRandom random = new SplittableRandom(1);
    Env env =
        new Env(
            host.signer(),
            host.trust(),
            loop,
            network,
            disk,
            null,
            null,
            Heap.ENDLESS,
            random,
            metrics);
    membership = new Membership(env, rosters);
    loop.execute(() -> {
      membership.start(presence, List.of());
      network.start();
    });
  }

  /** Takes the path of the {@code quarry} command. */
  public static void main(String[] args) throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch("quarry-idle");
        Socket deaf = new Socket()) {
      deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Path folder = scratch.folder();
      Cooperative cooperative = Cooperative.create(folder, "idle", _ -> {});
      IdleCost source =
          new IdleCost(join(cooperative, folder, "source"), crowd(folder, deaf.getLocalPort()));
      cooperative.setContacts(List.of(new Contact(source.address, null)));
      String profile = "--profile=" + join(cooperative, folder, "idle").folder();
      ProcessBuilder command =
          new ProcessBuilder(
                  args[0], "peer", profile, "--listen=127.0.0.1:0", "--dedicated", "--slots=4")
              .inheritIO();
      ProcessBuilder status = new ProcessBuilder(args[0], "volunteer", profile).inheritIO();
      Process peer = command.start();
      try {
        watch(peer.toHandle(), WINDOWS);
        status.start().waitFor();
        JavaProcess.kill(peer.toHandle());
        peer.waitFor();
        System.out.println("After a crash, with the list on disk:");
        peer = command.start();
        watch(peer.toHandle(), 1);
        status.start().waitFor();
      } finally {
        JavaProcess.kill(peer.toHandle());
        source.loop.close();
      }
    }
  }

  private static Profile join(Cooperative cooperative, Path folder, String name)
      throws IOException {
    Instant expires = Instant.now().plus(Duration.ofDays(365));
    return cooperative.invite(name, "campus 0", true, expires).join(folder.resolve(name));
  }

  private static Rosters crowd(Path folder, int port) throws IOException {
    CooperativeFile file =
        new MessageFile<>("cooperative", CooperativeFile.parser())
            .read(folder.resolve("cooperative.key"));
    Ed25519Key root = new Ed25519Key(file.getRootSeed());
    Rosters rosters = new Rosters();
    for (int i = 2; i < PEERS; i++) {
      Ed25519Key owner = Ed25519Key.generate();
      Ed25519Key machine = Ed25519Key.generate();
      var body =
          MemberCertificate.Body.newBuilder()
              .setOwnerKey(owner.publicKey().bytes())
              .setName("member " + i)
              .setCampus("campus " + i % 12)
              .setExpiresMs(Long.MAX_VALUE);
      MemberCertificate member = Certificates.member(root, body.build());
      rosters.enrol(
          new Signer(machine, Certificates.machine(owner, member, machine.publicKey())),
          new Member.Presence("127.0.0.1:" + port, List.of(), i % 4 == 0));
    }
    return rosters;
  }

  private static void watch(ProcessHandle peer, int windows)
      throws IOException, InterruptedException {
    long beforeMs = 0;
    for (int window = 1; window <= windows; window++) {
      Thread.sleep(WINDOW);
      long cpuMs = 0;
      ResidentPages together = new ResidentPages();
      StringBuilder each = new StringBuilder();
      for (ProcessHandle process : Stream.concat(Stream.of(peer), peer.descendants()).toList()) {
        cpuMs += process.info().totalCpuDuration().orElseThrow().toMillis();
        together.add(process);
        each.append("; ").append(new ResidentPages().add(process));
      }
      System.out.printf(
          "%3d s: %.2f%% of a core; together %s%s%n",
          window * WINDOW.toSeconds(),
          100.0 * (cpuMs - beforeMs) / WINDOW.toMillis(),
          together,
          each);
      beforeMs = cpuMs;
    }
  }

  /** Memory by Linux's page tables. A page of a file counts once, however many processes map it. */
  private static final class ResidentPages {
    private static final int PAGE_BYTES = 4096;
    private static final long PRESENT = 1L << 63;
    private static final long OF_FILE = 1L << 61;

    private final Set<String> filePages = new HashSet<>();
    private long privatePages;

    ResidentPages add(ProcessHandle process) throws IOException {
      Path folder = Path.of("/proc", "" + process.pid());
      try (FileChannel table = FileChannel.open(folder.resolve("pagemap"))) {
        for (String mapping : Files.readAllLines(folder.resolve("maps"))) {
          // Addresses, rights, offset, device, inode.
          String[] words = mapping.split(" ", -1);
          String[] range = words[0].split("-", -1);
          long first = page(range[0]);
          ByteBuffer flags = ByteBuffer.allocate((int) (page(range[1]) - first) * Long.BYTES);
          table.read(flags, first * Long.BYTES);
          flags.flip().order(ByteOrder.nativeOrder());
          for (long page = page(words[2]); flags.hasRemaining(); page++) {
            long kind = flags.getLong() & (PRESENT | OF_FILE);
            if (kind == PRESENT) {
              privatePages++;
            } else if (kind == (PRESENT | OF_FILE)) {
              filePages.add(words[3] + " " + words[4] + " " + page);
            }
          }
        }
      }
      return this;
    }

    private static long page(String hexAddress) {
      return Long.divideUnsigned(Long.parseUnsignedLong(hexAddress, 16), PAGE_BYTES);
    }

    @Override
    public String toString() {
      double mibPerPage = PAGE_BYTES / (double) (1 << 20);
      return "%.1f MiB (%.1f private)"
          .formatted((privatePages + filePages.size()) * mibPerPage, privatePages * mibPerPage);
    }
  }

  @Override
  public void receive(Identity from, Message message) {
    if (message.hasMembers()) {
      membership.receive(from, message.getMembers());
    }
  }

  @Override
  public void unreachable(PeerId peer) {
    membership.unreachable(peer);
  }

  @Override
  public void serve(Identity client, ClientRequest request, Consumer<ClientReply> reply) {
    reply.accept(ClientReply.getDefaultInstance());
  }

  @Override
  public Member find(PeerId peer) {
    return membership.members().find(peer);
  }

  @Override
  public void offer(Charter charter) {}
}
