package quarry.runtime.sandbox;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plain Java initialises a class at its first use, and a job initialises all before its first task.
 * This finds the order of first use, and refuses a job whose values may depend on a part of that
 * order that only running it would show.
 */
final class InitialiserOrder {
  private final Reach reach;
  private final Callees callees;
  private final StaticPlan plan;
  private final CodeWalk tasks;

  /** What each of the author's initialisers runs. */
  private final Map<JobClass, CodeWalk> initialisers = new LinkedHashMap<>();

  InitialiserOrder(Reach reach, Callees callees, StaticPlan plan) {
    this.reach = reach;
    this.callees = callees;
    this.plan = plan;
    tasks = plan.tasks;
    for (JobClass type : reach.present()) {
      JobClass.Method initialiser = type.methods.get("<clinit>()V");
      if (initialiser != null && reach.classes.isAuthors(type.name)) {
        var walk = new CodeWalk(reach, callees, false);
        walk.enter(initialiser, true);
        initialisers.put(type, walk);
      }
    }
  }

  List<JobClass> classes() throws Refusal {
    Set<JobClass> early = startedBy(reach.main());
    for (Map.Entry<JobClass, CodeWalk> initialiser : initialisers.entrySet()) {
      JobClass type = initialiser.getKey();
      boolean beforeTasks = type == reach.main() || isCertain(initialisers.get(reach.main()), type);
      for (JobClass.Field field : initialiser.getValue().accesses.keySet()) {
        if (field.isStatic()
            && field.owner() != type
            && reach.classes.isAuthors(field.owner().name)) {
          check(type, initialiser.getValue(), field, beforeTasks, early.contains(type));
        }
      }
    }
    Set<JobClass> order = new LinkedHashSet<>(List.of(reach.main()));
    order.addAll(tasks.touched.keySet());
    order.addAll(reach.present());
    return new ArrayList<>(order);
  }

  private void check(
      JobClass type, CodeWalk walk, JobClass.Field field, boolean beforeTasks, boolean early)
      throws Refusal {
    JobClass other = field.owner();
    StaticPlan.Slot slot = plan.slotOf(field.id());
    String start =
        walk.accessesOf(field).getFirst().place() + ", in the initialiser of " + type.displayName();
    List<FieldUses.Use> writes = new FieldUses(field, reach, callees, walk).writes();
    if (slot != null && plan.isMemo(field)) {
      return;
    }
    if (slot != null
        && (slot.isAssigned() || slot.isWritten())
        && !beforeTasks
        && !setsFirst(slot, writes)) {
      throw new Refusal(
          start
              + ", uses "
              + field.id()
              + ", which "
              + slot.changedAt()
              + " changes: a job runs its initialisers before its tasks; pass the value as an argument instead");
    }
    if (!early
        && startedBy(other).contains(type)
        && !comesFirst(type, other)
        && !comesFirst(other, type)) {
      throw new Refusal(
          start
              + ", uses "
              + field.id()
              + ", whose initialiser needs that class in turn: their values"
              + " depend on which is used first; move the fields into one class");
    }
    if (!writes.isEmpty()
        && !beforeTasks
        && !setsFirst(slot, writes)
        && !comesFirst(type, other)
        && !isCertain(initialisers.get(other), type)
        && !isChangedInOrder(field, type)) {
      throw new Refusal(
          start
              + ", changes "
              + field.id()
              + ": its value depends on when that class is first used;"
              + " make the change in the initialiser of "
              + other.displayName());
    }
  }

  /** A scratch buffer, which an initialiser uses as tasks do. */
  private static boolean setsFirst(StaticPlan.@Nullable Slot slot, List<FieldUses.Use> writes) {
    return slot != null && slot.discipline() != StaticPlan.Discipline.RESTORE && !writes.isEmpty();
  }

  /** Whether plain Java begins to initialise {@code first} before {@code second}, in every run. */
  private boolean comesFirst(JobClass first, JobClass second) {
    CodeWalk.Touch use = tasks.touched.get(first);
    CodeWalk.Touch later = tasks.touched.get(second);
    if (use != null && use.certain()) {
      return tasks.touched.entrySet().stream()
          .noneMatch(
              e -> e.getValue().order() < use.order() && startedBy(e.getKey()).contains(second));
    }
    // Otherwise only its own code may lead to the other class.
    return (later == null || isUsedOnlyBy(second, first))
        && initialisers.entrySet().stream()
            .noneMatch(e ->
                e.getKey() != first
                    && e.getKey() != second
                    && e.getValue().touched.containsKey(second));
  }

  /**
   * Whether the initialisers that use the field run in a known order, this one before any task
   * does.
   */
  private boolean isChangedInOrder(JobClass.Field field, JobClass writer) {
    CodeWalk.Touch use = tasks.touched.get(writer);
    return use != null
        && tasks.accessesOf(field).stream().allMatch(site -> tasks.orderOf(site) > use.order())
        && initialisers.entrySet().stream()
            .filter(e -> e.getKey() != field.owner() && e.getValue().accesses.containsKey(field))
            .allMatch(e -> isCertain(tasks, e.getKey()));
  }

  private boolean isUsedOnlyBy(JobClass type, JobClass user) {
    List<Site> sites = new ArrayList<>();
    type.fields.values().stream()
        .filter(JobClass.Field::isStatic)
        .forEach(f -> sites.addAll(tasks.accessesOf(f)));
    type.methods.values().forEach(method -> sites.addAll(tasks.callersOf(method)));
    return sites.stream()
        .allMatch(site -> site.method().owner == user || site.method().owner == type);
  }

  private static boolean isCertain(@Nullable CodeWalk walk, JobClass type) {
    CodeWalk.Touch touch = walk == null ? null : walk.touched.get(type);
    return touch != null && touch.certain();
  }

  /** The class, and all whose initialisers its own may set off. */
  private Set<JobClass> startedBy(JobClass type) {
    Set<JobClass> started = new HashSet<>(List.of(type));
    var open = new ArrayDeque<>(started);
    while (!open.isEmpty()) {
      CodeWalk walk = initialisers.get(open.pop());
      if (walk != null) {
        walk.touched.keySet().stream().filter(started::add).forEach(open::add);
      }
    }
    return started;
  }
}
