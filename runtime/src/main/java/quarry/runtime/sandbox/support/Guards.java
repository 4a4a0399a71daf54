package quarry.runtime.sandbox.support;

import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.support.StepStopped.Reason;

/** What rewritten code calls before an instruction that could carry state or take much memory. */
public final class Guards {
  private static final int ARRAY_HEADER_BYTES = 16;

  private Guards() {}

  /** Stands in for an instruction that jobs may not use. */
  public static StepStopped forbidden(String why) {
    return Meter.current().stop(Reason.FORBIDDEN, why);
  }

  /** Like {@link #forbidden}, for a sentence that begins with the place that the job has got to. */
  static StepStopped forbiddenHere(String what) {
    return forbidden(Places.here() + " " + what);
  }

  /** Precedes a constructor's write to a final field, which must be its own object's. */
  public static void ownField(boolean isOwn) {
    if (!isOwn) {
      throw forbidden("a constructor writes a final field of another object");
    }
  }

  /** Assertions are off whatever the worker's flags. */
  public static boolean desiredAssertionStatus(Class<?> ignored) {
    return false;
  }

  public static void newArray(int length, int elementBytes) {
    Meter.allocate(ARRAY_HEADER_BYTES + (long) length * elementBytes);
  }

  public static void newArrays(int[] lengths, int elementBytes) {
    double arrays = 1;
    double bytes = 0;
    for (int i = 0; i < lengths.length; i++) {
      int width = i == lengths.length - 1 ? elementBytes : Costs.REFERENCE_BYTES;
      bytes += arrays * (ARRAY_HEADER_BYTES + (double) lengths[i] * width);
      arrays *= Math.max(0, lengths[i]);
    }
    Meter.allocate((long) bytes);
  }

  /** It pays for the widest kind of element. */
  public static Object newInstance(Class<?> element, int[] lengths) {
    newArrays(lengths, element.isPrimitive() ? Long.BYTES : Costs.REFERENCE_BYTES);
    return Array.newInstance(element, lengths);
  }

  public static void writing(int[] array) {
    writing(array, array.length);
  }

  public static void writing(long[] array) {
    writing(array, array.length);
  }

  public static void writing(double[] array) {
    writing(array, array.length);
  }

  public static void writing(float[] array) {
    writing(array, array.length);
  }

  public static void writing(char[] array) {
    writing(array, array.length);
  }

  public static void writing(short[] array) {
    writing(array, array.length);
  }

  public static void writing(Object[] array) {
    writing(array, array.length);
  }

  /** One instruction stores to both byte and boolean arrays, so its operand has no known type. */
  public static void writingBytes(Object array) {
    writing(array, array instanceof byte[] bytes ? bytes.length : ((boolean[]) array).length);
  }

  /** Precedes a JDK call that writes to its argument. */
  public static void writingArgument(@Nullable Object array) {
    if (array != null) {
      writing(array, Costs.arrayLength(array));
    }
  }

  private static void writing(Object array, int length) {
    if ((Meter.current().frozenLengthBits >>> length & 1) != 0) {
      refuseIfFrozen(array, length);
    }
  }

  private static void refuseIfFrozen(Object array, int length) {
    if (Meter.current().frozen.arrays.contains(array, length)) {
      throw Frozen.refuseWrite(array);
    } else if (ProblemArrays.has(array, length)) {
      throw forbiddenHere(
          "writes to an array of a search's problem, which is read-only; make scratch arrays"
              + " inside the method that uses them");
    }
  }
}
