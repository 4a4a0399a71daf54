package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StaticPlan.Slot;

/** Walks what the initialisers left in static fields, and sorts it into shared and per-step. */
final class StaticSurvey {
  private static final int VISIT_FUEL = 150;

  /** What a static field, or a field of an enum constant, holds. */
  private record Root(Object value, @Nullable Slot slot) {
    boolean isWritten() {
      return slot != null && slot.isWritten();
    }
  }

  private final Map<Object, Object[]> composedParts;
  private final Reach reach;
  private final StaticPlan plan;
  private final List<Root> roots = new ArrayList<>();
  private final Set<Object> enumsSeen = identitySet();
  private final Set<Object> shared = identitySet();
  private final List<Object> tables = new ArrayList<>();

  /** The mutable objects that a task can get hold of, each with the first root that leads to it. */
  private final IdentityHashMap<Object, Root> exposed = new IdentityHashMap<>();

  private final Set<Field> changeable = new LinkedHashSet<>();
  private final Statics.Survey survey =
      new Statics.Survey(
          identitySet(),
          new IdentityHashMap<>(),
          new BitSet(),
          new BitSet(),
          new BitSet(),
          shared,
          new IdentityHashMap<>());
  private final BitSet deep = new BitSet();

  /** What one walk found below its root. */
  private static final class Findings {
    final List<Object> objects = new ArrayList<>();
    final List<Object> opaque = new ArrayList<>();
    final List<Object> mutable = new ArrayList<>();
    final List<Object> arrays = new ArrayList<>();
    @Nullable Class<?> unknown;
  }

  StaticSurvey(Map<Object, Object[]> composedParts, Reach reach, StaticPlan plan) {
    this.composedParts = composedParts;
    this.reach = reach;
    this.plan = plan;
  }

  Statics survey(List<Class<?>> classes) {
    for (Class<?> type : classes) {
      for (Field field : JobFields.declaredFields(type)) {
        if (Modifier.isStatic(field.getModifiers())) {
          addRoot(field, null);
        }
      }
      // The JDK keeps what values() first returned, so no step must be the first to ask.
      Object[] constants = type.getEnumConstants();
      if (constants != null) {
        walk(Arrays.asList(constants));
      }
    }
    // A walk may add roots. One view that turns out to be live may expose what is behind another.
    for (int known = -1; known < exposed.size(); ) {
      known = exposed.size();
      for (int i = 0; i < roots.size(); i++) {
        Root root = roots.get(i);
        walk(List.of(root.value())).mutable.forEach(object -> exposed.putIfAbsent(object, root));
      }
    }
    // An array that a constant field holds is frozen, whatever else holds it.
    List<Root> rest = roots.stream().filter(root -> !shareAll(root)).toList();
    rest.forEach(this::classify);
    survey.flat().andNot(deep);
    survey.flat().andNot(survey.entangled());
    changeable.removeIf(field -> !isMemo(field));
    return new Statics(
        null,
        plan.slots,
        new FrozenArrays(tables),
        survey,
        new StaticCopier(shared, composedParts),
        new StaticChanges(Set.copyOf(changeable), composedParts));
  }

  private void addRoot(Field field, @Nullable Object constant) {
    Object value = field.getType().isPrimitive() ? null : JobFields.read(field, constant);
    if (value != null) {
      roots.add(new Root(value, plan.slotOf(JobFields.idOf(field))));
    }
  }

  private boolean shareAll(Root root) {
    Findings found = walk(List.of(root.value()));
    return (!root.isWritten() || found.arrays.isEmpty()) && share(found);
  }

  private void classify(Root root) {
    Object value = root.value();
    // A field has no slot only if its type leaves nothing to copy.
    int slot = Objects.requireNonNull(root.slot()).index();
    Findings found = walk(List.of(value));
    survey.copied().add(value);
    survey.holdsCopied().set(slot);
    Class<?> culprit = found.unknown;
    for (Object opaque : found.opaque) {
      if (!share(walk(List.of(opaque))) && !StaticCopier.isCopiableView(opaque)) {
        culprit = opaque.getClass();
      }
    }
    if (culprit != null) {
      survey.unusable().put(value, Texts.getName(culprit));
    }
    // If its copies hold the very same elements, a lookup finds the same in the original.
    boolean flat =
        !root.isWritten()
            && (value instanceof Collection || value instanceof Map)
            && StaticCopier.isMutableJdk(value)
            && share(walk(StaticCopier.contents(value)));
    (flat ? survey.flat() : deep).set(slot);
    found.arrays.removeIf(shared::contains);
    if (culprit == null && root.slot().isConstant()) {
      var home = new Statics.Home(root.slot(), value);
      found.objects.stream()
          .filter(object -> !shared.contains(object))
          .forEach(object -> survey.homes().putIfAbsent(object, home));
    }
    for (Object object : Stream.concat(found.mutable.stream(), found.arrays.stream()).toList()) {
      Slot other = exposed.computeIfAbsent(object, _ -> root).slot();
      if (other != null && other.index() != slot) {
        survey.entangled().set(slot);
        survey.entangled().set(other.index());
      }
    }
    found.objects.stream()
        .filter(JobObject.class::isInstance)
        .map(JobFields::instanceFields)
        .forEach(changeable::addAll);
  }

  private boolean isMemo(Field field) {
    JobClass owner = reach.classes.find(field.getDeclaringClass().getName().replace('.', '/'));
    JobClass.Field own =
        owner == null
            ? null
            : owner.fields.get(field.getName() + ":" + field.getType().descriptorString());
    return own != null && plan.isMemo(own);
  }

  private boolean share(Findings found) {
    if (!found.mutable.isEmpty() || found.unknown != null) {
      return false;
    }
    for (Object object : found.objects) {
      if (shared.add(object) && object.getClass().isArray()) {
        tables.add(object);
      }
    }
    return true;
  }

  private Findings walk(List<@Nullable Object> starts) {
    var found = new Findings();
    Set<Object> seen = identitySet();
    List<@Nullable Object> waiting = new ArrayList<>(starts);
    while (!waiting.isEmpty()) {
      Object next = waiting.removeLast();
      if (next instanceof Enum<?> constant) {
        // Constants cannot be copied, so reads of their fields are treated like static ones.
        if (JobClassLoader.defined(constant.getDeclaringClass()) && enumsSeen.add(constant)) {
          JobFields.instanceFields(constant).forEach(field -> addRoot(field, constant));
        }
      } else if (next != null
          && !StaticCopier.isImmutableLeaf(next)
          && !shared.contains(next)
          && seen.add(next)) {
        Meter.current().charge(VISIT_FUEL);
        found.objects.add(next);
        waiting.addAll(partsOf(next, found));
      }
    }
    return found;
  }

  private Collection<? extends @Nullable Object> partsOf(Object object, Findings found) {
    if (object.getClass().isArray()) {
      found.arrays.add(object);
      return object instanceof Object[] elements ? Arrays.asList(elements) : List.of();
    }
    if (object instanceof JobObject || object instanceof JobRecord) {
      // Its hash code is given on first use, which would be a write by a step.
      JobFields.settleHash(object);
      if (JobFields.instanceFields(object).stream()
              .map(JobFields::idOf)
              .anyMatch(reach::isWrittenAfterConstruction)
          || (reach.writesModCount && object instanceof AbstractList)) {
        found.mutable.add(object);
      }
      return JobFields.fieldValues(object);
    }
    if (object instanceof Optional<?> optional) {
      return optional.stream().toList();
    }
    if (StaticCopier.isImmutableList(object)) {
      return (List<?>) object;
    }
    if (StaticCopier.isMutableJdk(object)) {
      found.mutable.add(object);
      return StaticCopier.contents(object);
    }
    Object[] parts = composedParts.get(object);
    if (parts == null) {
      found.unknown = object.getClass();
      return List.of();
    }
    found.opaque.add(object);
    // What is behind a read-only view never changes, unless a task can reach it some other way.
    boolean hidesCollection =
        (object instanceof Collection || object instanceof Map)
            && parts.length == 1
            && StaticCopier.isMutableJdk(parts[0])
            && !exposed.containsKey(parts[0]);
    return hidesCollection ? StaticCopier.contents(parts[0]) : Arrays.asList(parts);
  }

  private static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
