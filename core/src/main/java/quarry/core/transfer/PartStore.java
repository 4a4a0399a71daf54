package quarry.core.transfer;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.wire.Part;
import quarry.wire.Payload;

/** Where transfers take parts from and put them. */
public interface PartStore {
  /** The part is a peer's word, and may be anything. */
  boolean has(Part part);

  /** Calls back once, perhaps at once, with null if the part is gone. */
  void read(Part part, Consumer<@Nullable ByteString> done);

  /** Checks the bytes and stores them. Calls back once, later. */
  void write(Part part, ByteString bytes, Consumer<Written> done);

  /** Who else may have it, besides those that fetched it from here. */
  default List<PeerId> holders(Payload whole) {
    return List.of();
  }
}
