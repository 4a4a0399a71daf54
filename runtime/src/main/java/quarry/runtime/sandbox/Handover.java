package quarry.runtime.sandbox;

import java.lang.classfile.Attributes;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LineNumber;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the codec needs to know of a job's code, to hand objects from one task to another. */
public final class Handover {
  /**
   * What a task, continuation or maker of one class may do while the engine runs it.
   *
   * @param arraysWritten the classes of primitive array that it may write to, other than arrays
   *     that it has just made. It needs no copy of the rest, and no guard.
   * @param capturesRead for a continuation or a maker: the components that it reads of each record
   *     that it captures. It may read all of one that is missing.
   * @param inputsRead the same for its parameters
   */
  public record Footprint(
      Set<Class<?>> arraysWritten,
      Map<Integer, Set<String>> capturesRead,
      Map<Integer, Set<String>> inputsRead) {}

  /** Whether tasks change a static field that they must put back. */
  public final boolean changesStatics;

  private final List<@Nullable Object> lasting = new ArrayList<>();
  private final Map<String, @Nullable Object> ofTheRoot = new HashMap<>();
  private final Map<String, Footprint> footprints = new HashMap<>();
  private final Map<String, String> lines = new HashMap<>();

  /** The names of the classes with a field that is written after construction. */
  private final Set<String> changing = new HashSet<>();

  /** The classes of primitive array that any task may write to. */
  private final Set<Class<?>> arraysWritten = new HashSet<>();

  /** Bit {@code n % 64} is set if tasks copy a static array of {@code n} references. */
  private final long copiedLengthBits;

  public final Lookalikes lookalikes;
  public final StandIns standIns;

  private final ForeignWrites foreignWrites;
  private final boolean comparesObjects;
  private final Statics statics;

  /** The kinds of array whose stores are guarded. */
  private final Set<TypeKind> guarded;

  /** The classes are initialised. */
  Handover(
      Reach reach, StaticPlan plan, StaticTypes types, Statics statics, List<Class<?>> classes) {
    this.statics = statics;
    guarded = types.tableKinds;
    lookalikes = plan.lookalikes;
    standIns = statics.standIns;
    changesStatics =
        plan.slots.stream()
            .anyMatch(it ->
                it.discipline() == StaticPlan.Discipline.RESTORE
                    && plan.isChangedByTasks(it)
                    && !plan.isRootsOwn(it.field()));
    foreignWrites = new ForeignWrites(reach, plan);
    Footprints all = new Footprints(reach);
    comparesObjects = Comparisons.anyOfObjects(reach);
    for (JobClass type : reach.present()) {
      if (type.isRecord()) {
        footprints.put(type.displayName(), all.of(type));
      }
      if (reach.classes.ancestry(type).own().stream()
          .flatMap(own -> own.instanceFields().stream())
          .anyMatch(it -> reach.isWrittenAfterConstruction(it.id()))) {
        changing.add(type.displayName());
      }
      type.methods.values().stream().filter(reach::isReached).forEach(this::read);
    }
    footprints.values().forEach(footprint -> arraysWritten.addAll(footprint.arraysWritten()));
    copiedLengthBits =
        statics.survey.homes().keySet().stream()
            .filter(Object[].class::isInstance)
            .mapToLong(Meter::lengthBitOf)
            .reduce(0, (a, b) -> a | b);
    Set<String> rootsOwn = new HashSet<>();
    for (JobClass type : reach.present()) {
      type.fields.values().stream()
          .filter(
              field -> field.isStatic() && !reach.classes.isEnum(type) && plan.isRootsOwn(field))
          .forEach(field -> rootsOwn.add(field.id()));
    }
    for (Class<?> type : classes) {
      for (Field field : JobFields.declaredFields(type)) {
        if (rootsOwn.contains(JobFields.idOf(field)) && Modifier.isStatic(field.getModifiers())) {
          ofTheRoot.put(JobFields.idOf(field), JobFields.read(field, null));
        } else if (Modifier.isStatic(field.getModifiers())) {
          Object value = JobFields.read(field, null);
          lasting.add(value);
          if (value instanceof Enum<?> && type.isInstance(value)) {
            lasting.addAll(JobFields.fieldValues(value));
          }
        }
      }
    }
  }

  private void read(JobClass.Method method) {
    String file =
        method
            .owner
            .model
            .findAttribute(Attributes.sourceFile())
            .map(source -> source.sourceFile().stringValue() + ":")
            .orElse("line ");
    int line = 0;
    for (Object element : method.code()) {
      if (element instanceof LineNumber number) {
        line = number.line();
        if (method.name.equals("<init>")) {
          lines.putIfAbsent(method.owner.displayName(), file + line);
        }
      } else if (element instanceof InvokeInstruction call
          && line > 0
          && call.owner().asInternalName().contains(Lambdas.NAME_PART)) {
        lines.putIfAbsent(call.owner().asInternalName().replace('/', '.'), file + line);
      } else if (element instanceof ConstantInstruction.LoadConstantInstruction load
          && load.constantEntry() instanceof StringEntry text) {
        lasting.add(text.stringValue().intern());
      }
    }
  }

  /**
   * The string literals, and what the static fields and the enums' fields hold, in the same order
   * on every peer. A field that only the root reads is left out: tasks may change what it hands
   * them.
   */
  public List<@Nullable Object> lastingObjects() {
    return lasting;
  }

  /** What the fields hold that are left out of those here, and not in an edited job. */
  public List<@Nullable Object> rootsOwnUnlikeIn(Handover edited) {
    List<@Nullable Object> values = new ArrayList<>();
    ofTheRoot.forEach((field, value) -> {
      if (!edited.ofTheRoot.containsKey(field)) {
        values.add(value);
      }
    });
    return values;
  }

  /**
   * Whether a task that is given this object of a static field can do it no harm. That says nothing
   * of what the object holds.
   */
  public boolean isKeptSafe(Object object) {
    Class<?> element = object.getClass().getComponentType();
    return isCopied(object)
        || (statics.survey.shared().contains(object)
            && (element == null
                || guarded.contains(
                    element == boolean.class ? TypeKind.BYTE : TypeKind.from(element))));
  }

  /** What one of the JDK's objects in a static field holds, apart from its elements. */
  public List<@Nullable Object> hiddenPartsOf(Object object) {
    if (object instanceof Collection || object instanceof Map) {
      return Collections.singletonList(StaticCopier.comparatorOf(object));
    } else if (object instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    }
    return StaticCopier.isMutableJdk(object)
        ? StaticCopier.contents(object)
        : Arrays.asList(statics.survey.composedParts().getOrDefault(object, new Object[0]));
  }

  /** Whether the job's code may write to a field of this class, once it is made. */
  public boolean changesFieldsOf(Class<?> type) {
    return changing.contains(type.getName());
  }

  /** The running task's copies of what static fields hold, in no fixed order. */
  public Collection<Object> staticCopies() {
    Meter meter = statics.meterHere();
    return meter == null || meter.own == null ? List.of() : meter.own.copies();
  }

  /** Whether the object is a part of a memo's value, or the task's copy of a static constant. */
  public boolean outlastsTheTask(Object object) {
    Meter meter = statics.meterHere();
    OwnStatics own = meter == null ? null : meter.own;
    return own != null && (own.misses.mustStay(object) || own.isConstantsCopy(object));
  }

  /** The elements of each static array or collection that a view could write to. */
  public Stream<List<@Nullable Object>> staticElements() {
    return Stream.concat(statics.survey.homes().keySet().stream(), statics.survey.shared().stream())
        .filter(it ->
            it instanceof Object[]
                || (StaticCopier.isMutableJdk(it) && statics.survey.homes().containsKey(it)))
        .map(it ->
            it instanceof Object[] elements ? Arrays.asList(elements) : StaticCopier.contents(it));
  }

  public boolean hasMemos() {
    return !statics.memos.isEmpty();
  }

  /** Fails the running task if one of its memos relies on this object, which others hold too. */
  public void mustNotBeRemembered(Object object) {
    Meter meter = statics.meterHere();
    if (meter != null && meter.own != null && mayBeWritten(object)) {
      meter.own.misses.keys.mustNotKeep(object);
    }
  }

  /** Whether any task may write to this array or collection. If in doubt, one does. */
  public boolean mayBeWritten(Object object) {
    return !isPrimitiveArray(object) || arraysWritten.contains(object.getClass());
  }

  /** Whether a task that is given this object, which is no view, may write to it. */
  public boolean mayBeWrittenIfGiven(Object object) {
    return switch (object) {
      case JobObject _ -> true;
      case Object[] _ -> foreignWrites.toArrays;
      case Collection<?> _, Map<?, ?> _ -> foreignWrites.toCollections;
      default -> mayBeWritten(object);
    };
  }

  private static boolean isPrimitiveArray(Object object) {
    return object.getClass().isArray() && !(object instanceof Object[]);
  }

  /** See {@link Meter#comparisonWatcher}. */
  public void watchComparisons(BiConsumer<@Nullable Object, String> watcher) {
    Meter meter = statics.meterHere();
    if (meter != null) {
      meter.comparisonWatcher = watcher;
    }
  }

  /** The running task has been given something that gives this object to {@code equals}. */
  public void mayCompare(@Nullable Object object, String place) {
    if (statics.meterHere() != null) {
      Compared.one(null, object, place);
    }
  }

  /** Whether the object, which is no plain value, equals no other. */
  public boolean equalsOnlyItself(Object object) {
    return statics.keyClasses.equalsOnlyItself(object);
  }

  public boolean isCopied(Object original) {
    return statics.survey.homes().containsKey(original);
  }

  /** The object of a static field that this is the running task's copy of, or else itself. */
  public Object originalOf(Object object) {
    return statics.originalOf(object);
  }

  /** The running task's versions of the static memo tables. */
  public List<@Nullable Object> memoTables() {
    return statics.memoTables();
  }

  /** Where the job may ask whether two arrays of that class are one, if anywhere. */
  public @Nullable String placeThatEquates(Class<?> array) {
    return statics.survey.comparands().equalities.placeOf(array, true);
  }

  /** The same for an object, which is no plain value, if it equals no other. */
  public @Nullable String placeThatEquatesAlone(Object object) {
    return equalsOnlyItself(object)
        ? statics.survey.comparands().equalities.anyPlaceOf(object.getClass(), true)
        : null;
  }

  /** Whether the running task may have put something in a memo. */
  public boolean mayHaveRemembered() {
    Meter meter = statics.meterHere();
    return hasMemos() && meter != null && meter.own != null;
  }

  /** The same for any class, and for {@code ==} too. */
  public @Nullable String placeThatTellsApart(Class<?> type) {
    String place = statics.survey.comparands().placeOf(type);
    return place != null ? place : placeThatEquates(type);
  }

  /** See {@link Meter#watchWrites}. */
  public void watchWrites(Consumer<Object> watcher) {
    Meter meter = statics.meterHere();
    if (meter != null) {
      meter.watchWrites(watcher);
    }
  }

  /** Has writes reported to this array, or else to the static arrays that it may be a view of. */
  public void watchArraysOf(Object object) {
    Meter meter = statics.meterHere();
    if (meter != null) {
      meter.watchLengths(object instanceof List ? copiedLengthBits : Meter.lengthBitOf(object));
    }
  }

  /** Whether it is the running task's copy of something static that other tasks overwrite. */
  public boolean isScratch(Object object) {
    return statics.isScratch(object);
  }

  /** Whether {@link #leaves} may object to anything. */
  public boolean watchesWhatLeaves() {
    return statics.watchesWhatLeaves();
  }

  /** The running task passes the object on, and fails if the job could tell it from a memo's. */
  public void leaves(Object object) {
    statics.leaves(object);
  }

  /** What the running task would find in that object's place. */
  public Object versionOf(Object original) {
    return statics.versionOf(original);
  }

  /** Whether the job's code may ask if two records, strings or the like are the same one. */
  public boolean comparesObjects() {
    return comparesObjects;
  }

  /** The string literals and the frozen objects, in the same order on every peer. */
  public List<@Nullable Object> frozenObjects() {
    return lasting.stream().filter(it -> it instanceof String || it instanceof Record).toList();
  }

  /** The classes of primitive array that the record's code may write to. */
  public Set<Class<?>> arraysWrittenBy(Class<?> record) {
    return footprintOf(record).arraysWritten();
  }

  public Footprint footprintOf(Class<?> record) {
    return Objects.requireNonNull(footprints.get(record.getName()));
  }

  /** Where a record or a lambda stands, like {@code Job.java:12}. */
  public String lineOf(Class<?> record) {
    return lines.getOrDefault(record.getName(), "an unknown line");
  }
}
