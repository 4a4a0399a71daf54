package quarry.runtime.search;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Memory for a table, outside the heap. On Linux it asks for huge pages, without which most of a
 * lookup goes on finding the page. Asking that for the whole heap would swell every idle worker.
 */
final class Pages {
  private static final int PAGE_BYTES = 4096;
  private static final int MADV_HUGEPAGE = 14;

  /** The first call into C takes a few tenths of a second, which a small search should not pay. */
  private static final long LARGE_BYTES = 32 << 20;

  private Pages() {}

  /** It is freed once nothing refers to it. An arena would touch it before the advice. */
  static MemorySegment zeroed(long bytes) {
    if (bytes < LARGE_BYTES) {
      return Arena.ofAuto().allocate(bytes, PAGE_BYTES);
    }
    MemorySegment block =
        (MemorySegment)
            call(
                function("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG)),
                1L,
                bytes + PAGE_BYTES);
    if (block.address() == 0) {
      throw new OutOfMemoryError("no memory for a search's table");
    }
    MethodHandle free = function("free", FunctionDescriptor.ofVoid(ADDRESS));
    MemorySegment pages =
        block
            .reinterpret(bytes + PAGE_BYTES, Arena.ofAuto(), unused -> call(free, unused))
            .asSlice(-block.address() & (PAGE_BYTES - 1), bytes);
    if (System.getProperty("os.name").equals("Linux")) {
      var advise = function("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
      call(advise, pages, bytes, MADV_HUGEPAGE);
    }
    return pages;
  }

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new InternalError("cannot call the C library", e);
    }
  }
}
