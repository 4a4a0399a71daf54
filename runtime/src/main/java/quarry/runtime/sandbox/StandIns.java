package quarry.runtime.sandbox;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The copies that have arrived in another class than their originals had, each with the {@linkplain
 * Lookalikes#questionsThatTell questions} that would show it. A task that asks one fails. A copy is
 * always a new object, so no step finds another's here.
 */
public final class StandIns {
  /** It compares by identity, and so runs none of the job's code. */
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object copy, @Nullable ReferenceQueue<Object> queue) {
      super(copy, queue);
      hash = System.identityHashCode(copy);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object copy = get();
      return this == other || (copy != null && other instanceof Key key && key.refersTo(copy));
    }
  }

  private final Map<Key, int[]> questions = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> gone = new ReferenceQueue<>();

  StandIns() {}

  public void add(Object copy, int[] telling) {
    for (Object key = gone.poll(); key != null; key = gone.poll()) {
      questions.remove((Key) key);
    }
    questions.put(new Key(copy, gone), telling);
  }

  /** Null if the object stands for no other. */
  public int @Nullable [] questionsAbout(@Nullable Object object) {
    return object == null || questions.isEmpty() ? null : questions.get(new Key(object, null));
  }

  /** For rewritten code: precedes the question with that number. */
  public static void asking(@Nullable Object object, int question) {
    int[] telling =
        object instanceof Iterable || object instanceof Map || object instanceof Map.Entry
            ? Meter.current().statics.standIns.questionsAbout(object)
            : null;
    if (telling != null && Arrays.stream(telling).anyMatch(it -> it == question)) {
      throw Guards.forbiddenHere(
          "casts a view or a collection of the job's own, or asks for its class, but that has"
              + " travelled as a copy of its elements, in another class: declare it by its"
              + " interface, or copy it into one of the JDK's collections before you pass it on");
    }
  }

  /** For rewritten code: precedes {@code type.isInstance(object)} or {@code type.cast(object)}. */
  public static void askingOf(@Nullable Class<?> type, @Nullable Object object) {
    if (type != null && Lookalikes.mayTell(type)) {
      asking(object, Lookalikes.ANY_CLASS);
    }
  }
}
