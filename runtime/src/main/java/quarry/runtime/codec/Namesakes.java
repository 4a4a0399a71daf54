package quarry.runtime.codec;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.support.HashTables;
import quarry.runtime.sandbox.support.Meter;

/**
 * Finds which of this job's constants are the same as those in another job's value, so that {@code
 * node == EMPTY} still holds if both jobs declare it. Each has the field, the class and the
 * contents of the copy that it replaces.
 */
final class Namesakes {
  private final Schema schema;

  Namesakes(Schema schema) {
    this.schema = schema;
  }

  /** Takes and gives objects by their names in the other job. Throws {@link Malformed}. */
  Map<Integer, Object> of(Map<Integer, Object> copies) {
    Map<Integer, Object> found = new LinkedHashMap<>();
    copies.forEach((name, copy) -> {
      if (!schema.needsIdentity(copy)) {
        return;
      }
      Class<?> type = copy.getClass();
      if (!Constants.isByField(name) && schema.owns(type) && schema.constants.hasAny(type)) {
        throw new Malformed(
            "it holds a static "
                + Names.ofClass(type)
                + ", and the release that gave it did not say which: run that job again");
      }
      Object own = schema.constants.find(name);
      if (own != null && HashTables.getClass(own) == HashTables.getClass(copy)) {
        ByteString contents = contentsOf(own);
        if (contents != null && contents.equals(contentsOf(copy))) {
          found.put(name, own);
        }
      }
    });
    return found;
  }

  private @Nullable ByteString contentsOf(Object object) {
    try {
      ByteString bytes = Encoder.unnumbered(object, schema);
      Meter.current().charge(bytes.size());
      return bytes;
    } catch (TaskFailure travelsOnlyByNumber) {
      return null;
    }
  }
}
