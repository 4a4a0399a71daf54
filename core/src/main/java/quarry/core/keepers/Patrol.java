package quarry.core.keepers;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import quarry.model.Hash;

/**
 * Reads every kept value after a start and once a day, one at a time. A result may go unread for
 * weeks, and its damaged copies must not count all that time.
 */
final class Patrol {
  private static final long ROUND_MS = 24 * 3_600_000;

  private final Context context;
  private final Vault vault;
  private final Consumer<Hash> damaged;
  private final Deque<Hash> due = new ArrayDeque<>(0);
  private final Set<Hash> unread = new HashSet<>();

  Patrol(Context context, Vault vault, Consumer<Hash> damaged) {
    this.context = context;
    this.vault = vault;
    this.damaged = damaged;
  }

  /** After the vault has started. */
  void start() {
    unread.addAll(vault.jobs());
    round();
  }

  /** Whether the job's value is from before this start, and has yet to be read. */
  boolean doubts(Hash id) {
    return unread.contains(id);
  }

  private void round() {
    due.addAll(vault.jobs());
    readNext();
  }

  private void readNext() {
    Hash id = due.poll();
    if (id == null) {
      context.env().clock().after(ROUND_MS, this::round);
      return;
    }
    context.env().payloadDisk().check(vault.keptFor(id), () -> read(id));
  }

  private void read(Hash id) {
    unread.remove(id);
    if (vault.hasLost(id)) {
      damaged.accept(id);
    }
    readNext();
  }
}
