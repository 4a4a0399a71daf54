package quarry.runtime.sandbox;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.Vector;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.StaticPlan.Discipline;
import quarry.runtime.sandbox.StaticPlan.Slot;
import quarry.runtime.sandbox.Statics.Scratch;

/** Walks what the initialisers left in static fields, and sorts it into shared and per-step. */
final class StaticSurvey {
  private static final int VISIT_FUEL = 150;

  /** What a static field, or a field of an enum constant, holds. */
  private record Root(Object value, String id, @Nullable Slot slot) {
    boolean isWritten() {
      return slot != null && slot.isWritten();
    }
  }

  /** The fields that need a slot and have none, or whose contents refute their discipline. */
  final Set<String> doubted = new TreeSet<>();

  private final Reach reach;
  private final StaticPlan plan;
  private final Statics.Survey survey;
  private final Set<Object> shared;
  private final List<Root> roots = new ArrayList<>();
  private final Set<Object> enumsSeen = identitySet();
  private final List<Object> tables = new ArrayList<>();

  /** The mutable objects that a task can get hold of, each with the first root that leads to it. */
  private final IdentityHashMap<Object, Root> exposed = new IdentityHashMap<>();

  /** The arrays that must not be frozen: tasks write to them, or a buffer or a list can. */
  private final Set<Object> writable = identitySet();

  private final IdentityHashMap<Object, List<Scratch>> scratch = new IdentityHashMap<>();

  /** What an initialiser can read that plain Java may run in the midst of a task. */
  private final Set<Object> readLate = identitySet();

  /** The memo tables that were seen, by what holds them, and how many have each row. */
  private final IdentityHashMap<Object, Set<String>> memoFields = new IdentityHashMap<>();

  private final IdentityHashMap<Object, Integer> memoRows = new IdentityHashMap<>();

  private final BitSet deep = new BitSet();

  /** What one walk found below its root. */
  private static final class Findings {
    final List<Object> objects = new ArrayList<>();
    final List<Object> opaque = new ArrayList<>();
    final List<Object> mutable = new ArrayList<>();
    final List<Object> arrays = new ArrayList<>();
    @Nullable Class<?> unknown;
  }

  StaticSurvey(Initialising notes, Reach reach, StaticPlan plan, Set<String> lateFields) {
    this.reach = reach;
    this.plan = plan;
    survey = new Statics.Survey(notes.memoFields, lateFields, notes.parts, plan.comparands);
    shared = survey.shared();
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
    for (int known = -1; known < exposed.size() + writable.size(); ) {
      known = exposed.size() + writable.size();
      for (int i = 0; i < roots.size(); i++) {
        Root root = roots.get(i);
        walk(List.of(root.value())).mutable.forEach(object -> exposed.putIfAbsent(object, root));
      }
    }
    // Any other array that a constant field holds is frozen, whatever else holds it.
    List<Root> rest = roots.stream().filter(root -> !shareAll(root)).toList();
    rest.stream().filter(root -> root.slot() == null).forEach(root -> doubted.add(root.id()));
    if (doubted.isEmpty()) {
      findWhatIsReadLate(rest);
      rest.forEach(root -> findScratch(root.value(), Objects.requireNonNull(root.slot())));
      rest.forEach(root -> classify(root, Objects.requireNonNull(root.slot())));
      rest.forEach(root -> review(root.value(), Objects.requireNonNull(root.slot())));
      // The row and the holder are parts of the key, so two that share their entries are no memo.
      survey.overwritten().removeIf(row -> memoRows.getOrDefault(row, 0) > 1);
      findParts(rest);
    }
    survey.flat().andNot(deep);
    survey.flat().andNot(survey.entangled());
    return new Statics(null, plan, new FrozenArrays(tables), survey);
  }

  @SuppressWarnings("EnumOrdinal") // It picks the slot in rewritten code too.
  private void addRoot(Field field, @Nullable Enum<?> constant) {
    Object value = field.getType().isPrimitive() ? null : JobFields.read(field, constant);
    String id = JobFields.idOf(field);
    List<Slot> slots = plan.slotsOf(id);
    // This also refuses a hand-made constant whose ordinal would lead to another field's slot.
    Slot slot = slots.isEmpty() ? null : slots.get(constant == null ? 0 : constant.ordinal());
    if (value == null
        && slot != null
        && slot.discipline() == Discipline.FREE
        && Conversions.isBox(slot.field().type())) {
      doubted.add(id);
    } else if (value != null) {
      roots.add(new Root(value, id, slot));
      if (slot != null && slot.isWritten() && !slot.isAssigned()) {
        levelsOf(value, slot.dimensions()).forEach(writable::addAll);
      }
    }
  }

  /** An array, then its rows, and so on, for so many levels. */
  static List<List<Object>> levelsOf(Object array, int levels) {
    List<List<Object>> all = new ArrayList<>();
    for (List<Object> level = List.of(array); all.size() < levels; ) {
      all.add(level);
      level =
          level.stream()
              .flatMap(each ->
                  all.size() < levels && each instanceof Object[] rows
                      ? Arrays.stream(rows)
                      : Stream.empty())
              .filter(Objects::nonNull)
              .toList();
    }
    return all;
  }

  /** A change to such an object counts by whichever field it is made. */
  private void findWhatIsReadLate(List<Root> rest) {
    rest.stream()
        .filter(root -> survey.lateFields().contains(root.id()))
        .forEach(root -> readLate.addAll(walk(List.of(root.value())).objects));
    for (Root root : readLate.isEmpty() ? List.<Root>of() : rest) {
      if (walk(List.of(root.value())).objects.stream().anyMatch(readLate::contains)) {
        survey.lateFields().add(root.id());
      }
    }
  }

  private void findParts(List<Root> rest) {
    List<Root> holders = rest.stream().filter(this::mayHaveParts).toList();
    if (holders.isEmpty()) {
      return;
    }
    List<@Nullable Object> values = new ArrayList<>(roots.stream().map(Root::value).toList());
    IdentityHashMap<Object, Integer> references = new IdentityHashMap<>();
    Stream.<@Nullable Object>concat(
            values.stream(),
            walk(values).objects.stream().flatMap(each -> partsOf(each, new Findings()).stream()))
        .filter(Objects::nonNull)
        .forEach(object -> references.merge(object, 1, Integer::sum));
    var parts = new PartSurvey(survey, plan.scratchParts, references, readLate);
    for (Root root : holders) {
      Slot slot = Objects.requireNonNull(root.slot());
      parts.add(slot, root.value(), walk(List.of(root.value())).objects);
      survey.rootsOwn().set(slot.index(), plan.isRootsOwn(slot.field()));
    }
    rest.forEach(
        root -> survey.parts().put(root.value(), parts.among(walk(List.of(root.value())).objects)));
  }

  private boolean mayHaveParts(Root root) {
    JobClass.Field field = Objects.requireNonNull(root.slot()).field();
    return plan.scratchParts.hasBuckets(field) || !plan.scratchParts.within(field).isEmpty();
  }

  /** Whether some element of the array, or of its rows, is that constant. */
  private static boolean holds(Object array, int dimensions, ConstantDesc constant) {
    for (Object row : levelsOf(array, dimensions).getLast()) {
      for (int i = 0; i < Costs.arrayLength(row); i++) {
        Meter.current().tick(1);
        Object element =
            switch (Array.get(row, i)) {
              case null -> ConstantDescs.NULL;
              case Boolean flag -> flag ? 1 : 0;
              case Character letter -> (int) letter;
              case Byte small -> (int) small;
              case Short small -> (int) small;
              case Object other -> other;
            };
        if (constant.equals(element)) {
          return true;
        }
      }
    }
    return false;
  }

  private void findScratch(Object value, Slot slot) {
    ConstantDesc blank = plan.blankOf(slot.field());
    if (blank != null && !holds(value, slot.dimensions(), blank)) {
      doubted.add(slot.field().id());
    } else if (slot.discipline() == Discipline.WRITE_FIRST) {
      levelsOf(value, slot.dimensions()).getLast().forEach(row -> addScratch(row, slot, true));
    } else if (slot.discipline() == Discipline.RESET_FIRST && admitsReset(value, slot)) {
      addScratch(value, slot, false);
      if (value instanceof ByteBuffer
          && StaticCopier.writableArrayOf(value) instanceof byte[] bytes) {
        addScratch(bytes, slot, true);
      }
    } else if (slot.discipline() == Discipline.FREE && showsOldContents(value, slot)) {
      doubted.add(slot.field().id());
    }
  }

  /** What {@link NeverRead} cannot see in the code: whose methods a write runs, and nulls. */
  private boolean showsOldContents(Object value, Slot slot) {
    boolean isDeclared = reach.classes.find(Platform.internalName(slot.field().type())) != null;
    TableKeys keys = Objects.requireNonNull(plan.memos.usesOf(slot.field())).keys();
    return walk(List.of(value)).objects.stream()
        .anyMatch(object ->
            (object instanceof JobObject && !isAuthors(object))
                || (isAuthors(object)
                    && (Identity.same(object, value)
                        ? !isDeclared
                        : object instanceof Collection || object instanceof Map))
                || (isSorted(object)
                    && (StaticCopier.comparatorOf(object) != null
                        || !Identity.same(object, value)
                        || !keys.sortQuietly(classesOf(keysOf(object)))))
                || ((object instanceof Set || object instanceof Map)
                    && !keys.equateQuietly(
                        Identity.same(object, value) && keysOf(object).isEmpty()))
                || (object instanceof Map<?, ?> map
                    && isQuiet(map)
                    && map.values().stream().anyMatch(Objects::isNull)));
  }

  private static boolean isSorted(Object object) {
    return object instanceof SortedMap
        || object instanceof SortedSet
        || object instanceof PriorityQueue;
  }

  private static Set<ClassDesc> classesOf(Collection<?> keys) {
    return keys.stream()
        .map(key -> key instanceof Enum<?> constant ? constant.getDeclaringClass() : key.getClass())
        .map(Platform::describe)
        .collect(Collectors.toSet());
  }

  /** Only the JDK's resets are known to forget. A library's is checked as each task ends. */
  private boolean admitsReset(Object object, Slot slot) {
    if (!JobClassLoader.defined(object.getClass()) || object.getClass().isArray()) {
      return true;
    }
    FieldUses uses = Objects.requireNonNull(plan.memos.usesOf(slot.field()));
    Reset reset =
        object instanceof JobObject && !isAuthors(object)
            ? Reset.of(object, slot, uses, SpareRoom.of(object, uses))
            : null;
    // Each check spends the object, so two fields must not reset it in two ways.
    Reset other = reset == null ? null : survey.resets().putIfAbsent(object, reset);
    if (reset != null && other != null && !other.name().equals(reset.name())) {
      survey.unusable().put(object, Texts.getName(object.getClass()));
    }
    return reset != null;
  }

  /** Behind one of the JDK's types, its methods may do more or less than their names say. */
  private boolean isAuthors(Object object) {
    Class<?> type = object.getClass();
    return JobClassLoader.defined(type)
        && !type.isArray()
        && reach.classes.isAuthors(type.getName().replace('.', '/'));
  }

  private void addScratch(Object object, Slot slot, boolean isByElement) {
    if (readLate.contains(object)) {
      return;
    }
    scratch
        .computeIfAbsent(object, _ -> new ArrayList<>())
        .add(new Scratch(object, slot, isByElement));
    survey.overwritten().add(object);
    survey.rootsOwn().set(slot.index(), plan.isRootsOwn(slot.field()));
  }

  private boolean shareAll(Root root) {
    Findings found = walk(List.of(root.value()));
    return (!root.isWritten() || found.arrays.isEmpty()) && share(found);
  }

  private void classify(Root root, Slot own) {
    Object value = root.value();
    int slot = own.index();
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
            && isQuiet(value)
            && share(
                walk(
                    value instanceof List<?> list
                        ? new ArrayList<>(list)
                        : StaticCopier.contents(value)));
    (flat ? survey.flat() : deep).set(slot);
    found.arrays.removeIf(shared::contains);
    List<Scratch> held =
        found.objects.stream().flatMap(o -> scratch.getOrDefault(o, List.of()).stream()).toList();
    held.forEach(each ->
        survey.scratch().put(each.object(), scratch.getOrDefault(each.object(), List.of())));
    survey.scratch().put(value, held);
    if (culprit == null && own.isConstant() && held.isEmpty()) {
      var home = new Statics.Home(own, value);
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
  }

  /** Settles what depends on all the other fields. */
  private void review(Object value, Slot slot) {
    if (slot.discipline() == Discipline.FREE && survey.entangled().get(slot.index())) {
      doubted.add(slot.field().id());
    }
    if (slot.discipline() == Discipline.MEMO && !survey.entangled().get(slot.index())) {
      addMemoTable(value, Math.max(1, slot.dimensions()), slot.field().id(), slot);
    }
    List<Object> objects = walk(List.of(value)).objects;
    for (Object object : objects) {
      if (exposed.containsKey(StaticCopier.hiddenArrayOf(object))) {
        survey.unusable().put(value, "read-only ByteBuffer over an array");
      }
      for (Field field : JobFields.instanceFields(object)) {
        int depth = survey.memoFields().getOrDefault(field, 0);
        Object table = depth > 0 ? JobFields.read(field, object) : null;
        if (table != null) {
          addMemoTable(table, depth, JobFields.idOf(field), object);
        }
      }
    }
    if (survey.entangled().get(slot.index())
        && !survey.unusable().containsKey(value)
        && objects.stream().anyMatch(this::hasKeysThatMayChange)) {
      survey.keyed().add(value);
    }
  }

  private boolean hasKeysThatMayChange(Object object) {
    if (!isQuiet(object)) {
      return false;
    }
    return keysOf(object).stream()
        .anyMatch(
            key -> key != null && !StaticCopier.isImmutableLeaf(key) && !shared.contains(key));
  }

  private static Collection<?> keysOf(Object object) {
    return switch (object) {
      case Map<?, ?> map -> map.keySet();
      case Set<?> set -> set;
      case PriorityQueue<?> queue -> queue;
      default -> List.of();
    };
  }

  /** An order may take two keys for one. A library's table has parts of its own. */
  private void addMemoTable(Object table, int depth, String fieldId, Object holder) {
    if (memoFields.computeIfAbsent(holder, _ -> new HashSet<>()).add(fieldId)) {
      levelsOf(table, depth)
          .forEach(rows -> rows.forEach(it -> memoRows.merge(it, 1, Integer::sum)));
    }
    if (!(table instanceof SortedMap<?, ?> map
            && (map.comparator() != null || plan.memos.sortsCoarsely(fieldId)))
        && !isAuthors(table)) {
      levelsOf(table, depth).forEach(survey.overwritten()::addAll);
      if (table instanceof JobObject) {
        JobFields.fieldValues(table).stream()
            .filter(part -> part != null && !survey.homes().containsKey(part))
            .forEach(survey.overwritten()::add);
      }
    }
  }

  /** Whether tasks can read this JDK collection at once. A vector would lock the others out. */
  private static boolean isQuiet(Object collection) {
    return StaticCopier.isMutableJdk(collection) && !(collection instanceof Vector);
  }

  private boolean share(Findings found) {
    if (!found.mutable.isEmpty() || found.unknown != null) {
      return false;
    }
    for (Object object : found.objects) {
      if (shared.add(object) && object.getClass().isArray()) {
        tables.add(object);
      } else if (object instanceof Map<?, ?> map) {
        settleViews(map);
      }
    }
    return true;
  }

  /** The JDK's maps keep each view that they make, so no step must be the first to ask for one. */
  private static void settleViews(Map<?, ?> map) {
    Map<String, Supplier<?>> views =
        Map.of("keySet", map::keySet, "values", map::values, "entrySet", map::entrySet);
    for (Method method : map.getClass().getMethods()) {
      if (method.getParameterCount() == 0
          && !Modifier.isAbstract(method.getModifiers())
          && !JobClassLoader.defined(method.getDeclaringClass())) {
        var _ = views.getOrDefault(method.getName(), () -> map).get();
      }
    }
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
      if (writable.contains(object) && Costs.arrayLength(object) > 0) {
        found.mutable.add(object);
      }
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
    if (StaticCopier.isImmutableCollection(object)) {
      return object instanceof Collection<?> elements ? elements : StaticCopier.contents(object);
    }
    if (StaticCopier.isMutableJdk(object)) {
      found.mutable.add(object);
      Optional.ofNullable(StaticCopier.writableArrayOf(object)).ifPresent(writable::add);
      return StaticCopier.contents(object);
    }
    Object[] parts =
        object.getClass() == AbstractMap.SimpleImmutableEntry.class
                && object instanceof Map.Entry<?, ?> entry
            ? new Object[] {entry.getKey(), entry.getValue()}
            : survey.composedParts().get(object);
    if (parts == null) {
      found.unknown = object.getClass();
      return List.of();
    }
    found.opaque.add(object);
    if (object instanceof Map && JobClassLoader.defined(parts[0].getClass())) {
      // It keeps the first key set and entry set that the job's map gives it.
      found.mutable.add(object);
    }
    // What is behind a read-only view never changes, unless a task can reach it some other way.
    boolean hidesCollection =
        (object instanceof Collection || object instanceof Map)
            && parts.length == 1
            && isQuiet(parts[0])
            && !exposed.containsKey(parts[0]);
    return hidesCollection ? StaticCopier.contents(parts[0]) : Arrays.asList(parts);
  }

  static Set<Object> identitySet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
