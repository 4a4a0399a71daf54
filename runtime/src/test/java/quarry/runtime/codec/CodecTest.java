package quarry.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.lifecycle.BeforeContainer;
import quarry.model.Malformed;
import quarry.runtime.engine.Program;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.support.Shape;

class CodecTest {
  private static JobPackage job;
  private static Program program;
  private static Codec codec;
  private static List<Object> colours;

  /** Stands for the job's own record in generated data, since hashing that one needs a meter. */
  private record Boxed(Object content) {}

  @BeforeContainer
  static void load() throws Exception {
    job =
        TestJobs.source(
            """
            public record Job() implements Task<Object> {
              enum Colour { RED, GREEN { } }
              record Box(Object content, Colour colour, double weight, boolean open) {}
              record Reads(long[] a) implements Task<Long> {
                public Step<Long> run() { return Step.forward(new Writes(a)); }
              }
              record Writes(long[] a) implements Task<Long> {
                public Step<Long> run() { return Step.done(a[0]++); }
              }
              static Task<Long> reached() { return new Reads(null); }
              public Step<Object> run() {
                reached();
                return Step.done(new Box(
                    Map.of("b", new char[] {'x'}, "a", Map.of(List.of(1), Optional.empty())),
                    Colour.GREEN, 0.5, true));
              }
            }
            """);
    program = TestJobs.load(job);
    codec = program.codec();
    colours = TestJobs.with(program, _ -> List.of(type("Job$Colour").getEnumConstants()));
  }

  private static Class<?> type(String name) {
    return TestJobs.classNamed(program.code(), name);
  }

  private static Arbitrary<Object> scalars() {
    return Arbitraries.oneOf(
        Arbitraries.of(true, false, Double.NaN, -0.0, Float.NEGATIVE_INFINITY, "\0\ud800"),
        Arbitraries.bytes(),
        Arbitraries.shorts(),
        Arbitraries.chars(),
        Arbitraries.integers(),
        Arbitraries.longs(),
        Arbitraries.longs().map(OptionalLong::of),
        Arbitraries.floats(),
        Arbitraries.longs().map(Double::longBitsToDouble),
        Arbitraries.strings().ofMaxLength(8),
        Arbitraries.bigIntegers(),
        Arbitraries.bigDecimals(),
        Arbitraries.of(colours));
  }

  private static Arbitrary<Object> containers(Arbitrary<Object> inner) {
    return Arbitraries.oneOf(
        inner,
        inner.injectNull(0.1).list().ofMaxSize(4),
        inner.optional(),
        inner.array(Object[].class).ofMaxSize(3),
        Arbitraries.maps(scalars(), inner).ofMaxSize(4),
        inner.map(Boxed::new));
  }

  @Provide
  Arbitrary<Object> values() {
    Arbitrary<Object> leaves =
        Arbitraries.oneOf(
            scalars(),
            scalars(),
            scalars().set().ofMaxSize(4),
            Arbitraries.of(true, false).array(boolean[].class).ofMaxSize(4),
            Arbitraries.longs().map(Double::longBitsToDouble).array(double[].class).ofMaxSize(4),
            Arbitraries.integers()
                .array(int[].class)
                .ofMaxSize(3)
                .injectNull(0.1)
                .injectDuplicates(0.1)
                .array(int[][].class)
                .ofMaxSize(24));
    return containers(containers(containers(leaves)));
  }

  private static Object real(Object value) {
    return switch (value) {
      case null -> null;
      case Boxed boxed ->
          Shape.of(type("Job$Box"))
              .build(new Object[] {real(boxed.content), colours.get(1), 1.5, true});
      case List<?> list -> list.stream().map(CodecTest::real).toList();
      case Optional<?> optional -> optional.map(CodecTest::real);
      case Object[] array -> Arrays.stream(array).map(CodecTest::real).toArray(n -> array.clone());
      case Map<?, ?> map -> {
        Map<Object, Object> copy = new HashMap<>();
        map.forEach((key, inner) -> copy.put(key, real(inner)));
        yield copy;
      }
      default -> value;
    };
  }

  @Property(tries = 500)
  void aValueComesBackTheSame(@ForAll("values") Object sample, @ForAll Style style) {
    Object value = real(sample);
    ByteString bytes = codec.encode(value, style);
    Object copy = codec.decode(bytes, style);
    assertThat(codec.encode(copy, style)).isEqualTo(bytes);
    assertThat(comparable(copy)).isEqualTo(comparable(value));
  }

  /** The same structure, made only of things whose {@code equals} compares contents. */
  private static Object comparable(Object value) {
    return switch (value) {
      case null -> "null";
      case Record record -> List.of("record", comparable(Shape.of(type("Job$Box")).read(record)));
      case Object[] array -> List.of(array.getClass(), comparable(Arrays.asList(array)));
      case List<?> list -> list.stream().map(CodecTest::comparable).toList();
      case Optional<?> optional -> optional.map(CodecTest::comparable);
      case Map<?, ?> map -> {
        Map<Object, Object> copy = new HashMap<>();
        map.forEach((key, inner) -> copy.put(key, comparable(inner)));
        yield copy;
      }
      default ->
          value.getClass().isArray()
              ? List.of(value.getClass(), Arrays.deepToString(new Object[] {value}))
              : value;
    };
  }

  @Property(tries = 500)
  void theSizeOfASmallValueIsExact(@ForAll("values") Object sample) {
    Object value = real(sample);
    assertThat(codec.smallBytes(value, Style.VALUE))
        .isIn(-1, codec.encode(value, Style.VALUE).size());
    int bound = codec.smallBytes(value, Style.TASK);
    assertThat(bound < 0 || bound >= codec.encode(value, Style.TASK).size()).isTrue();
  }

  @Property(tries = 300)
  void changedBytesAreRefusedOrAreAnotherValuesOnlyEncoding(
      @ForAll("values") Object sample, @ForAll Style style, @ForAll Random random)
      throws Exception {
    Object value = real(sample);
    for (int i = 0; i < 10; i++) {
      byte[] bytes = codec.encode(value, style).toByteArray();
      bytes[random.nextInt(bytes.length)] =
          (byte) random.nextInt(random.nextBoolean() ? 256 : Tag.RELEASING + 1);
      ByteString changed = ByteString.copyFrom(bytes);
      Object decoded;
      try {
        decoded = TestJobs.with(program, _ -> codec.decodeUntrusted(changed, style));
      } catch (Malformed refused) {
        continue;
      }
      ByteString again = TestJobs.with(program, _ -> codec.encode(decoded, style));
      assertThat(again).isEqualTo(changed);
    }
  }

  @Property(tries = 300)
  void honestBytesAreNeverRefused(@ForAll("values") Object sample, @ForAll Style style)
      throws Exception {
    ByteString bytes = codec.encode(real(sample), style);
    Object decoded = TestJobs.with(program, _ -> codec.decodeUntrusted(bytes, style));
    assertThat(codec.encode(decoded, style)).isEqualTo(bytes);
  }

  @Property(tries = 200)
  void aCheckedSetArrivesSortedHoweverItWasFilled(
      @ForAll Set<Long> numbers, @ForAll Random random) {
    List<Long> shuffled = new ArrayList<>(numbers);
    Collections.shuffle(shuffled, random);
    Object arrived =
        codec.decode(codec.encode(new LinkedHashSet<>(shuffled), Style.CONTENTS), Style.VALUE);
    assertThat(new ArrayList<Object>((Set<?>) arrived))
        .containsExactlyElementsOf(new TreeSet<>(numbers));
  }

  @Example
  void thereIsOneNaN() {
    double other = Double.longBitsToDouble(0xFFF8_0000_0000_0001L);
    assertThat(codec.encode(List.of(other, new double[] {other}), Style.VALUE))
        .isEqualTo(codec.encode(List.of(Double.NaN, new double[] {Double.NaN}), Style.VALUE));
  }

  @Example
  void nestedListsCannotClaimMoreMemoryThanTheirBytes() {
    ByteBuffer bomb = ByteBuffer.allocate(16 << 20);
    for (int i = 0; i < 390; i++) {
      bomb.put(Tag.LIST).putInt(16_000_000);
    }
    assertThatThrownBy(() -> PlainValues.decode(ByteString.copyFrom(bomb.array())))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("cut short");
  }

  @Example
  void aValueThatRepeatsItsPartsWithoutEndIsNotWrittenOut() {
    Object tower = "x";
    for (int i = 0; i < 60; i++) {
      tower = List.of(tower, tower);
    }
    ByteString bytes = codec.encode(tower, Style.VALUE);
    assertThat(bytes.size()).isLessThan(1000);
    assertThatThrownBy(() -> PlainValues.decode(bytes))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("repeats more than");
  }

  @Example
  void aTableThatRepeatsOneRowIsSmallAndIsNotWrittenOut() {
    long[][] table = new long[1000][];
    Arrays.fill(table, new long[100_000]);
    ByteString bytes = codec.encode(table, Style.VALUE);
    assertThat(bytes.size()).isLessThan(810_000);
    assertThatThrownBy(() -> PlainValues.decode(bytes)).hasMessageContaining("repeats more than");
  }

  @Example
  void aLargeArrayIsCopiedOnlyForCodeThatMayWriteToIt() {
    TaskCodec taskCodec = new TaskCodec(codec);
    for (String task : List.of("Job$Reads", "Job$Writes")) {
      Shape shape = Shape.of(type(task));
      Parcel parcel = taskCodec.pack(shape.build(new Object[] {new long[1000]}), Style.TASK);
      Object first = shape.read(taskCodec.begin(parcel, 0))[0];
      Object second = shape.read(taskCodec.begin(parcel, 0))[0];
      assertThat(first.equals(second)).isEqualTo(task.equals("Job$Reads"));
    }
  }

  @Example
  void aValueReadsWithoutTheJobsClasses() throws Exception {
    Map<String, Object> content = new LinkedHashMap<>();
    content.put("a", List.of(Arrays.asList(List.of(1), null)));
    content.put("b", List.of("x"));
    assertThat(TestJobs.answerOf(job))
        .isEqualTo(Map.of("content", content, "colour", "GREEN", "weight", 0.5, "open", true));
  }
}
