package quarry.peer.client;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Compares JSON text, as it is read, with what {@link Json} would write. Layout does not count. */
final class JsonMatch {
  private JsonMatch() {}

  /** Starts at the value's first token, and if it matches, ends at its last. */
  static boolean matches(JsonParser in, @Nullable Object expected) {
    JsonToken token = in.currentToken();
    return switch (expected) {
      case null -> token == JsonToken.VALUE_NULL;
      case Boolean truth -> token == (truth ? JsonToken.VALUE_TRUE : JsonToken.VALUE_FALSE);
      case Double number when !Double.isFinite(number) -> matches(in, number.toString());
      case Float number when !Float.isFinite(number) -> matches(in, number.toString());
      case Number number -> token.isNumeric() && isNumber(in, number);
      case Map<?, ?> map -> token == JsonToken.START_OBJECT && hasMembers(in, map);
      case Iterable<?> list -> token == JsonToken.START_ARRAY && hasElements(in, list);
      default -> token == JsonToken.VALUE_STRING && in.getString().equals(expected.toString());
    };
  }

  private static boolean isNumber(JsonParser in, Number expected) {
    String digits = expected.toString();
    boolean hasSignedZero = expected instanceof Double || expected instanceof Float;
    return in.getString().equals(digits)
        || (in.getDecimalValue().compareTo(new BigDecimal(digits)) == 0
            && (!hasSignedZero || in.getString().startsWith("-") == digits.startsWith("-")));
  }

  /** The parser refuses a repeated name. */
  private static boolean hasMembers(JsonParser in, Map<?, ?> expected) {
    int count = 0;
    for (String name; (name = in.nextName()) != null; count++) {
      in.nextToken();
      if (!expected.containsKey(name) || !matches(in, expected.get(name))) {
        return false;
      }
    }
    return count == expected.size();
  }

  private static boolean hasElements(JsonParser in, Iterable<?> expected) {
    for (Object element : expected) {
      if (in.nextToken() == JsonToken.END_ARRAY || !matches(in, element)) {
        return false;
      }
    }
    return in.nextToken() == JsonToken.END_ARRAY;
  }
}
