package quarry.peer.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import quarry.core.kernel.Parts;
import quarry.model.PayloadHash;
import quarry.wire.Part;
import quarry.wire.Payload;

/** Gets payloads' bytes in order, with a few parts on their way at once. */
public final class ValueDownload {
  /** Takes each verified chunk. */
  public interface Sink {
    void take(Payload whole, ByteString chunk) throws IOException;
  }

  interface Source {
    ByteString get(Part part, ByteString index, long patienceMs) throws IOException;
  }

  private final Source source;
  private final Map<Payload, ByteString> indexes = new HashMap<>();
  private final Pace pace = new Pace();
  private final LongSupplier nanos;
  private int numbered;

  private ValueDownload(Source source, LongSupplier nanos) {
    this.source = source;
    this.nanos = nanos;
  }

  static void copy(List<Payload> payloads, Source source, LongSupplier nanos, Sink sink)
      throws IOException {
    ValueDownload download = new ValueDownload(source, nanos);
    for (Payload payload : payloads) {
      if (!PayloadHash.isSound(payload)) {
        throw new GridException.Refused("the job's value names data that cannot exist");
      }
    }
    List<Part> parts = payloads.stream().flatMap(payload -> Parts.of(payload).stream()).toList();
    Map<Payload, ByteString> indexes = new HashMap<>();
    download.fetch(
        parts.stream().filter(part -> part.getNumber() == Parts.INDEX).toList(), indexes::put);
    download.indexes.putAll(indexes);
    download.fetch(parts.stream().filter(part -> part.getNumber() != Parts.INDEX).toList(), sink);
  }

  private void fetch(List<Part> parts, Sink sink) throws IOException {
    int first = numbered;
    numbered += parts.size();
    try {
      Iterator<ByteString> arriving =
          IntStream.range(0, parts.size())
              .boxed()
              .gather(Gatherers.mapConcurrent(Pace.WIDEST, i -> get(first + i, parts.get(i))))
              .iterator();
      for (Part part : parts) {
        sink.take(part.getWhole(), arriving.next());
      }
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private ByteString get(int number, Part part) {
    try {
      long patienceMs = pace.begin(number);
      long begunNanos = nanos.getAsLong();
      ByteString bytes =
          source.get(part, indexes.getOrDefault(part.getWhole(), ByteString.EMPTY), patienceMs);
      pace.end(Duration.ofNanos(nanos.getAsLong() - begunNanos));
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new UncheckedIOException(new InterruptedIOException());
    }
  }
}
