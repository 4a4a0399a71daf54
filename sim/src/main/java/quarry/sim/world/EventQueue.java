package quarry.sim.world;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Events in order of time. A wheel of unsorted buckets keeps the heap down to one millisecond's
 * events, so its cost does not grow with the timers of 30,000 peers.
 */
final class EventQueue {
  private static final int BUCKET_SHIFT = 10;
  private static final int BUCKETS = 1 << 16;

  private final PriorityQueue<Event> due = new PriorityQueue<>();
  private final @Nullable Event[] wheel = new Event[BUCKETS];
  private final PriorityQueue<Event> beyondWheel = new PriorityQueue<>();
  private long bucket;

  void add(Event event) {
    long atUs = event.atUs;
    long ahead = (atUs >> BUCKET_SHIFT) - bucket;
    if (ahead <= 0) {
      due.add(event);
    } else if (ahead < BUCKETS) {
      int slot = (int) (atUs >> BUCKET_SHIFT) & (BUCKETS - 1);
      event.nextInBucket = wheel[slot];
      wheel[slot] = event;
    } else {
      beyondWheel.add(event);
    }
  }

  /** Removes the next event, unless it is later than {@code limitUs}. */
  @Nullable Event poll(long limitUs) {
    while (due.isEmpty() && bucket < limitUs >> BUCKET_SHIFT) {
      turn();
    }
    Event next = due.peek();
    return next == null || next.atUs > limitUs ? null : due.poll();
  }

  private void turn() {
    int slot = (int) ++bucket & (BUCKETS - 1);
    Event event = wheel[slot];
    wheel[slot] = null;
    while (event != null) {
      Event next = event.nextInBucket;
      event.nextInBucket = null;
      if (!event.cancelled) {
        due.add(event);
      }
      event = next;
    }
    while (!beyondWheel.isEmpty() && beyondWheel.peek().atUs >> BUCKET_SHIFT <= bucket) {
      due.add(beyondWheel.poll());
    }
  }
}
