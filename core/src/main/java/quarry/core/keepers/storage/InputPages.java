package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import java.util.function.Function;
import quarry.core.payloads.Payloads;
import quarry.model.Malformed;
import quarry.wire.Payload;

/** Reads the pages of a job's inputs from this peer's disk. */
public final class InputPages {
  private InputPages() {}

  /** One of the callbacks runs, later. The second hears why, in words fit for the submitter. */
  public static <T> void read(
      Payloads payloads,
      Payload page,
      Function<ByteString, T> parser,
      Consumer<T> then,
      Consumer<String> failed) {
    payloads.read(
        page,
        bytes -> {
          if (bytes == null) {
            failed.accept("a peer cannot read its disk");
            return;
          }
          T parsed;
          try {
            parsed = parser.apply(bytes);
          } catch (Malformed e) {
            failed.accept(String.valueOf(e.getMessage()));
            return;
          }
          then.accept(parsed);
        });
  }
}
