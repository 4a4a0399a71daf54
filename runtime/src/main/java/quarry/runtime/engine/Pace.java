package quarry.runtime.engine;

import org.jspecify.annotations.Nullable;
import quarry.model.Cuts;
import quarry.wire.StepOrder;
import quarry.wire.Vertex;

/**
 * Says when a host's step should end, by the clock and by demand: see {@link Cuts}. Nothing here
 * bears on a result, since the report tells a checker where the step did end.
 */
final class Pace {
  private static final long MS = 1_000_000;
  private static final long EAGER_NANOS = Cuts.EAGER_MS * MS;
  private static final long NEVER = Long.MAX_VALUE;

  /** An inlined search may always take this long. */
  static final long INLINE_NANOS = Cuts.GRAIN_MS * MS;

  /** Reading the clock costs as much as a tiny task, so it waits for some 10 us of work. */
  private static final long READ_FUEL = 50_000;

  /** How often the stack is searched for a task to spare. */
  private static final long SEARCH_NANOS = EAGER_NANOS / 8;

  /** A deep stack is searched less often, or the search would take longer than the work. */
  private static final long SEARCH_NANOS_PER_FRAME = 250;

  /** A join that has burnt less only seems old: the thread was not running, or loaded a class. */
  private static final long LEAST_OPEN_FUEL = 250_000;

  /** Moving a smaller task takes longer than running it. */
  private static final long LEAST_TASK_NANOS = EAGER_NANOS / 4;

  /** A step that was told where to end is left alone for this long. */
  private static final long ORDERED_NANOS = 4 * Cuts.LONGEST_MS * MS;

  private static final long MAX_SPILL_NANOS = Cuts.STEP_MS * MS;

  /** With the largest values, the rules for lazy steps are stretched so many times. */
  private static final int MAX_SPILL_STRETCH = 3;

  private final Host host;
  private boolean eager;
  private long leftAloneNanos;

  /** A millisecond of the rules for lazy steps, in nanoseconds. */
  private long lazyMs = MS;

  private long startNanos;
  private long callNanos;
  private long nextReadFuel;
  private long nextSearchNanos;
  private int searchedFrames;

  /** Since when there has been a task to spare that someone may want. */
  private long sparedNanos;

  /** Whether any rule could apply, so that a young step asks just this. */
  private boolean ripe;

  /** How long the join that has a task to spare had to be open first. */
  private long grainNanos = EAGER_NANOS;

  /** The size of the latest value, in this step or an earlier one of the job. */
  long valueBytes;

  /** The latest reading. */
  long nowNanos;

  Pace(Host host) {
    this.host = host;
  }

  void start() {
    nowNanos = host.nanos();
    callNanos = nowNanos;
    startAtCall();
  }

  /** The running call is the first of a new step. */
  void startAtCall() {
    startNanos = callNanos;
    nextReadFuel = 0;
    nextSearchNanos = startNanos + EAGER_NANOS;
    sparedNanos = NEVER;
    grainNanos = EAGER_NANOS;
    ripe = false;
  }

  void obey(StepOrder order, boolean namesCut) {
    eager = order.getEager();
    lazyMs = MS * Math.max(1, order.getStretch());
    leftAloneNanos = order.hasMaxFuel() ? NEVER : namesCut ? ORDERED_NANOS : 0;
  }

  /** The node has become the top of the stack. */
  void open(Node node, long fuel, long calls) {
    readIfDue(fuel);
    node.openedNanos = nowNanos;
    node.openedFuel = fuel;
    node.openedCalls = calls;
  }

  /** The share of the step's time so far that came before the running call. */
  double shareBeforeCall() {
    return (double) (callNanos - startNanos) / Math.max(1, nowNanos - startNanos);
  }

  /** As of the latest reading. */
  long ageNanos() {
    return nowNanos - startNanos;
  }

  long nanosInCall() {
    return nowNanos - callNanos;
  }

  /** Whether to end the step rather than start the top node's next input. */
  boolean cutsBefore(Node top, long fuel, long calls) {
    readIfDue(fuel);
    lookIfDue(top, fuel, calls);
    callNanos = nowNanos;
    return ripe && isGoodPoint(top);
  }

  /** Whether to end the step before the running call. With no top, that call is the step's task. */
  boolean cutsInside(@Nullable Node top, long fuel, long calls) {
    nowNanos = host.nanos();
    lookIfDue(top, fuel, calls);
    return top != null
        && ripe
        && nowNanos - callNanos >= grainNanos / 2
        && (sparedNanos != NEVER || nowNanos - startNanos >= Cuts.LONGEST_MS * lazyMs());
  }

  /** A cut at any other point would leave a trail of small siblings, each a step of its own. */
  private boolean isGoodPoint(Node top) {
    long ageNanos = nowNanos - startNanos;
    if (top.kind == Vertex.Kind.THEN) {
      return ageNanos >= Cuts.LONGEST_MS * lazyMs();
    }
    long finishedNanos = top.next == 0 ? 0 : nowNanos - top.inputNanos;
    boolean spares = sparedNanos != NEVER;
    return finishedNanos >= (spares ? grainNanos / 2 : Cuts.GRAIN_MS * lazyMs())
        || (spares && nowNanos - sparedNanos >= grainNanos)
        || ageNanos >= Cuts.LAST_TASK_MS * lazyMs();
  }

  /** Reads the clock if enough work has been done since the last time. */
  void readIfDue(long fuel) {
    if (fuel >= nextReadFuel) {
      nextReadFuel = fuel + READ_FUEL;
      nowNanos = host.nanos();
    }
  }

  private void lookIfDue(@Nullable Node top, long fuel, long calls) {
    if (nowNanos >= nextSearchNanos && nowNanos - startNanos >= leftAloneNanos) {
      sparedNanos = canSpare(top, fuel, calls) ? Math.min(sparedNanos, nowNanos) : NEVER;
      nextSearchNanos = nowNanos + Math.max(SEARCH_NANOS, searchedFrames * SEARCH_NANOS_PER_FRAME);
      ripe = sparedNanos != NEVER || nowNanos - startNanos >= Cuts.STEP_MS * lazyMs();
    }
  }

  private boolean canSpare(@Nullable Node top, long fuel, long calls) {
    boolean wanted = eager || host.isHurried();
    searchedFrames = 0;
    for (Node node = top; node != null; node = node.parent) {
      searchedFrames++;
      long openNanos = nowNanos - node.openedNanos;
      if ((wanted || node.woven)
          && openNanos >= grainOf(node)
          && fuel - node.openedFuel >= LEAST_OPEN_FUEL
          && isWorthMoving(node, openNanos, calls)) {
        grainNanos = grainOf(node);
        return true;
      }
    }
    return false;
  }

  /**
   * Uncut, the halves of a recursive job pass their values on in memory. A wide join or a graph
   * stores its values wherever it is cut.
   */
  private long grainOf(Node node) {
    boolean isFork = node.awaited && !node.woven && node.inputs.length < Cuts.FAN_OUT;
    return Math.max(EAGER_NANOS, isFork && node.kind == Vertex.Kind.ALL ? spillNanos() : 0);
  }

  private long spillNanos() {
    return Cuts.spillNanos(valueBytes);
  }

  private long lazyMs() {
    return Math.max(lazyMs, MS * MAX_SPILL_STRETCH * spillNanos() / MAX_SPILL_NANOS);
  }

  /** Takes the inputs that are left to be like those so far. */
  private static boolean isWorthMoving(Node node, long openNanos, long calls) {
    int spare = node.spareInputs();
    // The first input of a woven node leads through most of the graph, and says nothing of a part.
    long eachNanos = openNanos / (1 + (node.woven ? calls - node.openedCalls : node.next));
    return spare > 0
        && eachNanos >= LEAST_TASK_NANOS
        && (node.woven || spare * eachNanos >= EAGER_NANOS);
  }
}
