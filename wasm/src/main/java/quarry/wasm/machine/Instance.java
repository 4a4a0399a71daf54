package quarry.wasm.machine;

import static quarry.wasm.binary.WasmModule.PAGE_BYTES;

import java.util.Arrays;
import java.util.Objects;
import quarry.wasm.binary.WasmModule;

/** The state of one running module, and its way to the host. One thread uses it. */
public abstract class Instance {
  /** Fuel is handed out in slices, so the host is asked at the same points on every machine. */
  private static final int SLICE_FUEL = 200_000;

  private static final int BYTES_PER_FUEL = 8;

  /** Up to this size, the array is exactly as long as the memory. */
  private static final int EXACT_PAGES = 16;

  /** A larger array gets the full size, so that the old and the new one fit in a worker's heap. */
  private static final int LARGEST_COPIED_PAGES = (384 << 20) / PAGE_BYTES;

  /** All that code can change. */
  @SuppressWarnings("ArrayRecordComponent") // Shared instead of copied, and never compared.
  public record State(byte[] memory, int pages, int maxPages, long[] globals) {
    /** Before any of the module's code has run. */
    public static State initial(WasmModule module) {
      byte[] memory = new byte[module.pages * PAGE_BYTES];
      module.data.forEach(data -> data.bytes().copyTo(memory, data.address()));
      long[] globals = module.globals.stream().mapToLong(WasmModule.Global::bits).toArray();
      return new State(memory, module.pages, module.maxPages, globals);
    }

    /** Without the array's spare part. */
    public State trimmed() {
      int size = pages * PAGE_BYTES;
      return size == memory.length
          ? this
          : new State(Arrays.copyOf(memory, size), pages, maxPages, globals);
    }

    /** A copy, given that of the memory. */
    public State with(byte[] array) {
      return new State(array, pages, maxPages, globals.clone());
    }
  }

  /** Code keeps it in a local variable, and reads it again after each call. */
  public byte[] memory;

  /** What is left of the slice. Code counts in a local variable, and writes it here for calls. */
  public int fuel = SLICE_FUEL;

  public final long[] globals;

  /** Of the function that has just returned, if it has several. */
  public final long[] results = new long[WasmModule.MAX_ARITY];

  private final int maxPages;
  private int pages;

  /** It changes the state's arrays. */
  protected Instance(State state) {
    memory = state.memory;
    pages = state.pages;
    maxPages = state.maxPages;
    globals = state.globals;
  }

  /** Takes note of so much more fuel. It may block, or throw to stop the code. */
  protected abstract void burn(long used);

  /** Runs the import with that number. Values are given as their bits. */
  public abstract long callHost(int function, long[] args);

  /** A copy of the memory, with zeros after it. */
  protected byte[] enlarged(int bytes) {
    return Arrays.copyOf(memory, bytes);
  }

  public final State state() {
    return new State(memory, pages, maxPages, globals);
  }

  /** Settles a slice of which so much is left, and starts the next. */
  public final int refuel(int left) {
    fuel = SLICE_FUEL;
    burn((long) SLICE_FUEL - left);
    return SLICE_FUEL;
  }

  /** Pays for copying so many bytes. */
  public final void charge(long bytes) {
    spend((int) (bytes / BYTES_PER_FUEL));
  }

  /** Pays for the host's work. */
  public final void spend(int amount) {
    fuel -= amount;
    if (fuel < 0) {
      refuel(fuel);
    }
  }

  public static int size(Instance instance) {
    return instance.pages;
  }

  public static long wideSize(Instance instance) {
    return instance.pages;
  }

  public static long grow(long morePages, Instance instance) {
    return grow(Math.clamp(morePages, -1, Integer.MAX_VALUE), instance);
  }

  /**
   * An allocator asks for a page at a time, and copying for each would take quadratic time. So a
   * large array grows by half at once. Code that strays into the spare part does not trap, and
   * finds the same there on every machine.
   */
  public static int grow(int morePages, Instance instance) {
    int before = instance.pages;
    if (morePages < 0 || morePages > instance.maxPages - before) {
      return -1;
    }
    int after = before + morePages;
    int room = instance.memory.length / PAGE_BYTES;
    instance.charge((long) morePages * PAGE_BYTES);
    Arrays.fill(instance.memory, before * PAGE_BYTES, Math.min(after, room) * PAGE_BYTES, (byte) 0);
    if (after > room) {
      int wanted =
          after <= EXACT_PAGES ? after : Math.clamp(room * 3L / 2, after, instance.maxPages);
      wanted = wanted > LARGEST_COPIED_PAGES ? instance.maxPages : wanted;
      instance.charge(instance.memory.length);
      instance.memory = instance.enlarged(wanted * PAGE_BYTES);
    }
    instance.pages = after;
    return before;
  }

  public static void copy(long to, long from, long length, Instance instance) {
    copy((int) to, (int) from, (int) length, instance);
  }

  public static void copy(int to, int from, int length, Instance instance) {
    System.arraycopy(instance.memory, from, instance.memory, to, length);
    instance.charge(length);
  }

  public static void fill(long at, int value, long length, Instance instance) {
    fill((int) at, value, (int) length, instance);
  }

  public static void fill(int at, int value, int length, Instance instance) {
    Objects.checkFromIndexSize(at, length, instance.memory.length);
    Arrays.fill(instance.memory, at, at + length, (byte) value);
    instance.charge(length);
  }
}
