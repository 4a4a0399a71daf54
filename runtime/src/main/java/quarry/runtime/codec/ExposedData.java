package quarry.runtime.codec;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.api.Form;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.WriteTarget;
import quarry.runtime.sandbox.WriteTarget.Source;
import quarry.runtime.sandbox.WritesBelow;
import quarry.runtime.sandbox.support.JobClassLoader;
import quarry.runtime.sandbox.support.JobFields;
import quarry.runtime.sandbox.support.JobInstance;

/** What the tasks of one join, or any below those, may try to change. */
public final class ExposedData {
  private final RunState run;
  private final Handover handover;
  private final Set<Object> held;
  private final Map<Class<?>, List<Object>> byClass = new HashMap<>();
  private final List<Object> objects = new ArrayList<>();
  private final Map<Object, Set<Object>> asked = new HashMap<>();

  /** A continuation in the join may change a step's value, which is not known yet. */
  private final boolean hasValues;

  private boolean meetsConstants;
  private boolean hasStatics;

  public ExposedData(TaskCodec taskCodec, Object join) {
    run = taskCodec.run;
    handover = run.schema.handover;
    held = Reachable.from(join, this::isConstant);
    held.forEach(it -> byClass.computeIfAbsent(it.getClass(), _ -> new ArrayList<>()).add(it));
    // Any code may come by a static task or function.
    Set<Class<?>> classes = new HashSet<>(handover.classesOfConstants());
    classes.addAll(byClass.keySet());
    Set<WriteTarget> targets = new HashSet<>();
    classes.forEach(type -> targets.addAll(handover.writtenBelow(type)));
    meetsConstants |= classes.stream().anyMatch(handover::readsStaticsBelow);
    if (!targets.remove(WriteTarget.UNFOLLOWED) && classes.stream().noneMatch(Kinds::relaysCalls)) {
      targets.removeIf(it -> it.source().equals(Source.RELAYED));
    }
    hasValues = !targets.isEmpty() && byClass.containsKey(Form.Then.class);
    targets.forEach(it -> add(it.source(), it.kind()));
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

  private void add(Source source, Class<?> kind) {
    if (source.equals(Source.STATIC)) {
      hasStatics |= handover.hasStaticsOf(kind);
    } else if (source.owner().isEmpty()) {
      addAnything(kind);
    } else {
      if (hasValues || ownersAmong(handover.classesOfConstants(), source).findAny().isPresent()) {
        hasStatics |= meetsConstants && handover.hasStaticsOf(kind);
      }
      ownersAmong(byClass.keySet(), source)
          .flatMap(type -> byClass.getOrDefault(type, List.of()).stream())
          .forEach(owner -> addFrom(owner, source, kind));
    }
  }

  private static Stream<Class<?>> ownersAmong(Collection<Class<?>> classes, Source source) {
    return classes.stream()
        .filter(type ->
            Stream.<Class<?>>iterate(type, it -> it != null, Class::getSuperclass)
                .anyMatch(it -> it.getName().equals(source.owner())));
  }

  private void addAnything(Class<?> kind) {
    hasStatics |= meetsConstants && handover.hasStaticsOf(kind);
    if (isNew(held, 0, kind)) {
      held.forEach(it -> addOne(it, kind));
    }
  }

  private void addFrom(Object owner, Source source, Class<?> kind) {
    if (source.field().isEmpty()) {
      addBelow(owner, source.depth(), source, kind);
    }
    List<String> names = JobFields.fieldNames(owner.getClass());
    for (int i = 0; i < names.size(); i++) {
      if (names.get(i).equals(source.field())) {
        addBelow(JobFields.fieldValues(owner).get(i), source.depth(), source, kind);
      }
    }
  }

  private void addBelow(@Nullable Object object, int depth, Source source, Class<?> kind) {
    if (object == null || Traits.isScalar(object)) {
      return;
    }
    boolean isAll = source.depth() == Source.MAX_DEPTH && depth == 0;
    if (!isNew(object, isAll ? -1 : Source.MAX_DEPTH * source.depth() + depth, kind)) {
      return;
    }
    if (isAll || Views.shownBy(object) != null) {
      Reachable.from(object, _ -> false).forEach(it -> addOne(it, kind));
    } else if (depth == 0) {
      addOne(object, kind);
    } else if (JobClassLoader.defined(object.getClass())) {
      // Its own code gives its elements.
      addAnything(kind);
    } else {
      Reachable.partsOf(object).forEach(part -> addBelow(part, depth - 1, source, kind));
    }
  }

  /** Thousands of tasks may hold one large table. */
  private boolean isNew(Object object, int question, Class<?> kind) {
    return asked
        .computeIfAbsent(
            List.of(question, kind), _ -> Collections.newSetFromMap(new IdentityHashMap<>()))
        .add(object);
  }

  private void addOne(Object object, Class<?> kind) {
    Class<?> type = object.getClass();
    boolean isOwnCollection = kind == Collection.class && Kinds.of(object) == Kind.OWN_COLLECTION;
    if (WritesBelow.kindOf(type) != kind && !isOwnCollection) {
      return;
    } else if (run.schema.constants.contains(object)) {
      hasStatics |= handover.hasStaticsOf(kind);
    } else if (Traits.canChange(object)
        && (isOwnCollection
            || !(object instanceof JobInstance)
            || handover.changesFieldsOf(type))) {
      objects.add(object);
    }
  }

  private boolean isConstant(Object part) {
    boolean isConstant = run.schema.constants.contains(part);
    meetsConstants |= isConstant && !(part instanceof String || part instanceof Number);
    return isConstant;
  }
}
