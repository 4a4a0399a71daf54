package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.model.PayloadHash.CHUNK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Checksum;
import quarry.model.PayloadHash;
import quarry.model.PayloadReader;
import quarry.wire.Payload;
import quarry.wire.ToWorker;

class PeerFilesTest {
  @Test
  void onlyTrueChunksAreEverPassedOn(@TempDir Path folder) throws IOException {
    byte[] bytes = new byte[CHUNK_BYTES + 1000];
    new Random(1).nextBytes(bytes);
    Payload payload = PayloadHash.of(ByteBuffer.wrap(bytes));
    byte[] got = new byte[bytes.length];
    PayloadReader.Sink sink = (at, chunk) -> chunk.get(got, at, chunk.remaining());
    PeerFiles files = new PeerFiles(folder);
    Path file = Files.write(folder.resolve("1.draft"), bytes);
    assertThat(files.stream(payload, sink)).as("not named yet").isFalse();

    files.named(
        payload,
        ToWorker.Fetched.newBuilder()
            .setFile("1.draft")
            .addChecksums(Checksum.of(ByteBuffer.wrap(bytes, 0, CHUNK_BYTES)))
            .addChecksums(Checksum.of(ByteBuffer.wrap(bytes, CHUNK_BYTES, 1000)))
            .build());
    assertThat(files.stream(payload, sink)).isTrue();

    byte[] rotten = bytes.clone();
    rotten[CHUNK_BYTES + 7] ^= 1;
    Files.write(file, rotten);
    assertThat(files.stream(payload, sink)).as("rotten").isFalse();
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThat(files.stream(payload, sink)).as("short").isFalse();
    Files.delete(file);
    assertThat(files.stream(payload, sink)).as("gone").isFalse();
    assertThat(got).isEqualTo(bytes);
  }
}
