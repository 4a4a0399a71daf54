package quarry.runtime.sandbox;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;

/** How far one way through a memo's miss or hit has come. Each value is one of {@link Terms}. */
final class Way {
  /** The next instruction. */
  int at;

  /** The local variables, and then the stack. */
  final List<Integer> frame = new ArrayList<>();

  /** What the tables that the memo writes hold for its key. */
  final SortedMap<String, Integer> entries = new TreeMap<>();

  /** Stands for all other memory, and changes with each write to that. */
  int memory;

  /** The memory as a later hit finds it: without the calls that only work the result out. */
  int settled;

  /** The conditions whose outcome is known. */
  final Map<Integer, Boolean> facts = new HashMap<>();

  /** The entries whose old contents it has used. */
  final Set<String> used = new TreeSet<>();

  boolean hasStored;

  Way goingOnAt(int next) {
    var copy = new Way();
    copy.at = next;
    copy.frame.addAll(frame);
    copy.entries.putAll(entries);
    copy.memory = memory;
    copy.settled = settled;
    copy.facts.putAll(facts);
    copy.used.addAll(used);
    copy.hasStored = hasStored;
    return copy;
  }

  void replaceValues(IntUnaryOperator change) {
    frame.replaceAll(change::applyAsInt);
    entries.replaceAll((_, value) -> change.applyAsInt(value));
    memory = change.applyAsInt(memory);
    settled = change.applyAsInt(settled);
  }

  /** Two ways with equal states go on alike. It must not change afterwards. */
  List<?> state() {
    return List.of(at, frame, entries, memory, settled, facts, used, hasStored);
  }
}
