package quarry.runtime.sandbox;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The bytes of {@link Rewritten}, which only the build that wrote them reads. Protobuf would change
 * a literal with a lone surrogate, and Java's serialisation is slow to start.
 */
final class Flat {
  private Flat() {}

  static final class Writer {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();

    void number(int number) {
      out.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
    }

    void bytes(byte[] bytes) {
      number(bytes.length);
      out.writeBytes(bytes);
    }

    void text(String text) {
      ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * text.length());
      chars.asCharBuffer().put(text);
      bytes(chars.array());
    }

    void texts(Collection<String> texts) {
      number(texts.size());
      texts.forEach(this::text);
    }

    <T> void map(Map<String, T> map, Consumer<T> value) {
      texts(map.keySet());
      map.values().forEach(value);
    }

    byte[] toBytes() {
      return out.toByteArray();
    }
  }

  /** Throws an unchecked exception at bytes that no writer made. */
  record Reader(ByteBuffer in) {
    int number() {
      return in.getInt();
    }

    byte[] bytes() {
      ByteBuffer part = part();
      byte[] bytes = new byte[part.remaining()];
      part.get(bytes);
      return bytes;
    }

    String text() {
      return part().asCharBuffer().toString();
    }

    List<String> texts() {
      List<String> texts = new ArrayList<>();
      for (int left = number(); left > 0; left--) {
        texts.add(text());
      }
      return texts;
    }

    <T> Map<String, T> map(Supplier<T> value) {
      Map<String, T> map = new LinkedHashMap<>();
      texts().forEach(key -> map.put(key, value.get()));
      return map;
    }

    private ByteBuffer part() {
      int size = number();
      ByteBuffer part = in.slice(in.position(), size);
      in.position(in.position() + size);
      return part;
    }
  }
}
