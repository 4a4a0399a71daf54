package quarry.peer.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.model.Hasher;

class SystemSha256Test {
  @Test
  void itGivesTheHashesThatTheJdkDoes() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/lib/x86_64-linux-gnu/libcrypto.so.3")));
    SystemSha256 system = new SystemSha256("libcrypto.so.3");
    assertThat(system.load()).isTrue();
    byte[] bytes = new byte[3 << 20];
    new Random(1).nextBytes(bytes);
    for (int length : new int[] {0, 1, 55, 56, 64, 65_536, (1 << 20) + 23, bytes.length}) {
      byte[] expected = MessageDigest.getInstance("SHA-256").digest(Arrays.copyOf(bytes, length));
      assertThat(system.sha256(bytes, length)).isEqualTo(Hash.from(ByteString.copyFrom(expected)));
    }

    Hasher.accelerate((_, _) -> null);
    Hash byJdk = Hasher.of("test").add(bytes).hash();
    Hasher.accelerate(system);
    assertThat(Hasher.of("test").add(bytes).hash()).isEqualTo(byJdk);
  }

  @Test
  void withoutTheLibraryItLeavesHashingToTheJdk() {
    for (String library : new String[] {"libquarry-missing.so", "libm.so.6"}) {
      SystemSha256 system = new SystemSha256(library);
      assertThat(system.load()).isFalse();
      assertThat(system.sha256(new byte[100], 100)).isNull();
    }
  }
}
