package quarry.jdk;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** On one thread it is a list of fixed size. */
public class AtomicReferenceArray<E> {
  private final List<@Nullable E> elements;

  @SuppressWarnings("unchecked")
  public AtomicReferenceArray(int length) {
    elements = Arrays.asList((E[]) new Object[length]);
  }

  public int length() {
    return elements.size();
  }

  public @Nullable E get(int index) {
    return elements.get(index);
  }

  public void set(int index, @Nullable E element) {
    elements.set(index, element);
  }

  public @Nullable E getAndSet(int index, @Nullable E element) {
    return elements.set(index, element);
  }

  @Override
  public String toString() {
    return elements.toString();
  }
}
