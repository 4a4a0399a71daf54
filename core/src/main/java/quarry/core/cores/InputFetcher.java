package quarry.core.cores;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.InputRange;
import quarry.wire.Payload;

/**
 * Gets parts of a job's inputs from its keepers, or from {@code readers} that have just read them.
 */
public interface InputFetcher {
  /** The counter of the bytes that came as ranges, with their proofs. */
  String RANGE_BYTES = "keepers_range_bytes_fetched";

  /** A longer range would hold up small messages on a slow link. */
  int MAX_RANGE_BYTES = 112 << 10;

  /** As {@link Payloads#fetchFiles}. */
  Payloads.Hold fetch(
      Hash job, List<Payload> chunks, List<PeerId> readers, Consumer<Payloads.Fetched> done);

  /** Gives a sound range's bytes, or none. The callback runs once, later, unless it is released. */
  default Payloads.Hold fetchRange(
      Hash job, InputRange range, List<PeerId> readers, Consumer<ByteString> done) {
    return fetch(job, List.of(), readers, _ -> done.accept(ByteString.EMPTY));
  }

  /**
   * Gives the encoded outcome of a job that has ended, once its payloads are here, or else no
   * bytes. The callback runs as that of {@link #fetchRange}.
   */
  default Payloads.Hold fetchResult(Hash job, Consumer<ByteString> done) {
    return fetch(job, List.of(), List.of(), _ -> done.accept(ByteString.EMPTY));
  }
}
