package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.wire.Payload;

/** The link's time is made up. */
@Timeout(300)
class ValueDownloadTest {
  private static final int PARTS = 40;
  private static final Payload VALUE =
      Payload.newBuilder()
          .setHash(ByteString.copyFrom(new byte[Hash.BYTES]))
          .setSize((long) PARTS * PayloadHash.CHUNK_BYTES)
          .build();

  private final AtomicLong nanos = new AtomicLong();

  @Test
  void onASlowLinkOnePartIsOnItsWayAndIsNotTakenForLate() throws IOException {
    Duration each = Duration.ofSeconds(5);
    AtomicInteger onTheirWay = new AtomicInteger();
    download((part, _, patienceMs) -> {
      assertThat(onTheirWay.incrementAndGet()).isOne();
      assertThat(part.getNumber() < 0 || patienceMs > each.toMillis()).isTrue();
      LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
      nanos.addAndGet(each.toNanos());
      onTheirWay.decrementAndGet();
      return ByteString.copyFromUtf8("" + part.getNumber());
    });
  }

  @Test
  void onAFastLinkManyAreOnTheirWayAtOnce() throws IOException {
    Phaser together = new Phaser(Pace.WIDEST);
    download((part, _, _) -> {
      if (part.getNumber() >= PARTS - Pace.WIDEST) {
        together.arriveAndAwaitAdvance();
      }
      return ByteString.copyFromUtf8("" + part.getNumber());
    });
  }

  @Test
  void aPartThatCannotBeHadEndsTheDownload() {
    assertThatThrownBy(() ->
            download((part, _, _) -> {
              if (part.getNumber() == 3) {
                throw new IOException("no holder");
              }
              nanos.addAndGet(Duration.ofSeconds(5).toNanos());
              return ByteString.EMPTY;
            }))
        .hasMessage("no holder");
  }

  private void download(ValueDownload.Source source) throws IOException {
    List<Integer> taken = new ArrayList<>();
    ValueDownload.copy(
        List.of(VALUE),
        source,
        nanos::get,
        (_, chunk) -> taken.add(chunk.isEmpty() ? -1 : Integer.parseInt(chunk.toStringUtf8())));
    assertThat(taken).isEqualTo(IntStream.range(0, PARTS).boxed().toList());
  }
}
