package quarry.runtime.codec;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Form;

/** What the rest of one run's step could see of the writes of its {@code any} joins' tasks. */
public final class Onlookers {
  private final Schema schema;
  private final Set<Object> read;
  private final Set<Object> tasksOfFormulas = Collections.newSetFromMap(new IdentityHashMap<>());
  private boolean readsStatics;

  public Onlookers(Codec codec, Object rootStep) {
    schema = codec.schema;
    read = Reachable.from(rootStep, this::isLeftOut);
    readsStatics |= read.stream().anyMatch(this::readsStatics);
    read.removeIf(it -> !Traits.canChange(it) || !schema.mayWriteAnywhere(it));
  }

  public static boolean isAny(@Nullable Object step) {
    return (step instanceof Form.Fork<?> fork && fork.gate == Form.Gate.ANY)
        || (step instanceof Form.Indexed<?> indexed && indexed.gate == Form.Gate.ANY)
        || (step instanceof Form.Formula<?> formula && formula.gate == Form.Gate.ANY);
  }

  /** Whether they may read what the join's tasks, or any below those, may try to change. */
  public boolean maySeeAWriteOf(Object any) {
    return (readsStatics && schema.mayChangeStatics)
        || (!read.isEmpty() && !Collections.disjoint(read, Reachable.from(any, schema.constants)));
  }

  private boolean readsStatics(Object part) {
    return part instanceof Form.Then<?> then
        && then.continuation != null
        && schema.handover.mayReadStatics(then.continuation.getClass());
  }

  private boolean isLeftOut(Object part) {
    if (schema.constants.contains(part)) {
      readsStatics |= !(part instanceof String || part instanceof Number);
      return true;
    } else if (isAny(part) && part instanceof Form.Formula<?> formula) {
      Collections.addAll(tasksOfFormulas, (Object[]) formula.steps);
      return false;
    }
    return isAny(part) || (part instanceof Form.Spawn && tasksOfFormulas.contains(part));
  }
}
