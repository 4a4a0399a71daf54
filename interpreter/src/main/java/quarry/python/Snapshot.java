package quarry.python;

import java.util.Map;
import quarry.wasm.machine.Instance.State;

/** All that the interpreter's next run starts from. */
record Snapshot(State state, Map<Integer, Wasi.OpenFile> files) {
  /** A copy that a run may change, in that array of the memory's size. */
  Snapshot copyInto(byte[] memory) {
    System.arraycopy(state.memory(), 0, memory, 0, memory.length);
    return new Snapshot(state.with(memory), files);
  }
}
