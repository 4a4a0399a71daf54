package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.ScratchParts.Part;
import quarry.runtime.sandbox.StaticPlan.Discipline;
import quarry.runtime.sandbox.StaticPlan.Slot;
import quarry.runtime.sandbox.UnsetParts.Contents;
import quarry.runtime.sandbox.UnsetParts.Elements;
import quarry.runtime.sandbox.UnsetParts.Unset;
import quarry.runtime.sandbox.UnsetParts.Variable;

/**
 * Finds the objects that {@link ScratchParts} stand for. Only the plan's way to each is checked, so
 * one that anything else refers to is no scratch space, and must be put back.
 */
final class PartSurvey {
  private final Statics.Survey survey;
  private final ScratchParts plan;
  private final IdentityHashMap<Object, Integer> references;
  private final Set<Object> readLate;
  private final IdentityHashMap<Object, List<Unset>> found = new IdentityHashMap<>();

  /**
   * @param references how many fields and objects refer to each object
   * @param readLate what an initialiser can read that plain Java may run in the midst of a task
   */
  PartSurvey(
      Statics.Survey survey,
      ScratchParts plan,
      IdentityHashMap<Object, Integer> references,
      Set<Object> readLate) {
    this.survey = survey;
    this.plan = plan;
    this.references = references;
    this.readLate = readLate;
  }

  /** Takes in what a field holds, with all the objects that it leads to. */
  void add(Slot slot, Object value, List<Object> objects) {
    if (plan.hasBuckets(slot.field()) && isPrivate(value) && isTable(value)) {
      Collection<?> elements =
          switch (value) {
            case Map<?, ?> map -> map.values();
            case List<?> list -> list;
            default -> Arrays.asList((Object[]) value);
          };
      keepAtHome(value, slot);
      for (Object element : elements) {
        if (element != null && canBeReset(element)) {
          addScratch(new Contents(element, value, slot, slot.precedesRoot()), slot);
        }
      }
    }
    for (Part part : plan.within(slot.field())) {
      objects.stream().filter(this::showsFieldsToCodeAlone).forEach(o -> add(slot, part, o));
    }
  }

  /** The parts among these objects, in their order. */
  List<Unset> among(List<Object> objects) {
    return objects.stream().flatMap(o -> found.getOrDefault(o, List.of()).stream()).toList();
  }

  private void add(Slot slot, Part part, Object holder) {
    for (Field field : JobFields.instanceFields(holder)) {
      if (!JobFields.idOf(field).equals(part.field().id())) {
        continue;
      }
      Object held = JobFields.read(field, holder);
      if (part.discipline() == Discipline.ASSIGN_FIRST) {
        List<Field> fields = survey.scratchFields().computeIfAbsent(holder, _ -> new ArrayList<>());
        if (!fields.contains(field)) {
          fields.add(field);
          note(new Variable(holder, slot, part));
        }
      } else if (held != null && part.discipline() == Discipline.RESET_FIRST && canBeReset(held)) {
        addScratch(new Contents(held, null, slot, part.precedesRoot()), slot);
      } else if (held != null && part.discipline() == Discipline.WRITE_FIRST) {
        List<List<Object>> levels = StaticSurvey.levelsOf(held, part.dimensions());
        if (levels.stream().flatMap(List::stream).allMatch(this::isPrivate)) {
          levels.forEach(level -> level.forEach(array -> keepAtHome(array, slot)));
          levels.getLast().forEach(row -> addScratch(new Elements(row, held, slot, part), slot));
        }
      }
    }
  }

  private void addScratch(Unset part, Slot slot) {
    if (survey.overwritten().add(part.object())) {
      keepAtHome(part.object(), slot);
      note(part);
    }
  }

  private void note(Unset part) {
    found.computeIfAbsent(part.object(), _ -> new ArrayList<>()).add(part);
  }

  /** A task that was given the object would get round the check. */
  private void keepAtHome(Object object, Slot slot) {
    survey.homes().remove(object);
    survey.scratch().put(object, List.of(new Statics.Scratch(object, slot, false)));
  }

  private boolean isPrivate(@Nullable Object object) {
    return Objects.equals(references.get(object), 1)
        && !survey.shared().contains(object)
        && !readLate.contains(object);
  }

  private static boolean isTable(Object value) {
    return value instanceof Object[]
        || ((value instanceof List || value instanceof Map)
            && (StaticCopier.isMutableJdk(value) || StaticCopier.isImmutableCollection(value))
            && StaticCopier.writableArrayOf(value) == null);
  }

  /** Clearing a buffer leaves its bytes. */
  private boolean canBeReset(Object object) {
    return isPrivate(object)
        && (object.getClass().isArray()
            || (StaticCopier.isMutableJdk(object) && StaticCopier.writableArrayOf(object) == null));
  }

  /** {@code clone} copies fields unseen, and so does the codec for the other kinds. */
  private boolean showsFieldsToCodeAlone(Object object) {
    return object instanceof JobObject
        && !readLate.contains(object)
        && !survey.shared().contains(object)
        && !(plan.isCloneable(object.getClass())
            || object instanceof Collection
            || object instanceof Map
            || object instanceof Map.Entry
            || object instanceof Comparator);
  }
}
