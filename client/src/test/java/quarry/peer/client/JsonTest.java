package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

class JsonTest {
  @Test
  void anyTextAndNumberReadBackAsTheyWere() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      StringBuilder text = new StringBuilder();
      random.ints(8, 0, round % 2 == 0 ? 0xa0 : 0x10000).forEach(it -> text.append((char) it));
      List<Object> values =
          List.of(
              text.toString(),
              random.nextLong(),
              Double.longBitsToDouble(random.nextLong()),
              Float.intBitsToFloat(random.nextInt()),
              new BigDecimal(new BigInteger(200, random), random.nextInt(-400, 400)));
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      Json.write(values, bytes);
      try (JsonParser in =
          new JsonFactory().createParser(ObjectReadContext.empty(), bytes.toByteArray())) {
        in.nextToken();
        assertThat(
                List.<Object>of(
                    next(in),
                    Long.valueOf(next(in)),
                    Double.valueOf(next(in)),
                    Float.valueOf(next(in)),
                    new BigDecimal(next(in))))
            .isEqualTo(values);
      }
    }
  }

  private static String next(JsonParser in) {
    in.nextToken();
    return in.getString();
  }
}
