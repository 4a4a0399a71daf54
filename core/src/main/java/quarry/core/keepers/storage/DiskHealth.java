package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.Repeater;

/**
 * Finds out by trial writes whether this peer can store what a keeper must. A peer with no seat
 * writes nothing unasked, so that an idle laptop's disk may sleep. It counts ticks, not time, so
 * that a sleep in the middle of a write is no hang.
 */
public final class DiskHealth {
  public static final String DISK_FAILING = "keepers_disk_failing";

  private static final String TABLE = "keeper_disk_test_1";
  private static final long TICK_MS = 1_000;
  private static final int TICKS_BETWEEN_TRIALS = 4;
  private static final int TICKS_BETWEEN_TRIALS_WITH_NO_SEAT = 60;

  /** A large input may be ahead of a trial, but two losses may come half a minute apart. */
  private static final int HUNG_AFTER_TICKS = 15;

  /** One failure may pass, and giving up every seat costs a copy of every job. */
  private static final int FAILURES_TO_GIVE_UP = 2;

  /** How long a trial of the payloads' folder holds for a new seat. */
  private static final long VOUCHES_MS = 5_000;

  private static final int MAX_WAITING = 4096;

  /**
   * After its second failure, a disk rests for this long, and twice as long after each further one.
   */
  private static final long FIRST_REST_MS = 30_000;

  private static final int MAX_REST_DOUBLINGS = 7;
  private static final long FORGIVEN_MS = FIRST_REST_MS << (MAX_REST_DOUBLINGS + 1);

  private final Env env;
  private final Trial tables;
  private final Trial payloads;
  private BooleanSupplier hasSeats = () -> false;
  private final Repeater ticker;
  private boolean isFailing;
  private int relapses;
  private @Nullable Long recoveredMs;

  public DiskHealth(Env env) {
    this.env = env;
    tables = new Trial("database", done -> env.disk().rehearse(List.of(trialRow(env)), done));
    payloads = new Trial("folder of payloads", done -> env.payloadDisk().rehearse(done));
    ticker = Repeater.onBeat(env.clock(), TICK_MS, this::needsTicks, this::tick);
  }

  /** The value changes, since a database may skip a write that changes nothing. */
  static Disk.Change trialRow(Env env) {
    ByteString value = ByteString.copyFromUtf8("" + env.random().nextLong());
    return new Disk.Change(TABLE, ByteString.copyFromUtf8("test"), value);
  }

  /** Makes trials for as long as the peer has seats. */
  public void watchWhile(BooleanSupplier hasSeats) {
    this.hasSeats = hasSeats;
    ticker.keepGoing();
  }

  /** Whether the database or the payloads' folder refuses writes, or hangs. */
  public boolean isFailing() {
    return isFailing;
  }

  /** Whether it has failed again and again, and too lately to be worth a hand-over of its own. */
  public boolean isResting() {
    return relapses > 0
        && recoveredMs != null
        && env.clock().nowMs() - recoveredMs
            < FIRST_REST_MS << Math.min(relapses - 1, MAX_REST_DOUBLINGS);
  }

  /**
   * Says whether a new seat could be filled, for a caller whose own write will try the database.
   * The callback may run at once, and callers beyond a bound get no answer.
   */
  public void confirm(Consumer<Boolean> sound) {
    Consumer<Boolean> rest =
        tablesWork -> {
          if (!tablesWork || env.clock().nowMs() < payloads.vouchesUntilMs) {
            sound.accept(tablesWork);
          } else {
            payloads.await(sound);
          }
        };
    if (tables.isFailing()) {
      tables.await(rest);
    } else {
      rest.accept(true);
    }
  }

  private boolean needsTicks() {
    return hasSeats.getAsBoolean() || tables.needsTicks() || payloads.needsTicks();
  }

  private void tick() {
    tables.tick();
    payloads.tick();
  }

  private void review() {
    Trial failing = tables.isFailing() ? tables : payloads;
    if (isFailing == failing.isFailing()) {
      return;
    }
    isFailing = !isFailing;
    env.monitor().gauge(DISK_FAILING, isFailing ? 1 : 0);
    if (isFailing) {
      boolean isRelapse = recoveredMs != null && env.clock().nowMs() - recoveredMs < FORGIVEN_MS;
      relapses = isRelapse ? relapses + 1 : 0;
      String trouble = failing.isHung() ? "has not answered in 15 s" : "takes no writes";
      env.monitor()
          .event(
              "disk_writes_failed", "it keeps no jobs, since its " + failing.name + " " + trouble);
    } else {
      recoveredMs = env.clock().nowMs();
      env.monitor().event("disk_writes_resumed", "it keeps jobs again");
    }
  }

  /** One kind of trial write. Those who ask while one is under way share it. */
  private final class Trial {
    private final String name;
    private final Consumer<Consumer<Boolean>> write;
    private final List<Consumer<Boolean>> waiting = new ArrayList<>(0);
    private boolean isUnderWay;
    private int failures;

    /** Since the last one began, or ended. */
    private int ticks;

    private long vouchesUntilMs = Long.MIN_VALUE;

    Trial(String name, Consumer<Consumer<Boolean>> write) {
      this.name = name;
      this.write = write;
    }

    boolean isHung() {
      return isUnderWay && ticks >= HUNG_AFTER_TICKS;
    }

    boolean isFailing() {
      return isHung() || failures >= FAILURES_TO_GIVE_UP;
    }

    boolean needsTicks() {
      return isUnderWay || failures > 0;
    }

    void await(Consumer<Boolean> worked) {
      if (isHung()) {
        worked.accept(false);
      } else if (waiting.size() < MAX_WAITING) {
        waiting.add(worked);
        begin();
      }
    }

    void tick() {
      ticks = Math.min(ticks + 1, TICKS_BETWEEN_TRIALS_WITH_NO_SEAT);
      if (isHung()) {
        answer(false);
      } else if (isDue()) {
        begin();
      }
    }

    private boolean isDue() {
      if (failures > 0 && !isFailing()) {
        return true;
      }
      return hasSeats.getAsBoolean()
          ? ticks >= TICKS_BETWEEN_TRIALS
          : failures > 0 && ticks >= TICKS_BETWEEN_TRIALS_WITH_NO_SEAT;
    }

    private void begin() {
      if (!isUnderWay) {
        isUnderWay = true;
        ticks = 0;
        ticker.keepGoing();
        write.accept(this::end);
      }
    }

    private void end(boolean worked) {
      failures = worked ? 0 : isFailing() ? FAILURES_TO_GIVE_UP : failures + 1;
      isUnderWay = false;
      ticks = 0;
      vouchesUntilMs = worked ? env.clock().nowMs() + VOUCHES_MS : Long.MIN_VALUE;
      ticker.keepGoing();
      answer(worked);
    }

    private void answer(boolean worked) {
      review();
      List<Consumer<Boolean>> answered = List.copyOf(waiting);
      waiting.clear();
      answered.forEach(waiter -> waiter.accept(worked));
    }
  }
}
