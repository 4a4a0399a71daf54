package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.model.Malformed;
import quarry.runtime.sandbox.support.JobRecord;

/**
 * A search's problem, as one step has it. Its objects cannot change, so a node holds them by
 * number, like {@link Constants}, and each call gets the problem's own.
 */
public final class Problem {
  public final Object value;

  /** All the arrays in it. */
  public final List<Object> arrays;

  /** Null for one that a node holds as a copy. */
  private final List<@Nullable Object> byNumber = new ArrayList<>();

  private final Numbering numbers = new Numbering();
  private final Set<Class<?>> classes = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Whether any that has a number is a record, a string or an optional. */
  private boolean hasSmallParts;

  /**
   * Throws {@link TaskFailure} if anything in it but an array can change.
   *
   * @param encoded its objects, as its encoding counts them
   */
  Problem(Object value, List<Object> encoded, Schema schema) {
    this.value = value;
    Set<Object> readOnly = ProblemCheck.objectsOf(value, schema);
    arrays = readOnly.stream().filter(object -> object.getClass().isArray()).toList();
    for (Object object : encoded) {
      if (readOnly.remove(object) && schema.needsIdentity(object)) {
        byNumber.add(object);
        numbers.add(object);
        classes.add(object.getClass());
        hasSmallParts |=
            object instanceof JobRecord || object instanceof String || object instanceof Optional;
      } else {
        byNumber.add(null);
        numbers.skip();
      }
    }
  }

  /** The object's number, or -1. */
  int numberOf(Object object) {
    return classes.contains(object.getClass()) ? numbers.find(object) : -1;
  }

  Object at(int number) {
    Object object = number < byNumber.size() ? byNumber.get(number) : null;
    if (object == null) {
      throw new Malformed("a node names an object that its problem does not have");
    }
    return object;
  }

  /** Whether the node itself is one of its objects. */
  public boolean has(@Nullable Object node) {
    return hasSmallParts && node != null && numberOf(node) >= 0;
  }

  /** Whether one of the {@link SmallTrees} holds any of its objects. */
  public boolean isIn(@Nullable Object tree) {
    return hasSmallParts
        && !Traits.isScalar(tree)
        && (has(tree)
            || (tree instanceof Optional<?> optional && isIn(optional.orElse(null)))
            || (tree instanceof JobRecord record
                && Arrays.stream(record.quarry$fields()).anyMatch(this::isIn)));
  }
}
