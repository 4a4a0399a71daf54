package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Heap;
import quarry.wire.Ledger;
import quarry.wire.StoredLedger;

class RowTest {
  private final SharedHeap heap = new SharedHeap();

  private static ByteString ledgerWrittenAt(long ms) {
    Ledger.Builder ledger = Ledger.newBuilder().setWriter(ByteString.copyFrom(new byte[1000]));
    return StoredLedger.newBuilder().setLedger(ledger).setWrittenMs(ms).build().toByteString();
  }

  @Test
  void rowsKeepTheirBytesWhereverTheyDiffer() {
    ByteString whole = ledgerWrittenAt(1).concat(ledgerWrittenAt(2));
    Row first = new Row(whole, heap);
    SplittableRandom random = new SplittableRandom(1);
    for (int at = 0; at < whole.size(); at++) {
      byte[] bytes = whole.toByteArray();
      bytes[at] = (byte) random.nextInt();
      assertThat(new Row(ByteString.copyFrom(bytes), heap).value().toByteArray()).isEqualTo(bytes);
      assertThat(new Row(whole.substring(0, at), heap).value()).isEqualTo(whole.substring(0, at));
    }
    assertThat(first.value()).isEqualTo(whole);
  }

  @Test
  void rowsThatDifferInTheirDatesShareTheRest() {
    List<Object> kept = new ArrayList<>();
    Heap watched =
        new Heap() {
          @Override
          public boolean hasRoom(Use use, long bytes) {
            return true;
          }

          @Override
          public <T> T shared(T value) {
            T copy = heap.shared(value);
            kept.add(copy);
            return copy;
          }
        };
    assertThat(new Row(ledgerWrittenAt(1), watched).value()).isEqualTo(ledgerWrittenAt(1));
    assertThat(new Row(ledgerWrittenAt(999), watched).value()).isEqualTo(ledgerWrittenAt(999));

    assertThat(kept).hasSize(2);
    assertThat(kept.getLast()).isSameAs(kept.getFirst());
  }

  @Test
  void valuesWithOneHashCodeStayApart() {
    assertThat(List.of(heap.shared("Aa"), heap.shared("BB"))).containsExactly("Aa", "BB");
  }
}
