package quarry.runtime.sandbox;

import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the codec needs to know of a job's code, to hand objects from one task to another. */
public final class Handover {
  private final List<@Nullable Object> lasting = new ArrayList<>();
  private final Map<String, Set<Class<?>>> arraysWritten = new HashMap<>();

  /** The classes are initialised. */
  Handover(Reach reach, List<Class<?>> classes) {
    ArrayWrites writes = new ArrayWrites(reach);
    for (JobClass type : reach.present()) {
      arraysWritten.put(type.displayName(), writes.by(type));
      type.methods.values().stream().filter(reach::isReached).forEach(this::addLiterals);
    }
    for (Class<?> type : classes) {
      for (Field field : JobFields.declaredFields(type)) {
        if (Modifier.isStatic(field.getModifiers())) {
          Object value = JobFields.read(field, null);
          lasting.add(value);
          if (value instanceof Enum<?> && type.isInstance(value)) {
            lasting.addAll(JobFields.fieldValues(value));
          }
        }
      }
    }
  }

  private void addLiterals(JobClass.Method method) {
    for (Object element : method.code()) {
      if (element instanceof ConstantInstruction.LoadConstantInstruction load
          && load.constantEntry() instanceof StringEntry text) {
        lasting.add(text.stringValue().intern());
      }
    }
  }

  /**
   * The string literals, and what the static fields and the enums' fields hold, in the same order
   * on every peer.
   */
  public List<@Nullable Object> lastingObjects() {
    return lasting;
  }

  /** The classes of primitive array that a task, continuation or maker may write to. */
  public Set<Class<?>> arraysWrittenBy(Class<?> type) {
    return Objects.requireNonNull(arraysWritten.get(type.getName()));
  }
}
