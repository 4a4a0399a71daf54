package quarry.peer.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.model.PayloadReader;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.PlainElements;
import quarry.wire.Payload;
import quarry.wire.Stretch;

/**
 * The certified values of the finished parts of a job's top join.
 *
 * @param total how many parts the join has; null if there is no top join, or none is certified yet
 * @param payloads gives no bytes for a payload that no keeper has, and that nobody else serves
 */
public record PartialResult(
    JobStatus status, @Nullable Integer total, List<Stretch> stretches, PayloadReader payloads) {
  /** The value is as {@link quarry.runtime.codec.PlainValues#decode} gives it. */
  public record Part(int index, @Nullable Object value) {}

  public int finished() {
    return stretches.stream().mapToInt(Stretch::getCount).sum();
  }

  /**
   * In order. Large values are fetched on the way, which may throw {@link
   * java.io.UncheckedIOException}. A part whose bytes nobody serves any more is left out, as is one
   * that is too deep or large to write out.
   */
  public Iterable<Part> parts() {
    return () -> new Parts(stretches.iterator(), payloads);
  }

  /** What the parts name and do not hold. */
  public static List<Payload> namedBy(List<Stretch> stretches) {
    return stretches.stream()
        .flatMap(it -> Rope.parse(it.getValues()).stored().stream())
        .map(Piece::name)
        .distinct()
        .toList();
  }

  /** Gives the sink each of those, whole. */
  public void copyPayloads(ValueDownload.Sink sink) throws IOException {
    try {
      for (Payload payload : namedBy(stretches)) {
        sink.take(payload, payloads.read(payload));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The same with all its bytes in memory, so that it no longer needs the client. */
  public PartialResult fetched() throws IOException {
    Map<Payload, ByteString> contents = new HashMap<>();
    copyPayloads(contents::put);
    return new PartialResult(
        status, total, stretches, it -> Objects.requireNonNull(contents.get(it)));
  }

  /** What scripts see, ready for {@link Json#write}. */
  public Map<String, @Nullable Object> json() {
    Map<String, @Nullable Object> object = about();
    object.put("total", total);
    object.put("finished", finished());
    object.put("parts", json(stretches, payloads));
    return object;
  }

  /** The keys of that which are about the job. */
  public Map<String, @Nullable Object> about() {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    object.put("id", status.chain().id().hex());
    object.put("state", JobJson.state(status.chain().state()));
    Map<String, @Nullable Object> result = JobJson.result(status, _ -> null);
    result
        .keySet()
        .retainAll(List.of("error", "path", "collusion", "convicted", "stopped_by", "stop_reason"));
    object.putAll(result);
    object.put("assurance", JobJson.assurance(status.chain()));
    if (status.notFinal() != null) {
      object.put(JobJson.NOT_FINAL, true);
    }
    return object;
  }

  /** What stands under "parts". */
  public static Iterable<?> json(List<Stretch> stretches, PayloadReader payloads) {
    Iterable<Part> parts = () -> new Parts(stretches.iterator(), payloads);
    Iterable<Object> objects =
        () -> StreamSupport.stream(parts.spliterator(), false).map(PartialResult::json).iterator();
    return objects;
  }

  private static Object json(Part part) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    object.put("index", part.index());
    object.put("value", part.value());
    return object;
  }

  private static final class Unserved extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final class Parts implements Iterator<Part> {
    private final Iterator<Stretch> stretches;
    private final PayloadReader payloads;
    private PlainElements values = new PlainElements(Rope.EMPTY, this::read);
    private Stretch stretch = Stretch.getDefaultInstance();
    private int index;
    private @Nullable Part next;

    Parts(Iterator<Stretch> stretches, PayloadReader payloads) {
      this.stretches = stretches;
      this.payloads = payloads;
    }

    @Override
    public boolean hasNext() {
      while (next == null) {
        int end = stretch.getFirst() + stretch.getCount();
        if (index < end) {
          try {
            Part part = new Part(index++, values.next());
            next =
                part.index() < stretch.getFirst() || PlainElements.UNPRINTABLE.equals(part.value())
                    ? null
                    : part;
          } catch (Unserved e) {
            index = end;
          }
        } else if (stretches.hasNext()) {
          stretch = stretches.next();
          index = stretch.getFirst() - stretch.getSkipped();
          values = new PlainElements(Rope.parse(stretch.getValues()), this::read);
        } else {
          return false;
        }
      }
      return true;
    }

    @Override
    public Part next() {
      Part part = hasNext() ? next : null;
      if (part == null) {
        throw new NoSuchElementException();
      }
      next = null;
      return part;
    }

    private ByteString read(Payload payload) {
      ByteString bytes = payloads.read(payload);
      if (bytes.isEmpty()) {
        throw new Unserved();
      }
      return bytes;
    }
  }
}
