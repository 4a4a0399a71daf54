package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.runtime.job.TestJobs.answerOf;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArgumentsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "double[]/long | 100 | long",
        "List<Long>/long | 100 | long",
        "double[]/long | 100, | double[]",
        "double[]/float[]/String | 1,2 | double[]",
        "double[]/int[] | 1,2 | int[]",
        "double[]/BigInteger[] | 100000000000000000001,3 | BigInteger[]",
        "double[]/List<Long> | 2,3 | List<Long>",
        "double[]/BigDecimal[] | 9007199254740993,3 | BigDecimal[]",
        "float[]/int[] | 1.0,2.0 | float[]",
        "List<String>/String | a,b | List<String>",
        "List<String>/String | abc | String",
        "boolean/String | true | boolean",
        "double/String | 7d | String",
        "float/double | 16777217 | double",
        "double/BigInteger | 1000000000000000000000 | BigInteger"
      })
  void aWordGoesToTheConstructorThatSuitsItBest(String types, String word, String chosen)
      throws Exception {
    assertThat(answerOf(TestJobs.source(job(List.of(types.split("/", -1)), "chosen"), word)))
        .isEqualTo(chosen);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "double | 7d | must be a number",
        "float | 72F | must be a number",
        "int | 5L | must be a whole number",
        "double | 0x1p-2000 | fits a double",
        "Unit | MG | exactly one of mg, Mg",
        "String[]/List<String> | a,b | more than one constructor"
      })
  void aWordThatWouldBeGuessedAtIsRefused(String types, String word, String why) {
    assertThatThrownBy(() -> TestJobs.source(job(List.of(types.split("/", -1)), "chosen"), word))
        .hasMessageContaining(why);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "String[] | int[] | 007,010 | true",
        "List<String> | char[] | a,b | true",
        "String | int | 007 | true",
        "long[] | long | 5 | true",
        "BigInteger | double | 1152921504606846976 | true",
        "Short | double | 5 | true",
        "BigDecimal | double | 0.12345678901234567890123 | true",
        "BigDecimal | double | 0.1 | false",
        "BigInteger | int | 5 | false",
        "Integer | double | 5.0 | false",
        "double[] | int[] | 1,2 | false"
      })
  void theRecordsOwnConstructorYieldsOnlyToNearerNumbers(
      String own, String other, String word, boolean isOwn) throws Exception {
    String job =
        """
        public record Job(%s x) implements Task<Object> {
          public Job(%s x) { this((%s) null); }
          public Step<Object> run() { return Step.done(x != null); }
        }
        """
            .formatted(own, other, own);
    assertThat(answerOf(TestJobs.source(job, word))).isEqualTo(isOwn);
  }

  @Test
  void oneRealAmongWholeNumbersPicksTheConstructorForReals() throws Exception {
    String job =
        """
        public record Job(int a, int b, int c) implements Task<Object> {
          public Job(double a, double b, double c) { this(-1, 0, 0); }
          public Step<Object> run() { return Step.done(a); }
        }
        """;
    assertThat(answerOf(TestJobs.source(job, "5.0", "1", "2"))).isEqualTo(-1);
  }

  @Test
  void theChoiceIsThatOfJavasCompiler() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 25; round++) {
      List<String> types =
          new ArrayList<>(
              List.of(
                  "int",
                  "long",
                  "float",
                  "Integer",
                  "Long",
                  "Double",
                  "short",
                  "BigInteger",
                  "String",
                  "int[]",
                  "List<Double>",
                  "char"));
      Collections.shuffle(types, random);
      types.addFirst("double");
      String word =
          List.of(
                  "5",
                  "-70000",
                  types.subList(0, 4).contains("long") ? "5L" : "5",
                  "0x10",
                  "2.5",
                  "1e3")
              .get(random.nextInt(6));
      String job = job(types.subList(0, 4), "List.of(chosen, new Job(" + word + ").chosen)");
      List<?> choices = (List<?>) answerOf(TestJobs.source(job, word));
      assertThat(choices.getFirst()).as(job).isEqualTo(choices.getLast());
    }
  }

  @Test
  void anyNumberArrivesAsItWasPrinted() throws Exception {
    Random random = new Random(1);
    List<List<Object>> lists =
        Stream.<Supplier<Object>>of(
                random::nextLong,
                () -> Double.longBitsToDouble(random.nextLong()),
                () -> Float.intBitsToFloat(random.nextInt()),
                () -> new BigDecimal(new BigInteger(200, random), random.nextInt(-400, 400)))
            .map(it -> Stream.generate(it).limit(1000).toList())
            .toList();
    String job =
        """
        public record Job(long[] a, double[] b, float[] c, List<BigDecimal> d) implements Task<Object> {
          public Step<Object> run() { return Step.done(List.of(a, b, c, d)); }
        }
        """;
    String[] words =
        lists.stream()
            .map(it -> it.stream().map(Object::toString).collect(Collectors.joining(",")))
            .toArray(String[]::new);
    assertThat(answerOf(TestJobs.source(job, words))).isEqualTo(lists);
  }

  private static String job(List<String> types, String value) {
    return """
    public record Job(String chosen, int unused) implements Task<Object> {
      enum Unit { mg, Mg }
      %s
      public Step<Object> run() { return Step.done(%s); }
    }
    """
        .formatted(
            types.stream()
                .map(it -> "public Job(%s x) { this(\"%s\", 0); }".formatted(it, it))
                .collect(Collectors.joining("\n")),
            value);
  }
}
