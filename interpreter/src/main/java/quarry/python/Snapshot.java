package quarry.python;

import java.util.Arrays;
import java.util.Map;
import quarry.wasm.machine.Instance.State;

/** All that the interpreter's next run starts from. */
record Snapshot(State state, Map<Integer, Wasi.OpenFile> files) {
  /** A run's array has at least so much to grow into, and a size that other jobs' have too. */
  private static final int ROOM_BYTES = 4 << 20;

  /** For a run to change. */
  State copy() {
    byte[] own = state.memory();
    byte[] memory = Memories.take((Math.ceilDiv(own.length, ROOM_BYTES) + 1) * ROOM_BYTES);
    System.arraycopy(own, 0, memory, 0, own.length);
    Arrays.fill(memory, own.length, memory.length, (byte) 0);
    return state.with(memory);
  }
}
