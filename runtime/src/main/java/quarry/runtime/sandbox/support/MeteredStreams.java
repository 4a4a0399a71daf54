package quarry.runtime.sandbox.support;

import java.util.Comparator;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes a stream pay for each element. Its source pays, since a stream with one more stage would no
 * longer split.
 */
public final class MeteredStreams {
  private static final int ELEMENT_FUEL = 10;
  private static final int MAX_PREPAID_ELEMENTS = 1 << 25;

  private abstract static class Metered<T, S extends Spliterator<T>> implements Spliterator<T> {
    final S source;
    private final UnaryOperator<S> metered;

    Metered(S source, UnaryOperator<S> metered) {
      this.source = source;
      this.metered = metered;
    }

    @Override
    @SuppressWarnings("unchecked") // Each kind splits into its own.
    public @Nullable S trySplit() {
      S part = (S) source.trySplit();
      return part == null ? null : metered.apply(part);
    }

    @Override
    public long estimateSize() {
      return source.estimateSize();
    }

    @Override
    public int characteristics() {
      return source.characteristics();
    }

    @Override
    public Comparator<? super T> getComparator() {
      return source.getComparator();
    }
  }

  private static final class References<T> extends Metered<T, Spliterator<T>> {
    References(Spliterator<T> source) {
      super(source, References::new);
    }

    @Override
    public boolean tryAdvance(Consumer<? super T> action) {
      pay();
      return source.tryAdvance(action);
    }
  }

  private static final class Ints extends Metered<Integer, Spliterator.OfInt>
      implements Spliterator.OfInt {
    Ints(Spliterator.OfInt source) {
      super(source, Ints::new);
    }

    @Override
    public boolean tryAdvance(IntConsumer action) {
      pay();
      return source.tryAdvance(action);
    }

    @Override
    public void forEachRemaining(IntConsumer action) {
      source.forEachRemaining(action.andThen(_ -> pay()));
    }
  }

  private static final class Longs extends Metered<Long, Spliterator.OfLong>
      implements Spliterator.OfLong {
    Longs(Spliterator.OfLong source) {
      super(source, Longs::new);
    }

    @Override
    public boolean tryAdvance(LongConsumer action) {
      pay();
      return source.tryAdvance(action);
    }

    @Override
    public void forEachRemaining(LongConsumer action) {
      source.forEachRemaining(action.andThen(_ -> pay()));
    }
  }

  private static final class Doubles extends Metered<Double, Spliterator.OfDouble>
      implements Spliterator.OfDouble {
    Doubles(Spliterator.OfDouble source) {
      super(source, Doubles::new);
    }

    @Override
    public boolean tryAdvance(DoubleConsumer action) {
      pay();
      return source.tryAdvance(action);
    }

    @Override
    public void forEachRemaining(DoubleConsumer action) {
      source.forEachRemaining(action.andThen(_ -> pay()));
    }
  }

  private MeteredStreams() {}

  /** The call returned a stream that may be endless and need never call the job's code. */
  public static Object metered(BaseStream<?, ?> stream) {
    return switch (stream) {
      case IntStream ints -> {
        Spliterator.OfInt source = ints.spliterator();
        yield isShort(source)
            ? owing(StreamSupport.intStream(source, false), source)
            : StreamSupport.intStream(new Ints(source), false);
      }
      case LongStream longs -> {
        Spliterator.OfLong source = longs.spliterator();
        yield isShort(source)
            ? owing(StreamSupport.longStream(source, false), source)
            : StreamSupport.longStream(new Longs(source), false);
      }
      case DoubleStream doubles ->
          StreamSupport.doubleStream(new Doubles(doubles.spliterator()), false);
      default ->
          StreamSupport.stream(new References<>(stream.spliterator()), false)
              .onClose(stream::close);
    };
  }

  /** A short range keeps the JDK's own loop. */
  private static boolean isShort(Spliterator<?> source) {
    return source.estimateSize() <= MAX_PREPAID_ELEMENTS;
  }

  private static Object owing(Object stream, Spliterator<?> source) {
    StreamDebts.opened(stream, source.estimateSize() / 8);
    return stream;
  }

  private static void pay() {
    Meter.current().tick(ELEMENT_FUEL);
  }
}
