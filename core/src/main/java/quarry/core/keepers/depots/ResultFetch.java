package quarry.core.keepers.depots;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.cores.InputFetcher;
import quarry.core.keepers.record.Chain;
import quarry.core.payloads.Payloads;
import quarry.wire.Outcome;

/** Brings the value of another job's end to this peer, for a step that reads it. */
final class ResultFetch implements Payloads.Hold {
  private final InputFetcher sources;
  private final Consumer<ByteString> done;
  private Payloads.Hold hold = () -> {};
  private boolean released;

  ResultFetch(InputFetcher sources, Consumer<ByteString> done) {
    this.sources = sources;
    this.done = done;
  }

  /** The chain has ended, or else none was found. */
  void found(@Nullable Chain chain) {
    if (released) {
      return;
    } else if (chain == null) {
      done.accept(ByteString.EMPTY);
      return;
    }
    Outcome result = chain.asInput();
    hold =
        sources.fetch(
            chain.id(),
            result.getPayloadsList(),
            List.of(),
            end -> done.accept(end.missing().isEmpty() ? result.toByteString() : ByteString.EMPTY));
  }

  @Override
  public void release() {
    released = true;
    hold.release();
  }
}
