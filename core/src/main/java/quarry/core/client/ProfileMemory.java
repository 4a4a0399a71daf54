package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.model.Hash;

/**
 * What all the clients of one profile remember, beyond their own lives. An absent value is empty.
 * Each {@code done} runs once, on the client's thread, and within two seconds. Its answer is
 * unknown if the storage failed or was too slow.
 */
public interface ProfileMemory {
  /** For a client that reports only what the grid says now, as a judge of the grid needs. */
  ProfileMemory NONE =
      new ProfileMemory() {
        @Override
        public void read(
            List<Hash> keys, int maxBytes, Consumer<Answer<Map<Hash, ByteString>>> done) {
          done.accept(new Answer.Got<>(Map.of()));
        }

        @Override
        public void compareAndSet(
            Hash key, ByteString expected, ByteString value, Consumer<Answer<ByteString>> done) {
          done.accept(new Answer.Got<>(value));
        }
      };

  /** The first bytes of those values that are present. */
  void read(List<Hash> keys, int maxBytes, Consumer<Answer<Map<Hash, ByteString>>> done);

  /** Atomic among processes. The answer is the value afterwards, be it this one or another's. */
  void compareAndSet(
      Hash key, ByteString expected, ByteString value, Consumer<Answer<ByteString>> done);

  default void read(Hash key, Consumer<Answer<ByteString>> done) {
    read(
        List.of(key),
        Integer.MAX_VALUE,
        answer -> done.accept(answer.map(values -> values.getOrDefault(key, ByteString.EMPTY))));
  }
}
