package quarry.sim.keepers;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.core.client.Answer;
import quarry.core.client.ProfileMemory;
import quarry.model.Hash;

/** A profile's memory, on storage that a test can break. */
final class MapMemory implements ProfileMemory {
  final Map<Hash, ByteString> values = new HashMap<>();
  boolean isReadable = true;
  boolean isWritable = true;

  @Override
  public void read(List<Hash> keys, int maxBytes, Consumer<Answer<Map<Hash, ByteString>>> done) {
    Map<Hash, ByteString> found = new HashMap<>(values);
    found.keySet().retainAll(keys);
    found.replaceAll((_, value) -> value.substring(0, Math.min(maxBytes, value.size())));
    done.accept(isReadable ? new Answer.Got<>(found) : new Answer.Unknown<>("unreadable"));
  }

  @Override
  public void compareAndSet(
      Hash key, ByteString expected, ByteString value, Consumer<Answer<ByteString>> done) {
    if (!isWritable) {
      done.accept(new Answer.Unknown<>("unwritable"));
      return;
    }
    if (values.getOrDefault(key, ByteString.EMPTY).equals(expected)) {
      values.put(key, value);
    }
    done.accept(new Answer.Got<>(values.get(key)));
  }
}
