package quarry.sim.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Clock;
import quarry.core.members.Rosters;

/**
 * Some machines, with a clock, an event queue and all else that their events change. Lanes run side
 * by side for a window at a time. What one does to another waits in its mail until the next window,
 * and is ranked by its sender, so the trace does not depend on the threads.
 */
final class Lane {
  /** No message is faster than this. */
  static final long WINDOW_US = 1000;

  /** For the network's jitter and weather. */
  final SplittableRandom random;

  final Map<String, long[]> counters = new HashMap<>();

  /** What its machines want done to the world as a whole, once the window is over. */
  final List<Runnable> deferred = new ArrayList<>();

  /** What its machines want measured, which is done during the next window. */
  final List<Runnable> measurements = new ArrayList<>();

  long nowUs;
  long events;
  long trace;

  /** The machine whose code is running, to be named if that code throws. */
  @Nullable Machine running;

  private final World world;
  private final int index;
  private final EventQueue queue = new EventQueue();
  private @Nullable Rosters rosters;
  private @Nullable SimulationFailure failure;

  /** The letters for this lane, the latest first: those sent in even windows, and in odd ones. */
  private final AtomicReferenceArray<@Nullable Event> mail = new AtomicReferenceArray<>(2);

  /** Ranks the events that this lane schedules, for itself or for others. */
  private long scheduled;

  Lane(World world, int index, SplittableRandom random) {
    this.world = world;
    this.index = index;
    this.random = random;
  }

  /** Made when its first machine boots, by which time all are enrolled. */
  Rosters rosters() {
    if (rosters == null) {
      rosters = index == 0 ? world.rosters() : world.rosters().copy();
    }
    return rosters;
  }

  void count(String name, long amount) {
    counters.computeIfAbsent(name, _ -> new long[1])[0] += amount;
  }

  void trace(long value) {
    trace = Mix.of(trace ^ nowUs, value);
  }

  void schedule(Event event, long atUs) {
    stamp(event, Math.max(atUs, nowUs));
    queue.add(event);
  }

  private void stamp(Event event, long atUs) {
    event.atUs = atUs;
    event.order = scheduled++ * (World.MAX_SIDE_LANES + 1) + index;
  }

  Clock.Timer afterUs(long delayUs, Runnable action) {
    Event event = Event.of(action);
    schedule(event, nowUs + delayUs);
    return event;
  }

  /** Schedules an event on any lane. It must be a window or more from now. */
  void post(Lane to, Event event, long atUs) {
    if (to == this) {
      schedule(event, atUs);
    } else {
      stamp(event, atUs);
      event.nextInBucket = to.mail.getAndSet(world.parity, event);
    }
  }

  /** Runs the action on any lane, as soon as it can be done. */
  void tell(Lane to, Runnable action) {
    if (to == this) {
      action.run();
    } else {
      post(to, Event.of(action), nowUs + WINDOW_US);
    }
  }

  private void takeMail() {
    Event letter = mail.get(1 - world.parity);
    if (letter != null) {
      mail.set(1 - world.parity, null);
    }
    while (letter != null) {
      Event next = letter.nextInBucket;
      letter.nextInBucket = null;
      letter.atUs = Math.max(letter.atUs, nowUs);
      queue.add(letter);
      letter = next;
    }
  }

  /** If simulated code throws, this stops there, and {@link #throwAnyFailure} tells of it. */
  void runTo(long endUs) {
    try {
      takeMail();
      for (Event event = queue.poll(endUs); event != null; event = queue.poll(endUs)) {
        if (!event.cancelled) {
          nowUs = event.atUs;
          events++;
          running = null;
          event.fire();
        }
      }
      nowUs = endUs;
    } catch (RuntimeException | Error e) {
      String where = running == null ? "the world" : running.toString();
      failure = new SimulationFailure(world.seed(), nowUs / 1000, where, e);
    }
  }

  void throwAnyFailure() {
    if (failure != null) {
      throw failure;
    }
  }
}
