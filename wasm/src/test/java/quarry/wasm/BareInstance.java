package quarry.wasm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.Type;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Instance;
import quarry.wasm.machine.Trap;
import quarry.wasm.translate.Translation;

/** Any module, run without the engine. Its imports do nothing. It needs a step thread's stack. */
final class BareInstance extends Instance {
  final WasmModule module;
  long burnt;
  long maxFuel = Long.MAX_VALUE;

  private final Translation code;

  /** With {@code splits}, every function is split at every seam. */
  BareInstance(WasmModule module, boolean splits) {
    super(State.initial(module));
    this.module = module;
    code = splits ? new Translation(module, () -> {}, 0) : new Translation(module, () -> {});
  }

  long[] call(String export, long... args) {
    return call(module.exports.get(export), args);
  }

  /** Values are their bits, with those of 32 sign-extended. Throws {@link Trap}. */
  long[] call(int function, long... args) {
    Signature signature = module.functions.get(function);
    List<Object> boxed = new ArrayList<>();
    for (Type type : signature.params()) {
      boxed.add(box(type, args[boxed.size()]));
    }
    boxed.add(this);
    try {
      Object result = code.function(function).invokeWithArguments(boxed);
      refuel(fuel);
      return switch (result) {
        case null -> Arrays.copyOf(results, signature.results().size());
        case Float number -> new long[] {Float.floatToRawIntBits(number)};
        case Double number -> new long[] {Double.doubleToRawLongBits(number)};
        default -> new long[] {((Number) result).longValue()};
      };
    } catch (RuntimeException e) {
      throw Trap.of(e);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  private static Object box(Type type, long bits) {
    return switch (type) {
      case I32 -> (int) bits;
      case I64 -> bits;
      case F32 -> Float.intBitsToFloat((int) bits);
      case F64 -> Double.longBitsToDouble(bits);
    };
  }

  @Override
  protected void burn(long used) {
    burnt += used;
    if (burnt > maxFuel) {
      throw new Trap("out of fuel");
    }
  }

  @Override
  public long callHost(int function, long[] args) {
    return 0;
  }
}
