package quarry.peer.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import quarry.core.kernel.Parts;
import quarry.model.PayloadHash;
import quarry.wire.Part;
import quarry.wire.Payload;

/** Gets payloads' bytes in order, with a few parts on their way at once. */
public final class ValueDownload {
  private static final int WINDOW = 12;

  /** Takes each verified chunk. */
  public interface Sink {
    void take(Payload whole, ByteString chunk) throws IOException;
  }

  interface Source {
    ByteString get(Part part, ByteString index) throws IOException;
  }

  private final Source source;
  private final Map<Payload, ByteString> indexes = new HashMap<>();

  private ValueDownload(Source source) {
    this.source = source;
  }

  static void copy(List<Payload> payloads, Source source, Sink sink) throws IOException {
    ValueDownload download = new ValueDownload(source);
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
    try {
      Iterator<ByteString> arriving =
          parts.stream().gather(Gatherers.mapConcurrent(WINDOW, this::get)).iterator();
      for (Part part : parts) {
        sink.take(part.getWhole(), arriving.next());
      }
    } catch (UncheckedIOException e) {
      throw requireNonNull(e.getCause());
    }
  }

  private ByteString get(Part part) {
    try {
      return source.get(part, indexes.getOrDefault(part.getWhole(), ByteString.EMPTY));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
