package quarry.core.homes;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.model.Hasher;
import quarry.wire.Fact;
import quarry.wire.Ledger;

/**
 * The facts that a deposit only names, since its writer has read them from the task's earlier
 * holders. The home copies them from those holders' ledgers, who can then no longer take them back.
 */
final class NamedFacts {
  private final Ledger changes;
  private final Map<Long, ByteString> missing = new HashMap<>();
  private final Map<Long, Fact> found = new HashMap<>();

  NamedFacts(Ledger changes) {
    this.changes = changes;
    for (Ledger.Entry entry : changes.getEntriesList()) {
      if (entry.hasFactName()) {
        missing.put(entry.getTask(), entry.getFactName());
      }
    }
  }

  /** The entry with its fact's name in place of that. */
  static Ledger.Entry naming(Ledger.Entry entry) {
    return entry.toBuilder().setFactName(nameOf(entry.getFact())).build();
  }

  /** It covers the votes and all notes, so no other writer can put a worse copy in its place. */
  private static ByteString nameOf(Fact fact) {
    return Hasher.of("ledger fact 1").add(fact).hash().bytes();
  }

  boolean areAllFound() {
    return missing.isEmpty();
  }

  void lookIn(Ledger other) {
    for (Ledger.Entry entry : other.getEntriesList()) {
      long task = entry.getTask();
      if (entry.hasFact()
          && missing.containsKey(task)
          && missing.remove(task, nameOf(entry.getFact()))) {
        found.put(task, entry.getFact());
      }
    }
  }

  List<Long> missing() {
    return missing.keySet().stream().sorted().toList();
  }

  /** The changes with the facts that were found, each once, and with no names. */
  Ledger resolved() {
    if (found.isEmpty() && missing.isEmpty()) {
      return changes;
    }
    Map<Long, Fact> unused = new HashMap<>(found);
    List<Ledger.Entry> entries = new ArrayList<>();
    for (Ledger.Entry entry : changes.getEntriesList()) {
      if (!entry.hasFactName()) {
        entries.add(entry);
      } else if (unused.containsKey(entry.getTask())) {
        entries.add(entry.toBuilder().setFact(unused.remove(entry.getTask())).build());
      }
    }
    return changes.toBuilder().clearEntries().addAllEntries(entries).build();
  }
}
