package quarry.core.client;

import java.util.function.Consumer;
import java.util.function.Function;

/** What came of a question to the grid. */
public sealed interface Answer<T> {
  record Got<T>(T value) implements Answer<T> {}

  /** There is no such thing, or it is not allowed. Asking again does not help. */
  record Refused<T>(String reason) implements Answer<T> {}

  /** No gateway gave an answer that could be believed, in time. */
  record Unknown<T>(String reason) implements Answer<T> {}

  default <U> Answer<U> map(Function<T, U> function) {
    return switch (this) {
      case Got<T>(T value) -> new Got<>(function.apply(value));
      case Refused<T>(String reason) -> new Refused<>(reason);
      case Unknown<T>(String reason) -> new Unknown<>(reason);
    };
  }

  /** Goes on with the value, or else gives {@code done} the reason why there is none. */
  default <U> void then(Consumer<Answer<U>> done, Consumer<T> next) {
    switch (this) {
      case Got<T>(T value) -> next.accept(value);
      case Refused<T>(String reason) -> done.accept(new Refused<>(reason));
      case Unknown<T>(String reason) -> done.accept(new Unknown<>(reason));
    }
  }
}
