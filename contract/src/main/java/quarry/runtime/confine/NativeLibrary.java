package quarry.runtime.confine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.stream.Stream;

/** One of the system's libraries, which is loaded at its first use. */
public record NativeLibrary(String name) {
  public static final NativeLibrary KERNEL32 = new NativeLibrary("kernel32");

  public MemorySegment symbol(String symbol) {
    return SymbolLookup.libraryLookup(name, Arena.global()).findOrThrow(symbol);
  }

  /** For a function that gives an int, or whose result is ignored. */
  public int call(String function, Object... arguments) {
    return (int) invoke(function, JAVA_INT, arguments);
  }

  public MemorySegment callForAddress(String function, Object... arguments) {
    return (MemorySegment) invoke(function, ADDRESS, arguments);
  }

  /** Each argument is an int, a long or an address. */
  private Object invoke(String function, MemoryLayout result, Object... arguments) {
    MemoryLayout[] layouts =
        Stream.of(arguments)
            .map(it -> it instanceof Integer ? JAVA_INT : it instanceof Long ? JAVA_LONG : ADDRESS)
            .toArray(MemoryLayout[]::new);
    try {
      return Linker.nativeLinker()
          .downcallHandle(symbol(function), FunctionDescriptor.of(result, layouts))
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call " + function, e);
    }
  }
}
