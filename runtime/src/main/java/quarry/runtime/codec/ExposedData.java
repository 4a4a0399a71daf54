package quarry.runtime.codec;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.api.Form;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.WritesBelow;
import quarry.runtime.sandbox.support.JobInstance;

/** What the tasks of one join, or any below those, may try to change. */
public final class ExposedData {
  private final RunState run;
  private final List<Object> objects;
  private final boolean hasStatics;

  /** A continuation in the join may change a step's value, which is not known yet. */
  private final boolean hasValues;

  private boolean holdsAConstant;

  public ExposedData(TaskCodec taskCodec, Object join) {
    run = taskCodec.run;
    Handover handover = run.schema.handover;
    Set<Object> held = Reachable.from(join, this::isConstant);
    Set<Class<?>> kinds = handover.writtenBelow(held);
    objects =
        held.stream()
            .filter(it -> Traits.canChange(it) && kinds.contains(WritesBelow.kindOf(it.getClass())))
            .filter(it -> !(it instanceof JobInstance) || handover.changesFieldsOf(it.getClass()))
            .toList();
    hasStatics = handover.mayHitStatics(kinds, holdsAConstant);
    hasValues = WritesBelow.hasAWrite(kinds) && held.stream().anyMatch(Form.Then.class::isInstance);
  }

  public static boolean isAny(@Nullable Object step) {
    return (step instanceof Form.Fork<?> fork && fork.gate == Form.Gate.ANY)
        || (step instanceof Form.Indexed<?> indexed && indexed.gate == Form.Gate.ANY)
        || (step instanceof Form.Formula<?> formula && formula.gate == Form.Gate.ANY);
  }

  public boolean isEmpty() {
    return !hasStatics && !hasValues && objects.isEmpty();
  }

  /** Whether another task holds any of it. That is known once the run has handed out all. */
  public boolean isShared(boolean sharesSteps) {
    return hasStatics
        || (hasValues && sharesSteps)
        || objects.stream()
            .anyMatch(it ->
                run.holders.isShared(it)
                    || run.labels.labelOf(run.labels.arrivalOf(it)) != Labels.NONE);
  }

  private boolean isConstant(Object part) {
    boolean isConstant = run.schema.constants.contains(part);
    holdsAConstant |= isConstant && !(part instanceof String || part instanceof Number);
    return isConstant;
  }
}
