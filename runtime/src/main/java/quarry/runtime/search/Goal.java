package quarry.runtime.search;

import java.util.ArrayList;
import java.util.List;

/** A call, a join or a position, as {@link Fixpoint} sees it. A subclass holds the outcome. */
public abstract class Goal {
  /** How many inputs it has, once it is open. With none, and no outcome, it never gets one. */
  protected int width;

  /** How many levels its outcome takes below it. */
  protected int height;

  /** The inputs that have been asked for, and the goals that have asked for this one. */
  List<Goal> inputs = List.of();

  List<Goal> users = List.of();

  /** The fewest levels between the root and it, as far as that is known. */
  int depth = Integer.MAX_VALUE;

  /** How many inputs have given their outcomes. */
  int given;

  boolean isOpen;
  boolean isResolved;

  /** Whether it waits for something that lies too deep. */
  boolean isCutOff;

  /** Whether it runs the job's code, and so must be within the limit and has its inputs deeper. */
  protected abstract boolean isCall();

  /** Begins it, and says whether it has its outcome already. */
  protected abstract boolean open();

  protected abstract Goal input(int index);

  /** Whether it may go on to its next input while it waits for one. */
  protected abstract boolean isAny();

  /** For such a goal: whether the input's outcome makes all others needless. */
  protected abstract boolean isDecidedBy(Goal input);

  /** Takes the inputs in order, or just a deciding one. Says whether it has its outcome. */
  protected abstract boolean take(Goal input);

  /** Hears that its outcome and height are final. */
  protected abstract void keep();

  /** Hears that it has no outcome at any depth. */
  protected abstract void keepEndless();

  static List<Goal> with(List<Goal> list, Goal more) {
    if (list.isEmpty()) {
      return List.of(more);
    }
    List<Goal> longer = list.size() == 1 ? new ArrayList<>(list) : list;
    longer.add(more);
    return longer;
  }
}
