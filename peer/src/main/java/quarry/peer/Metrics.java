package quarry.peer;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import quarry.core.kernel.Monitor;
import quarry.peer.net.Bugs;

/** A peer's counters, gauges and recent events. Any thread may read or write them. */
public final class Metrics implements Monitor {
  private static final int EVENTS_KEPT = 256;
  private static final int MAX_DETAIL_LENGTH = 4000;

  /** Something that an operator may want to read. */
  public record Event(Instant time, String name, String detail) {}

  private final Map<String, AtomicLong> counters = new ConcurrentHashMap<>();
  private final Map<String, AtomicLong> gauges = new ConcurrentHashMap<>();
  private final Deque<Event> events = new ArrayDeque<>();
  private final Consumer<Event> log;
  private final AlarmTimes alarms;

  public Metrics(Consumer<Event> log) {
    this(log, new AlarmTimes());
  }

  Metrics(Consumer<Event> log, AlarmTimes alarms) {
    this.log = log;
    this.alarms = alarms;
  }

  @Override
  public void count(String name, long amount) {
    counters.computeIfAbsent(name, _ -> new AtomicLong()).addAndGet(amount);
    if (amount > 0) {
      alarms.raise(name, System.currentTimeMillis());
    }
  }

  @Override
  public void gauge(String name, long level) {
    gauges.computeIfAbsent(name, _ -> new AtomicLong()).set(level);
  }

  @Override
  public void event(String name, String detail) {
    // Details quote other peers, who must not be able to forge lines of the log.
    String line =
        detail
            .substring(0, Math.min(detail.length(), MAX_DETAIL_LENGTH))
            .replaceAll("\\p{C}+", " ");
    Event event = new Event(Instant.now(), name, line);
    synchronized (events) {
      if (events.size() == EVENTS_KEPT) {
        events.removeFirst();
      }
      events.addLast(event);
    }
    log.accept(event);
    count(name, 1);
  }

  @Override
  public void guard(Runnable share) {
    Optional<Throwable> _ = Bugs.caught(this, share);
  }

  public long counter(String name) {
    AtomicLong counter = counters.get(name);
    return counter == null ? 0 : counter.get();
  }

  public SortedMap<String, Long> counters() {
    return snapshot(counters);
  }

  public SortedMap<String, Long> gauges() {
    return snapshot(gauges);
  }

  public AlarmTimes alarms() {
    return alarms;
  }

  /** Oldest first. */
  public List<Event> events() {
    synchronized (events) {
      return List.copyOf(events);
    }
  }

  private static SortedMap<String, Long> snapshot(Map<String, AtomicLong> values) {
    SortedMap<String, Long> copy = new TreeMap<>();
    values.forEach((name, value) -> copy.put(name, value.get()));
    return copy;
  }
}
