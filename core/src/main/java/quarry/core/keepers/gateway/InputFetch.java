package quarry.core.keepers.gateway;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import quarry.core.identity.PeerId;
import quarry.core.payloads.PayloadStore;
import quarry.core.payloads.Payloads;
import quarry.model.Hash;
import quarry.wire.Payload;

/** Gets chunks of a job's inputs from where its keepers should be, and then from where they are. */
final class InputFetch implements Payloads.Hold {
  private final PayloadStore payloads;
  private final KeeperSearch sources;
  private final Hash job;
  private final Hash crowd;
  private final List<Payload> chunks;
  private final Consumer<Payloads.Fetched> done;
  private Payloads.Hold hold;
  private boolean released;

  InputFetch(
      PayloadStore payloads,
      KeeperSearch sources,
      Hash job,
      Hash crowd,
      List<Payload> chunks,
      List<PeerId> readers,
      Consumer<Payloads.Fetched> done) {
    this.payloads = payloads;
    this.sources = sources;
    this.job = job;
    this.crowd = crowd;
    this.chunks = chunks;
    this.done = done;
    List<PeerId> likely =
        Stream.concat(readers.stream(), sources.likely(job).stream()).distinct().toList();
    hold = payloads.fetchFiles(job, crowd, chunks, likely, this::firstEnded);
  }

  @Override
  public void release() {
    released = true;
    hold.release();
  }

  private void firstEnded(Payloads.Fetched first) {
    if (first.missing().isEmpty() || payloads.lackedRoomFor(first.missing())) {
      done.accept(first);
    } else {
      sources.search(job, found -> tryAgain(found, first.bytes()));
    }
  }

  private void tryAgain(List<PeerId> found, long bytesBefore) {
    if (!released) {
      Payloads.Hold before = hold;
      hold =
          payloads.fetchFiles(
              job,
              crowd,
              chunks,
              found,
              end -> done.accept(new Payloads.Fetched(end.missing(), bytesBefore + end.bytes())));
      before.release();
    }
  }
}
