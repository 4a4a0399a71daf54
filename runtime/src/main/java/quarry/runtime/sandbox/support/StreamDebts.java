package quarry.runtime.sandbox.support;

import java.lang.invoke.MethodHandle;
import java.util.WeakHashMap;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For rewritten code: a stream pays for its own source when it ends, and only a little if it may
 * have left most of that unread.
 */
@SuppressWarnings({"overloads", "FunctionalInterfaceClash"}) // No source calls them.
public final class StreamDebts {
  private static final int EARLY_END_FUEL = Costs.EARLY_END_BYTES / 2;
  private static final Class<?> PIPELINE = Stream.of().getClass().getSuperclass().getSuperclass();
  private static final MethodHandle SOURCE = JdkFields.getter(PIPELINE, "sourceStage");

  /** What all the stages of one stream owe. */
  private static final class Debt {
    private long fuel;
    private boolean mayEndEarly;

    /** That of the stream into which this one flows. */
    private @Nullable Debt outer;

    private long due(long whole) {
      for (Debt it = this; it != null; it = it.outer) {
        if (it.mayEndEarly) {
          return Math.min(whole, EARLY_END_FUEL);
        }
      }
      return whole;
    }

    private long take() {
      long due = due(fuel);
      fuel = 0;
      return due;
    }

    /** Only a stream that flows nowhere yet can be given a place, so there are no circles. */
    private long flowInto(Debt next) {
      Debt last = next;
      while (last.outer != null) {
        last = last.outer;
      }
      if (outer == null && !last.equals(this)) {
        outer = next;
      }
      return take();
    }
  }

  // Debts by their streams' first stages. Most streams end before the next opens, and a weak
  // reference would cost more than they do.
  private final WeakHashMap<Object, Debt> older = new WeakHashMap<>();
  private @Nullable Object newestSource;
  private @Nullable Debt newest;

  private StreamDebts() {}

  /** The call has made a stream over this much. */
  public static void opened(@Nullable Object stream, long bytes) {
    if (bytes <= Costs.EARLY_END_BYTES) {
      Meter.current().charge(bytes / 2);
    } else {
      debtOf(stream).fuel += bytes / 2;
    }
  }

  /** The call can end the stream early. */
  public static void stopsEarly(@Nullable Object stream) {
    Debt debt = find(stream);
    if (debt != null) {
      debt.mayEndEarly = true;
    }
  }

  /** The call has run the stream. */
  public static void ended(@Nullable Object stream) {
    Debt debt = close(stream);
    if (debt != null) {
      Meter.current().charge(debt.take());
    }
  }

  /** The call has made this part flow into the whole. */
  public static void joined(Object whole, Object part) {
    Debt debt = close(part);
    if (debt != null) {
      Debt outer = debtOf(whole);
      outer.fuel += debt.flowInto(outer);
    }
  }

  // The JDK ends the streams that the function of a flatMap gives, so they pay as they are given.

  public static <T> @Nullable Function<T, ?> paying(Object stream, @Nullable Function<T, ?> f) {
    Debt outer = debtOf(stream);
    return f == null ? null : it -> paid(f.apply(it), outer);
  }

  public static @Nullable IntFunction<?> paying(Object stream, @Nullable IntFunction<?> f) {
    Debt outer = debtOf(stream);
    return f == null ? null : it -> paid(f.apply(it), outer);
  }

  public static @Nullable LongFunction<?> paying(Object stream, @Nullable LongFunction<?> f) {
    Debt outer = debtOf(stream);
    return f == null ? null : it -> paid(f.apply(it), outer);
  }

  public static @Nullable DoubleFunction<?> paying(Object stream, @Nullable DoubleFunction<?> f) {
    Debt outer = debtOf(stream);
    return f == null ? null : it -> paid(f.apply(it), outer);
  }

  private static Object paid(Object inner, Debt outer) {
    Debt debt = close(inner);
    if (debt != null) {
      Meter.current().charge(debt.flowInto(outer));
    }
    return inner;
  }

  private static @Nullable Debt find(@Nullable Object stream) {
    StreamDebts debts = Meter.current().debts;
    if (debts == null || stream == null || !PIPELINE.isInstance(stream)) {
      return null;
    }
    Object source = JdkFields.read(SOURCE, stream);
    return source.equals(debts.newestSource)
        ? debts.newest
        : debts.older.isEmpty() ? null : debts.older.get(source);
  }

  /** The debt of a stream that cannot be used again. */
  private static @Nullable Debt close(@Nullable Object stream) {
    Debt debt = find(stream);
    StreamDebts debts = Meter.current().debts;
    if (debts != null && debt != null && debt.equals(debts.newest)) {
      debts.newestSource = null;
      debts.newest = null;
    }
    return debt;
  }

  private static Debt debtOf(@Nullable Object stream) {
    Debt known = find(stream);
    if (known != null || stream == null || !PIPELINE.isInstance(stream)) {
      return known == null ? new Debt() : known;
    }
    Meter meter = Meter.current();
    StreamDebts debts = meter.debts == null ? new StreamDebts() : meter.debts;
    meter.debts = debts;
    if (debts.newestSource != null) {
      debts.older.put(debts.newestSource, debts.newest);
    }
    debts.newestSource = JdkFields.read(SOURCE, stream);
    debts.newest = new Debt();
    return debts.newest;
  }
}
