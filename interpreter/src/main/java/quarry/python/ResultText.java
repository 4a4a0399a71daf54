package quarry.python;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.model.Values;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.Meter;

/**
 * Another job's value as JSON that Python reads, so with NaN and Infinity. Only a decimal has a
 * small "e". Every peer must write the same bytes for the same fuel, whatever its libraries.
 */
final class ResultText {
  private static final int FUEL_PER_VALUE = 100;

  private final StringBuilder out = new StringBuilder();

  private ResultText() {}

  static byte[] of(ByteString value) {
    ResultText text = new ResultText();
    try {
      text.write(PlainValues.decode(value));
    } catch (Malformed e) {
      throw TaskFailure.mistake("a result among the inputs cannot be read: " + e.getMessage());
    }
    return text.out.toString().getBytes(US_ASCII);
  }

  private void write(@Nullable Object value) {
    Meter.current().charge(FUEL_PER_VALUE);
    switch (value) {
      case null -> out.append("null");
      case String text -> quote(text);
      case Float number -> out.append(number.doubleValue());
      case BigDecimal number ->
          out.append(number.unscaledValue()).append('e').append(-(long) number.scale());
      case List<?> list -> {
        out.append('[');
        list.forEach(this::writeItem);
        close(']');
      }
      case Map<?, ?> map -> {
        out.append('{');
        map.forEach((key, each) -> {
          quote(key.toString());
          out.append(':');
          writeItem(each);
        });
        close('}');
      }
      default -> out.append(value);
    }
  }

  private void writeItem(@Nullable Object item) {
    write(item);
    out.append(',');
    requireRoom();
  }

  private void close(char bracket) {
    out.setLength(out.length() - (out.charAt(out.length() - 1) == ',' ? 1 : 0));
    out.append(bracket);
  }

  private void quote(String text) {
    Meter.current().charge(text.length());
    out.append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
        requireRoom();
      } else {
        out.append(c);
      }
    }
    out.append('"');
  }

  private void requireRoom() {
    if (out.length() > Values.MAX_BYTES) {
      throw TaskFailure.limit("a result among the inputs takes more than 256 MiB as JSON");
    }
  }
}
