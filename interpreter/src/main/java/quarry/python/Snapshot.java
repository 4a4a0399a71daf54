package quarry.python;

import static quarry.wasm.binary.WasmModule.PAGE_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import quarry.wasm.files.OpenFile;
import quarry.wasm.machine.Instance.State;

/**
 * All that the interpreter's next run starts from. A job's import changes few of the memory's
 * blocks, and shares the others with all jobs.
 *
 * @param stackPointer the module's one global
 */
record Snapshot(List<byte[]> blocks, long stackPointer, Map<Integer, OpenFile> files) {
  static final Snapshot EMPTY = new Snapshot(List.of(), 0, Map.of());

  private static final int BLOCK_BYTES = 4 << 10;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** 1 GiB. */
  private static final int MAX_PAGES = 1 << 14;

  /** A run's array has at least so much to grow into, and a size that other jobs' have too. */
  private static final int ROOM_BYTES = 4 << 20;

  int bytes() {
    return blocks.size() * BLOCK_BYTES;
  }

  /** One of so many bytes of that memory, with this one's blocks where they are the same. */
  Snapshot changedTo(byte[] memory, int bytes, long pointer, Map<Integer, OpenFile> open) {
    List<byte[]> all = new ArrayList<>();
    for (int at = 0; at < bytes; at += BLOCK_BYTES) {
      byte[] old = all.size() < blocks.size() ? blocks.get(all.size()) : ZEROS;
      boolean isSame = Arrays.equals(old, 0, BLOCK_BYTES, memory, at, at + BLOCK_BYTES);
      all.add(isSame ? old : Arrays.copyOfRange(memory, at, at + BLOCK_BYTES));
    }
    return new Snapshot(all, pointer, open);
  }

  /** For a run to change. */
  State copy() {
    byte[] memory = Memories.take((Math.ceilDiv(bytes(), ROOM_BYTES) + 1) * ROOM_BYTES);
    for (int i = 0; i < blocks.size(); i++) {
      System.arraycopy(blocks.get(i), 0, memory, i * BLOCK_BYTES, BLOCK_BYTES);
    }
    Arrays.fill(memory, bytes(), memory.length, (byte) 0);
    return new State(memory, bytes() / PAGE_BYTES, MAX_PAGES, new long[] {stackPointer});
  }
}
