package quarry.runtime.sandbox;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.FieldUses.Use;
import quarry.runtime.sandbox.StaticPlan.Slot;

/**
 * The call by which each task first sets a library's static object, such as {@code clear}. Its name
 * proves nothing. So as a task ends, the call is made on what the task leaves and on what the
 * initialisers left. If the two are then alike, the next task starts as it would in plain Java.
 */
record Reset(Slot slot, String name, MethodHandle call, SpareRoom room) {
  /** Null if that call cannot be made from here. A generator is given the seed 1. */
  static @Nullable Reset of(Object object, Slot slot, FieldUses uses, SpareRoom room) {
    Use first = uses.all.getFirst();
    Class<?> type = object.getClass();
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      String descriptor = ((InvokeInstruction) first.site().instruction()).type().stringValue();
      var signature = MethodType.fromMethodDescriptorString(descriptor, type.getClassLoader());
      Object[] seed =
          signature.parameterList().stream().map(it -> it.isArray() ? new int[] {1} : 1).toArray();
      MethodHandle call =
          MethodHandles.insertArguments(
              lookup.findVirtual(type, first.called(), signature), 1, seed);
      return new Reset(
          slot, first.called(), call.asType(MethodType.methodType(void.class, Object.class)), room);
    } catch (ReflectiveOperationException | ClassCastException e) {
      return null;
    }
  }

  /** Fails the task unless the call forgets all that it did to its copy, which is then spent. */
  void requireForgets(Object original, Object worn, Statics statics) {
    Object fresh = Objects.requireNonNull(statics.copier.copy(original, new IdentityHashMap<>()));
    // Another field may show what this one's uses do not.
    SpareRoom spare = statics.survey.entangled().get(slot.index()) ? SpareRoom.NONE : room;
    String left =
        callOn(fresh) && callOn(worn)
            ? new Remains(statics.survey, original, spare).between(fresh, worn)
            : "it";
    if (left != null) {
      throw Guards.forbidden(
          "%s calls %s on %s, which does not undo what this task does to %s: in plain Java the next"
                  .formatted(slot.changedAt(), name, slot.field().id(), left)
              + " task would find that. Make a new object in each task, or assign one to the field"
              + " in place of that call");
    }
  }

  private boolean callOn(Object object) {
    try {
      call.invokeExact(object);
      return true;
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      Meter.current().throwIfStopped();
      return false;
    }
  }
}
