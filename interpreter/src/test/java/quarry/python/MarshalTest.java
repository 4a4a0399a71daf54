package quarry.python;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.runtime.codec.TaskFailure;

class MarshalTest {
  /** Python's marshal.dumps of [None, True, -7, -2**70, 2**40, "é", {"a": False}, (0.5,)]. */
  private static final byte[] FROM_PYTHON =
      HexFormat.of()
          .parseHex(
              "5b080000004e5469f9ffffff6cfbffffff000000000000000000046c030000000000000000047502000000c3a97b7501000000614630280100000067000000000000e03f");

  @Test
  void itReadsWhatPythonWrites() {
    assertThat(Parts.of(Marshal.read(ByteBuffer.wrap(FROM_PYTHON))).all().toArray())
        .containsExactly(
            Optional.empty(),
            true,
            -7L,
            BigInteger.TWO.pow(70).negate(),
            1L << 40,
            "é",
            Map.of("a", false),
            new double[] {0.5});
  }

  @Test
  void aDamagedMessageIsReadOrFailsTheTask() {
    Random random = new Random(1);
    int failures = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = FROM_PYTHON.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        var _ = Marshal.read(ByteBuffer.wrap(bytes, 0, bytes.length - random.nextInt(2)));
      } catch (TaskFailure e) {
        failures++;
      }
    }
    assertThat(failures).isBetween(10_000, 19_999);
  }

  @Test
  void nestingIsBounded() {
    Object nested = List.of();
    for (int i = 0; i < 500; i++) {
      nested = List.of(nested);
    }
    ByteBuffer bytes = ByteBuffer.wrap(Marshal.write(nested));
    assertThatThrownBy(() -> Marshal.read(bytes)).hasMessageContaining("400 deep");
  }
}
