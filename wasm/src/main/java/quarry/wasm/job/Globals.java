package quarry.wasm.job;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.runtime.codec.TaskFailure;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Region;
import quarry.wasm.binary.Region.Rule;

/**
 * The memory that tasks start from, and the parts that each must leave as it found them. Those need
 * no copy for the next task, so the comparison costs about what it saves.
 */
final class Globals {
  private record Range(int from, int to, Rule rule) {}

  private final byte[] initial;
  private final List<Region> regions;

  /** They cover the memory, and no two neighbours have one rule. */
  private final List<Range> ranges = new ArrayList<>();

  /** Throws {@link BadModule}. */
  Globals(byte[] initial, List<Region> regions) {
    this.initial = initial;
    this.regions = regions;
    Region start = new Region(0, Rule.PER_TASK, "");
    int last = 0;
    for (Region region : regions) {
      BadModule.unless(
          last <= region.address() && region.address() <= initial.length,
          "its globals are out of order, or lie past the memory");
      last = region.address();
      if (region.rule() != start.rule()) {
        ranges.add(new Range(start.address(), region.address(), start.rule()));
        start = region;
      }
    }
    ranges.add(new Range(start.address(), initial.length, start.rule()));
  }

  /** {@code isChecked} says that the memory has passed {@link #check}. */
  void restore(byte[] memory, boolean isChecked) {
    for (Range it : ranges) {
      if (!isChecked || it.rule != Rule.FROZEN) {
        System.arraycopy(initial, it.from, memory, it.from, it.to - it.from);
      }
    }
  }

  boolean isFrozen(int address) {
    return ranges.stream()
        .anyMatch(it -> it.rule == Rule.FROZEN && it.from <= address && address < it.to);
  }

  int rangeCount() {
    return ranges.size();
  }

  /** {@code setsUp} says that the task has handed its work on to other functions only. */
  void check(byte[] memory, String task, boolean setsUp) {
    for (Range it : ranges) {
      if (it.rule == Rule.FROZEN || (setsUp && it.rule == Rule.THREAD_LOCAL)) {
        int offset = Arrays.mismatch(memory, it.from, it.to, initial, it.from, it.to);
        if (offset >= 0) {
          throw TaskFailure.mistake(task + " changes " + describe(it.from + offset));
        }
      }
    }
  }

  private String describe(int address) {
    Region region = regionAt(address);
    if (region.rule() == Rule.THREAD_LOCAL) {
      return "the thread_local %s, and the tasks that it starts would not see that. Pass it in their states, or let each task fill it. If it is only scratch data, say so with --per-task"
          .formatted(region.name());
    }
    String owner = region.name().isEmpty() ? ownerOf(address, region) : "";
    String what =
        !region.name().isEmpty()
            ? "the global " + region.name()
            : owner.isEmpty()
                ? "a constant, or memory that a constructor allocated"
                : "memory that a constructor allocated, probably for the global " + owner;
    return what
        + ", and no other task would see that. Pass it in a state or a value. If it is scratch data or a cache, declare it thread_local (_Thread_local in C, thread_local! in Rust), or name a library's with --per-task";
  }

  private Region regionAt(int address) {
    return regions.reversed().stream()
        .filter(it -> it.address() <= address)
        .findFirst()
        .orElseThrow();
  }

  /** The global with the nearest pointer to what lies before the address, in the last region. */
  private String ownerOf(int address, Region heap) {
    ByteBuffer words = ByteBuffer.wrap(initial).order(ByteOrder.LITTLE_ENDIAN);
    String owner = "";
    int nearest = heap.address();
    for (int i = 0; regions.get(i).address() < heap.address(); i++) {
      Region it = regions.get(i);
      for (int at = it.address();
          !it.name().isEmpty() && at + 4 <= regions.get(i + 1).address();
          at += 4) {
        if (words.getInt(at) >= nearest && words.getInt(at) <= address) {
          nearest = words.getInt(at);
          owner = it.name();
        }
      }
    }
    return owner;
  }
}
