package quarry.runtime.codec;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import quarry.api.CheckedTask;
import quarry.api.SharedTask;
import quarry.runtime.sandbox.Handover;
import quarry.runtime.sandbox.support.Shape;

/** What the codec keeps about one of a job's records. */
final class JobType {
  final Class<?> type;
  final int index;
  final Shape shape;
  final List<RecordComponent> components;
  final String descriptor;
  final boolean hasConstants;

  /** It is a lambda that captures something. */
  final boolean equalsOnlyItself;

  /** The classes of primitive array that its code may write to. */
  final Set<Class<?>> arraysWritten;

  final String line;

  /** For a shared task: see {@link ValueTypes}. */
  final boolean mayGiveBack;

  /**
   * For a shared task that gets no loan: the classes of its objects, which its declared value
   * cannot hold. An unchecked cast can break that promise, so the run that gives the value is held
   * to it.
   */
  final List<Class<?>> notInValue;

  final boolean mayChangeStatics;

  /** The components that hold a set or map whose order no code can see. */
  final int[] withUnseenOrder;

  /** The components whose size depends on their value. An enum's does only when it is named. */
  private final int[] varyingInValue;

  private final int[] varyingInTask;
  private final int fixedBytesInValue;
  private final int fixedBytesInTask;

  JobType(Class<?> type, int index, boolean hasConstants, Handover handover) {
    this.hasConstants = hasConstants;
    arraysWritten = handover.arraysWrittenBy(type);
    line = handover.lineOf(type);
    mayChangeStatics = handover.mayChangeStatics(type);
    boolean isShared =
        SharedTask.class.isAssignableFrom(type) && !CheckedTask.class.isAssignableFrom(type);
    mayGiveBack = isShared && ValueTypes.mayGiveBack(type, handover.comparesObjects());
    notInValue =
        isShared && !mayGiveBack
            ? List.copyOf(ValueTypes.heldBy(type, handover.comparesObjects()))
            : List.of();
    this.type = type;
    this.index = index;
    shape = Shape.of(type);
    components = shape.components();
    withUnseenOrder =
        IntStream.range(0, components.size())
            .filter(i -> handover.hasUnseenOrder(type, components.get(i).getName()))
            .toArray();
    equalsOnlyItself = Shape.isLambda(type) && !components.isEmpty();
    StringBuilder names = new StringBuilder(type.getName());
    List<Integer> references = new ArrayList<>();
    List<Integer> others = new ArrayList<>();
    int primitiveBytes = 0;
    for (int i = 0; i < components.size(); i++) {
      names.append(';').append(components.get(i).getName());
      Class<?> field = components.get(i).getType();
      if (field.isPrimitive()) {
        primitiveBytes += field == boolean.class ? 1 : 1 + Tag.width(field);
      } else {
        references.add(i);
        if (!field.isEnum() || !type.getClassLoader().equals(field.getClassLoader())) {
          others.add(i);
        }
      }
    }
    descriptor = names.toString();
    varyingInValue = toArray(references);
    varyingInTask = toArray(others);
    fixedBytesInValue = 1 + Output.textBytes(descriptor) + primitiveBytes;
    fixedBytesInTask =
        3 + primitiveBytes + Tag.COMPACT_ENUM_BYTES * (references.size() - others.size());
  }

  int[] varying(Style style) {
    return style == Style.VALUE ? varyingInValue : varyingInTask;
  }

  int fixedBytes(Style style) {
    return style == Style.VALUE ? fixedBytesInValue : fixedBytesInTask;
  }

  private static int[] toArray(List<Integer> list) {
    return list.stream().mapToInt(Integer::intValue).toArray();
  }
}
