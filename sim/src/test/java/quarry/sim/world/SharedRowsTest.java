package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.junit.jupiter.api.Test;

class SharedRowsTest {
  private final SharedRows rows = new SharedRows();

  @Test
  void rowsKeepTheirBytesWhereverTheyDiffer() {
    ByteString zeros = rows.of(ByteString.copyFrom(new byte[1000]));
    for (int at = 0; at < 1000; at++) {
      byte[] bytes = new byte[1000];
      bytes[at] = 1;
      assertThat(rows.of(ByteString.copyFrom(bytes)).toByteArray()).isEqualTo(bytes);
    }
    assertThat(zeros.toByteArray()).isEqualTo(new byte[1000]);
  }

  @Test
  void rowsThatDifferOnlyAtTheirEndsShareTheRest() {
    byte[] original = new byte[1000];
    byte[] later = new byte[1000];
    later[999] = 1;
    ByteString first = rows.of(UnsafeByteOperations.unsafeWrap(original));
    ByteString second = rows.of(ByteString.copyFrom(later));

    original[0] = 7;

    assertThat(second.byteAt(0)).isEqualTo(first.byteAt(0)).isEqualTo((byte) 7);
  }
}
