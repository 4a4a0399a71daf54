package quarry.peer.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferOverflowException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.peer.keys.WholeFiles;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;

/** Writes maps, lists and scalars as JSON, without the start-up cost of an object mapper. */
public final class Json {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          // What was cut off must not look whole.
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          // The runtime has already bounded how deeply a value nests.
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  /**
   * Is written so that a number's spelling tells its type. Only a decimal has a small "e", a float
   * is widened to a double, and NaN and the infinities are bare words, as Python writes them.
   */
  public record Typed(Object value) {}

  private final JsonGenerator out;
  private final OutputStream below;

  private Json(JsonGenerator out, OutputStream below) {
    this.out = out;
    this.below = below;
  }

  /** Is written as base 64. */
  record Binary(ByteString bytes) {}

  /** Writes its own JSON, as UTF-8. Only a stream can take it. */
  public interface Raw {
    void writeTo(OutputStream out, boolean typed) throws IOException;
  }

  /** NaN and the infinities, which JSON lacks, become strings. */
  public static String write(@Nullable Object value) {
    StringWriter text = new StringWriter();
    write(value, text);
    return text.toString();
  }

  /** Leaves the writer open. */
  public static void write(@Nullable Object value, Writer text) {
    write(value, text, OutputStream.nullOutputStream());
  }

  /** More than so many characters, or all: the rest is not even written. */
  public static String start(@Nullable Object value, int chars) {
    StringWriter text =
        new StringWriter() {
          @Override
          public void write(char[] more, int from, int length) {
            if (getBuffer().length() > chars) {
              throw new BufferOverflowException();
            }
            super.write(more, from, length);
          }
        };
    try {
      write(value, text);
    } catch (BufferOverflowException enough) {
      // The rest is not wanted.
    }
    return text.toString();
  }

  /** Writes UTF-8, and leaves the stream open. */
  public static void write(@Nullable Object value, OutputStream stream) throws IOException {
    try {
      write(value, new OutputStreamWriter(stream, UTF_8), stream);
    } catch (JacksonIOException e) {
      throw e.getCause();
    }
  }

  /** One line, which replaces the file only once it is whole. */
  public static void write(@Nullable Object value, Path file) throws IOException {
    WholeFiles.write(
        file,
        out -> {
          write(value, out);
          out.write('\n');
        });
  }

  /** {@code below} is the stream under the writer, for {@link Raw} parts. */
  private static void write(@Nullable Object value, Writer text, OutputStream below) {
    // JSON allows the other controls as they are, but a terminal would obey them.
    Writer exact = new EscapingWriter(text, Character::isISOControl);
    try (JsonGenerator out = FACTORY.createGenerator(ObjectWriteContext.empty(), exact)) {
      new Json(out, below).write(value, false);
    }
  }

  private void write(@Nullable Object value, boolean typed) {
    switch (value) {
      case null -> out.writeNull();
      case Typed inner -> write(inner.value(), true);
      case Binary binary -> out.writeBinary(binary.bytes().newInput(), binary.bytes().size());
      case Raw raw -> {
        out.writeRawValue("").flush();
        try {
          raw.writeTo(below, typed);
        } catch (IOException e) {
          throw JacksonIOException.construct(e);
        }
      }
      case Boolean truth -> out.writeBoolean(truth);
      case Double number when typed -> out.writeNumber(number.toString());
      case Float number when typed -> out.writeNumber(Double.toString(number));
      case BigDecimal number when typed ->
          out.writeNumber(number.unscaledValue() + "e" + -(long) number.scale());
      case Double number -> out.writeNumber(number);
      case Float number -> out.writeNumber(number);
      case BigInteger number -> out.writeNumber(number);
      case BigDecimal number -> out.writeNumber(number);
      case Number number -> out.writeNumber(number.longValue());
      case Map<?, ?> map -> {
        out.writeStartObject();
        map.forEach((key, member) -> {
          out.writeName(String.valueOf(key));
          write(member, typed);
        });
        out.writeEndObject();
      }
      case Iterable<?> list -> {
        out.writeStartArray();
        list.forEach(element -> write(element, typed));
        out.writeEndArray();
      }
      default -> out.writeString(value.toString());
    }
  }
}
