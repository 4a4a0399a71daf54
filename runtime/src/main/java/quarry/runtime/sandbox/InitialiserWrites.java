package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees which fields of other classes each initialiser uses and changes, by whatever calls it does
 * so.
 */
final class InitialiserWrites {
  /** An initialiser changed the field, or used it in any way. */
  private record Change(String className, JobClass.Field field) {}

  /** What a field held: one value, or one for each of an enum's constants. */
  private record Before(ObjectState values, Snapshot snapshot) {}

  /** A running initialiser. A field has no entry until its own class is initialised. */
  private record Watch(List<JobClass.Field> near, Map<JobClass.Field, Before> before) {}

  /** An initialiser read a field of a class whose own had set it off. */
  private record Cycle(String className, String running) {}

  final InitialisersMemos memos;

  private final Map<Cycle, String> cycles = new LinkedHashMap<>();
  private final Set<Integer> filled = new HashSet<>();
  private final InitialiserOrder order;
  private final Supplier<Snapshot> snapshots;
  private final Map<String, Class<?>> classes = new HashMap<>();
  private final Set<String> initialised = new HashSet<>();
  private final Map<String, Watch> running = new LinkedHashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final Set<Change> uses = new LinkedHashSet<>();

  InitialiserWrites(InitialiserOrder order, List<Class<?>> loaded, Supplier<Snapshot> snapshots) {
    this.order = order;
    this.snapshots = snapshots;
    memos = new InitialisersMemos(snapshots);
    loaded.forEach(type -> classes.put(type.getName().replace('.', '/'), type));
  }

  void begins(String className) {
    var watch = new Watch(order.fieldsNear(className), new LinkedHashMap<>());
    running.put(className, watch);
    noteInitialised(watch);
  }

  void ends(String className) {
    initialised.add(className);
    memos
        .changedBy(className)
        .forEach(table -> changes.add(new Change(className, order.fieldOfMemo(table))));
    Watch watch = running.remove(className);
    if (watch != null) {
      watch
          .before()
          .forEach((field, before) -> {
            if (!before.values().matches(valuesOf(field)) || before.snapshot().hasChanged()) {
              changes.add(new Change(className, field));
              // The initialisers that set this one off are not to blame.
              running.values().forEach(outer -> outer.before().remove(field));
            }
          });
    }
    running.values().forEach(this::noteInitialised);
  }

  /** The running initialisers have come to a use of the field, by whatever calls. */
  void used(Deque<String> classNames, JobClass.Field field) {
    if (!classNames.isEmpty() && !order.isMain(classNames.getLast())) {
      boolean isFirst = uses.add(new Change(classNames.getFirst(), field));
      int table = isFirst ? order.memoToKeep(classNames.getFirst(), field) : -1;
      if (table >= 0) {
        memos.usedBy(classNames.getFirst(), table);
      }
    }
  }

  /** A collection that is filled all at once is itself the value. */
  void missEnds(int table) {
    if (order.fillsOnce(table) && filled.add(table)) {
      valuesOf(order.fieldOfMemo(table)).parts().forEach(value -> memos.stored(table, value));
    }
    memos.finish(table);
  }

  /** The running initialisers have come to a read of one of that class's fields. */
  void reading(Deque<String> classNames, String owner) {
    if (classNames.contains(owner)
        && !classNames.getFirst().equals(owner)
        && !order.isMain(classNames.getLast())) {
      cycles.computeIfAbsent(new Cycle(classNames.getFirst(), owner), _ -> Guards.here());
    }
  }

  /** Refuses a change or a use whose time in plain Java is not certain. */
  void check() throws Refusal {
    for (Change change : changes) {
      order.checkChange(change.className(), change.field());
    }
    for (Map.Entry<Cycle, String> cycle : cycles.entrySet()) {
      order.checkCycle(cycle.getKey().className(), cycle.getKey().running(), cycle.getValue());
    }
    for (Change use : uses) {
      order.checkUse(use.className(), use.field());
    }
  }

  private void noteInitialised(Watch watch) {
    for (JobClass.Field field : watch.near()) {
      if (order.isReady(field.owner(), initialised) && !watch.before().containsKey(field)) {
        var before = new Before(valuesOf(field), snapshots.get());
        before.values().parts().forEach(before.snapshot()::add);
        watch.before().put(field, before);
      }
    }
  }

  private ObjectState valuesOf(JobClass.Field field) {
    Class<?> owner = classes.get(field.owner().name);
    List<@Nullable Object> values = new ArrayList<>();
    for (Field real : owner == null ? List.<Field>of() : JobFields.declaredFields(owner)) {
      if (owner != null && JobFields.idOf(real).equals(field.id())) {
        Object[] holders = field.isStatic() ? new Object[1] : owner.getEnumConstants();
        if (holders != null) {
          Arrays.stream(holders).forEach(holder -> values.add(JobFields.read(real, holder)));
        }
      }
    }
    return new ObjectState(values, null);
  }
}
