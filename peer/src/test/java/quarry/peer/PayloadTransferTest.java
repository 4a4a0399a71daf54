package quarry.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.peer.disk.PayloadFiles;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Preferences;
import quarry.wire.Payload;
import quarry.wire.Submission;

/** Payloads between two real peers, through files and TLS. */
class PayloadTransferTest {
  private static final int MB = 1 << 20;

  @TempDir Path folder;
  private final List<Daemon> daemons = new ArrayList<>();
  private Daemon holder;
  private Daemon asker;

  @BeforeEach
  void startTwo() throws IOException {
    TestCooperative cooperative = TestCooperative.in(folder);
    holder = start(cooperative.join("holder"));
    cooperative.operator().setContacts(List.of(new Contact(holder.address(), null)));
    Profile limited = cooperative.join("asker");
    Preferences.change(limited.folder(), List.of("disk_mb=20", "traffic_mb_per_day=1"));
    asker = start(limited);
    awaitMeeting();
  }

  @AfterEach
  void stop() {
    daemons.parallelStream().forEach(Daemon::close);
    assertThat(daemons)
        .flatMap(daemon -> daemon.metrics().events())
        .noneMatch(event -> List.of("peer_bugs", "peer_stop_failed").contains(event.name()));
    assertThat(daemons).allMatch(daemon -> daemon.metrics().counter("peer_bugs") == 0);
  }

  private Daemon start(Profile profile) throws IOException {
    Address anyPort = new Address("127.0.0.1", 0);
    daemons.add(Daemon.start(profile.folder(), DaemonOptions.dedicated(anyPort, 0)));
    return daemons.getLast();
  }

  private void awaitMeeting() {
    eventually("each lists the other", () -> lists(asker, holder) && lists(holder, asker));
  }

  private static boolean lists(Daemon daemon, Daemon other) {
    PeerId id = other.profile().identity().peer();
    return daemon.call(peer -> peer.membership().members().isAlive(id));
  }

  static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private Payload made(int size) throws IOException {
    var in = Channels.newChannel(new ByteArrayInputStream(bytes(size)));
    return holder.payloadFiles().write(in, size);
  }

  /** Gives what is missing, and holds nothing afterwards. */
  static List<Payload> fetch(Daemon by, PeerId from, List<Payload> payloads) {
    Job job =
        new Job(
            new Hash(1, 2, 3, 4), by.profile().identity().owner(), Submission.getDefaultInstance());
    CompletableFuture<Payloads.Fetched> end = new CompletableFuture<>();
    Payloads.Hold hold =
        by.call(peer -> {
          peer.payloads().heldBy(job, payloads, from);
          return peer.payloads().fetch(job, payloads, end::complete);
        });
    List<Payload> missing = end.join().missing();
    by.execute(_ -> hold.release());
    return missing;
  }

  private List<Payload> fetch(Payload... payloads) {
    return fetch(asker, holder.profile().identity().peer(), List.of(payloads));
  }

  private static List<Path> filesOf(Daemon daemon) {
    Path payloads = daemon.profile().folder().resolve(PayloadFiles.FOLDER_NAME);
    try (Stream<Path> files = Files.list(payloads)) {
      return files.toList();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void bytesArriveWholeWithinTheDiskLimitAndBesideTheTrafficLimit() throws IOException {
    for (int size : new int[] {5000, 256 << 10, 6 * MB + 1, 6 * MB + 2, 6 * MB + 3}) {
      Payload payload = made(size);
      assertThat(fetch(payload)).isEmpty();
      ByteBuffer got = ByteBuffer.allocate(size);
      asker.payloadFiles().read(payload, 0, got);
      assertThat(got.flip().equals(ByteBuffer.wrap(bytes(size)))).isTrue();
    }
    eventually("the oldest have gone", () -> filesOf(asker).size() == 2);
    Payload tooLarge = made(19 * MB);
    assertThat(fetch(tooLarge)).containsExactly(tooLarge);
    assertThat(asker.volunteer().status().getTotals().getTrafficBytes()).isZero();
  }

  @Test
  void aRestartedHolderServesWhatIsWholeAndDropsWhatIsDamaged() throws IOException {
    Payload good = made(MB);
    Payload damaged = made(2 * MB);
    holder.close();
    for (Path file : filesOf(holder)) {
      if (Files.size(file) > 2 * MB) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
    holder = start(holder.profile());
    awaitMeeting();
    assertThat(fetch(good, damaged)).containsExactly(damaged);
    assertThat(holder.metrics().counter("payloads_damaged")).isEqualTo(1);
    assertThat(asker.metrics().counter("payloads_false_chunks")).isZero();
  }

  @Test
  void whatWasFetchedOrMadeIsWholeAfterARestart() throws IOException {
    List<Payload> payloads = List.of(made(5000), made(256 << 10), made((256 << 10) + 1));
    assertThat(fetch(payloads.toArray(Payload[]::new))).isEmpty();
    for (Daemon daemon : List.of(asker, holder)) {
      daemon.close();
      PayloadFiles files = new PayloadFiles(daemon.profile().folder());
      for (Payload payload : payloads) {
        ByteBuffer got = ByteBuffer.allocate((int) payload.getSize());
        files.read(payload, 0, got);
        assertThat(got.array()).isEqualTo(bytes(got.capacity()));
      }
    }
  }

  @Test
  void bytesThatDoNotMatchAreNeverStored() throws IOException {
    Payload payload = made(MB);
    byte[] content = Files.readAllBytes(filesOf(holder).getFirst());
    // Adding its polynomial changes no CRC, so the holder does not notice, and serves false bytes.
    byte[] polynomial = {(byte) 0xf1, 0x76, (byte) 0xec, 0x05, 0x01};
    for (int i = 0; i < polynomial.length; i++) {
      content[MB - polynomial.length + i] ^= polynomial[i];
    }
    Files.write(filesOf(holder).getFirst(), content);
    assertThat(fetch(payload)).containsExactly(payload);
    assertThat(asker.metrics().counter("payloads_false_chunks")).isEqualTo(1);
    eventually("no part is left", () -> filesOf(asker).isEmpty());
  }
}
