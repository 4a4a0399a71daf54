package quarry.runtime.sandbox;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds what a {@link Reset} has left of a task's work, by comparing with a fresh object. */
@SuppressWarnings("ReferenceEquality")
final class Remains {
  private static final int VISIT_FUEL = 50;

  /** What stands in one place of the two objects, and the field that leads there. */
  private record Pair(@Nullable Object fresh, @Nullable Object worn, String field) {}

  private final Statics.Survey survey;
  private final SpareRoom room;
  private final Deque<Pair> open = new ArrayDeque<>();
  private final IdentityHashMap<Object, Object> paired = new IdentityHashMap<>();
  private final Set<Object> known = StaticSurvey.identitySet();

  /** What the task has left in fields that are set on first use. */
  private final List<Pair> kept = new ArrayList<>();

  /** The fields that no task reads before it has assigned to them. */
  private final List<Field> scratch;

  /** For one comparison of two copies of the original. */
  Remains(Statics.Survey survey, Object original, SpareRoom room) {
    this.survey = survey;
    this.room = room;
    scratch = survey.scratchFields().getOrDefault(original, List.of());
  }

  /** The first field in which they differ, if any. */
  @Nullable String between(Object fresh, Object worn) {
    paired.put(fresh, worn);
    known.add(worn);
    addFields(fresh, worn, scratch);
    while (!open.isEmpty()) {
      Pair pair = open.pop();
      Meter.current().tick(VISIT_FUEL);
      if (!ObjectState.isSame(pair.fresh(), pair.worn()) && !takeIn(pair)) {
        return pair.field();
      }
    }
    return kept.stream().filter(it -> !isView(it.worn())).map(Pair::field).findFirst().orElse(null);
  }

  /** False if the two differ, whatever their parts do. */
  private boolean takeIn(Pair pair) {
    Object fresh = pair.fresh();
    Object worn = pair.worn();
    if (fresh == null
        || worn == null
        || fresh.getClass() != worn.getClass()
        || StaticCopier.isImmutableLeaf(fresh)
        || !ObjectState.canBeRead(fresh)) {
      return false;
    } else if (paired.containsKey(fresh) || !known.add(worn)) {
      return paired.get(fresh) == worn;
    }
    paired.put(fresh, worn);
    if (fresh instanceof JobObject) {
      addFields(fresh, worn, List.of());
      return true;
    }
    Meter.current().charge(Costs.bytes(worn));
    ObjectState was = ObjectState.of(fresh, Set.of());
    ObjectState is = ObjectState.of(worn, Set.of());
    if (was.parts().size() != is.parts().size() || !Objects.deepEquals(was.rest(), is.rest())) {
      return false;
    }
    for (int i = 0; i < was.parts().size(); i++) {
      open.add(new Pair(was.parts().get(i), is.parts().get(i), pair.field()));
    }
    return true;
  }

  private void addFields(Object fresh, Object worn, List<Field> skipped) {
    List<Field> fields = JobFields.instanceFields(fresh);
    boolean hasGrown =
        fields.stream().anyMatch(field -> lengthOf(field, fresh) != lengthOf(field, worn));
    for (Field field : fields) {
      boolean isResized = lengthOf(field, fresh) != lengthOf(field, worn);
      if (skipped.contains(field) || isHash(field) || room.covers(field, isResized, hasGrown)) {
        continue;
      }
      var pair = new Pair(JobFields.read(field, fresh), JobFields.read(field, worn), nameOf(field));
      (pair.fresh() == null && survey.memoFields().containsKey(field) ? kept : open).add(pair);
    }
  }

  /** Whether it holds nothing but ways to what has been compared. */
  private boolean isView(@Nullable Object object) {
    return object == null
        || survey.shared().contains(object)
        || !known.add(object)
        || (object instanceof JobObject
            && JobFields.instanceFields(object).stream()
                .filter(field -> !isHash(field))
                .allMatch(field ->
                    !field.getType().isPrimitive() && isView(JobFields.read(field, object))));
  }

  private static int lengthOf(Field field, Object holder) {
    return field.getType().isArray() ? Costs.arrayLength(JobFields.read(field, holder)) : 0;
  }

  private static boolean isHash(Field field) {
    return field.getName().equals(AddedMembers.HASH_FIELD);
  }

  private static String nameOf(Field field) {
    return "its field " + field.getName();
  }
}
