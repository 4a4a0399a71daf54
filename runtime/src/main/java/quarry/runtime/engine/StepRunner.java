package quarry.runtime.engine;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.model.Cuts;
import quarry.model.Join;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.Names;
import quarry.runtime.codec.Parcel;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.search.Fixpoint.Verdict;
import quarry.runtime.search.Incumbents;
import quarry.wire.Failure;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.Vertex;

/**
 * Runs a step: a task, and then its subtree inline, depth first, up to a cut. A cut lies just
 * before a call, and is named by the number of calls made. The graph follows from the task and that
 * number, so a checker finds the same one whatever made the host stop there.
 *
 * <p>An inlined task that turns out to be long cannot be paused and sent away. Instead the cut
 * before it is reported from inside it, naming it as begun, and it carries on as the next step.
 *
 * <p>It is made and run on one {@link quarry.runtime.sandbox.support.StepThread}.
 */
public final class StepRunner {
  /** A failure's path is rewritten at each task that it passes. */
  private static final long FUEL_PER_PATH_ENTRY = Meter.FUEL_PER_MILLI / 200;

  private static final long FUEL_PER_LOOKUP = 200;

  /** Tasks that meet again more seldom gain too little from being merged. */
  private static final int MISSES_PER_HIT = 4;

  /** Less may be many small values, which a graph would hold as they are. */
  private static final long LEAST_CONSUMED_BYTES = 4L * Limits.FRONTIER_BYTES;

  /** Stands for the outcome of a call that this step cannot finish. */
  private static final Object UNFINISHED = new Object();

  private final Program program;
  private final Codec codec;
  private final Limits limits;
  private final Host host;
  private final Meter meter;
  private final Caller caller;
  private final Pace pace;
  private final WireTasks wire;

  // Both are null unless the job has shared tasks.
  private final @Nullable OpenSharedTasks sharing;
  private final @Nullable CutPath line;

  private Task running = Task.getDefaultInstance();
  private @Nullable Rounds rounds;
  private @Nullable Merging merging;

  /** The step solves tasks of a {@link Level}, and no cut lies within one. */
  private boolean isRun;

  /** A host gives such a task up when the step's fuel passes this. */
  private long lastFuelOfTask;

  private boolean isTaskGivenUp;

  /** The call at hand was stopped, so that rounds can take the step's task. */
  private boolean turnsToRounds;

  /**
   * The call at hand is part of a {@link CycleSolver} or an inlined search, so no cut lies before
   * it.
   */
  private boolean isUncut;

  /** Of the step's inlined searches. No cut names their leaves, so a checker would lack others. */
  private @Nullable Incumbents incumbents;

  private @Nullable Trial trial;

  /** What the step reports if its trial fails. */
  private StepReport.@Nullable Builder fallback;

  /** Its order names no cut, and no limit on calls applies. */
  private boolean isOpenEnded;

  private long maxCalls;
  private long maxFuel;
  private long maxStake;
  private boolean isCheck;
  private boolean isWary;

  /** The step was begun by the one before it, and its own order is still to come. */
  private boolean lacksOrder;

  private @Nullable Node top;
  private int frames;

  /** About the size of the graph that the stack would make, but for shared values. */
  private long frontierBytes;

  private long sharedBytes;

  /** The size of the outcome that is being passed up. */
  private long bytes;

  /** The fuel of the longest chain of calls that leads to what is being passed up. */
  private long chainFuel;

  private long spanFuel;
  private long calls;
  private long fuel;
  private long tasks;
  private double workDone;
  private long startCpuNanos;
  private boolean outOfFuel;
  private boolean failsInCall;

  public StepRunner(
      Program program, Limits limits, Host host, Depot depot, Consumer<String> printed) {
    this.program = program;
    this.codec = program.codec();
    this.limits = limits;
    this.host = host;
    meter = program.code().installMeter(this::allowanceSpent, printed);
    caller = new Caller(codec, meter, limits);
    pace = new Pace(host);
    wire = new WireTasks(codec, depot);
    sharing = codec.hasSharedTasks ? new OpenSharedTasks(program) : null;
    line = sharing == null ? null : new CutPath(sharing);
  }

  /**
   * Runs the step, and after each {@link Host#begun} the next. Returns the last one's report.
   *
   * @throws StepStopped if it is cancelled
   * @throws VirtualMachineError if this machine cannot run it
   */
  public StepReport run(StepOrder order) {
    startStep(false);
    obey(order);
    pace.start();
    pace.valueBytes = program.memory().valueBytes;
    startCpuNanos = host.cpuNanos();
    caller.vouched = false;
    outOfFuel = false;
    turnsToRounds = false;
    isUncut = false;
    rounds = null;
    merging = null;
    isRun = false;
    lastFuelOfTask = Long.MAX_VALUE;
    try {
      return timed(endTrial(program.withInputs(() -> evaluate(order))), 1);
    } catch (StepStopped stop) {
      if (turnsToRounds) {
        return timed(beginRounds(), 1);
      } else if (fallback != null && failsInCall) {
        return timed(endTrial(fallback), 1);
      } else if (!outOfFuel) {
        throw stop;
      }
      return timed(outOfFuel(fuel + meter.used()), 1);
    }
  }

  /** From any thread: stops this run and any later one. */
  public void cancel() {
    meter.cancel();
  }

  /** Changes with each call. */
  public long callNumber() {
    return caller.number;
  }

  /** The running task as text, or empty if it is none of the job's own. */
  public String taskName() {
    return caller.running == null ? "" : Names.of(caller.running);
  }

  /** What the latest task to fail threw, with its stack trace. */
  public @Nullable Throwable thrown() {
    return caller.thrown;
  }

  /** The first rule that a task has broken, even one whose outcome nobody needed. */
  public Optional<Failure> mistake() {
    return Optional.ofNullable(caller.mistake);
  }

  private void startStep(boolean goesOn) {
    top = null;
    trial = null;
    fallback = null;
    failsInCall = false;
    frames = 0;
    frontierBytes = 0;
    sharedBytes = 0;
    chainFuel = 0;
    spanFuel = 0;
    calls = 0;
    fuel = 0;
    tasks = 0;
    workDone = 0;
    incumbents = null;
    if (sharing != null) {
      sharing.startStep(goesOn);
    }
  }

  private void obey(StepOrder order) {
    long orderedCalls = line == null ? Cuts.callsBefore(order.getCut()) : Long.MAX_VALUE;
    if (line != null) {
      line.follow(order.getCut());
    }
    maxCalls = Math.min(orderedCalls, limits.stepCalls());
    isOpenEnded = maxCalls == Long.MAX_VALUE && (line == null || !line.isGiven());
    isCheck = order.hasMaxFuel();
    isWary = order.getWary();
    maxStake = Cuts.maxStake(order);
    maxFuel =
        !isCheck
            ? Long.MAX_VALUE
            : line == null ? order.getMaxFuel() : Cuts.maxFuelWithTable(order);
    pace.obey(order, orderedCalls != Long.MAX_VALUE || (line != null && line.isGiven()));
    lacksOrder = false;
  }

  private StepReport.Builder evaluate(StepOrder order) {
    Task task = wire.startStep(order.getTask());
    running = task;
    Body body = Body.parse(wire.unload(task.getBody()));
    caller.base = 0;
    if (body.kind() == Body.SEARCH) {
      // A search keeps to its own fuel. This only ends a visit that no host can have made.
      maxFuel = isCheck ? Cuts.maxFuelWithTable(order) : maxFuel;
      return new Searches(
              program, program.memory().incumbents, Searches.Pacer.of(host), caller, wire, task)
          .run(body, order);
    } else if (body.kind() == Body.ROUND && sharing != null) {
      rounds = new Rounds(caller, wire, sharing.table, task);
      return rounds.run(body, order);
    } else if (order.getCut().equals(Rounds.CUT) && fitsRounds()) {
      return beginRounds();
    }
    Rope input = wire.unload(task.getInput());
    if (body.kind() == Body.MERGED_RUN && line != null) {
      line.follow(ByteString.EMPTY);
      isRun = true;
      return merging().run(body, task.getDepth(), order, host);
    } else if (body.kind() == Body.MERGED_PARTS && line != null) {
      return merging().join(input);
    } else if (body.kind() == Body.MERGED && line != null) {
      merging().supply(body.parcel().rope(), input);
      body = Body.parse(Merging.rootIn(body.parcel().rope()));
      input = Rope.EMPTY;
    } else if (order.getCut().startsWith(Merging.CUT) && fitsRounds()) {
      StepReport.Builder merged =
          !isCheck && order.getCut().equals(Merging.CUT)
              ? merging().begin(body.rope())
              : merging().follow(body.rope(), order.getCut());
      if (merged != null) {
        return merged;
      }
    }
    Object held = walk(call(body, Body.RUN, task.getDepth(), wire.base, Parcel.of(input)));
    if (held instanceof StepReport.Builder unfinished) {
      return unfinished;
    }
    program.memory().valueBytes = bytes;
    boolean vouched = body.kind() == Body.CHECK && caller.vouched;
    return report().setOutcome(wire.outcome(held)).setVouched(vouched);
  }

  /**
   * Takes what a call gave, and gives its held outcome, or the report of a step that ends first.
   */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object walk(@Nullable Object current) {
    while (true) {
      Node node = top;
      if (current instanceof Node entered) {
        if (entered.resolved) {
          current = entered.value;
          bytes = entered.bytes;
          chainFuel = Math.max(chainFuel, entered.chainFuelAfter);
          continue;
        }
        node = push(entered);
      } else if (node == null) {
        return current;
      } else if (accept(node, current)) {
        current = pop(node);
        continue;
      }
      StepReport.Builder cut = cutBefore(node);
      if (cut != null) {
        return cut;
      } else if (beyondStake() > maxFuel) {
        return outOfFuel(fuel);
      }
      node.inputNanos = pace.nowNanos;
      chainFuel = node.kind == Vertex.Kind.THEN ? node.chainFuelAfter : node.chainFuelBefore;
      current = node.inputs[node.next];
      if (current instanceof Node inner) {
        inner.base = node.base;
      } else if (Body.isBetterApart(current)) {
        current = inline((Body) current, node.depth, node.base);
      } else {
        current = call(current, node.use, node.depth, node.base, node.value);
      }
      if (current == UNFINISHED && fallback != null) {
        return fallback;
      } else if (current == UNFINISHED && line != null) {
        return isCheck || isRun ? outOfFuel(fuel) : reportAt(line.choose(node, frames, fuel));
      }
    }
  }

  /** The step's report, if it ends before the node's next input. */
  private StepReport.@Nullable Builder cutBefore(Node node) {
    if (isRun) {
      boolean ends =
          isCheck ? Cuts.isTooLongToCheck(beyondStake(), calls) : isTaskTooLong(0) || isCrowded();
      return ends || isStuck(node) ? outOfFuel(fuel) : null;
    }
    boolean isTime = pace.cutsBefore(node, fuel, calls);
    if (trial == null && isCrowded() && isPlainSoFar()) {
      fallback = isCheck ? outOfFuel(fuel) : reportAt(node);
      // One whose clock stands still has no grid to spare.
      if (!isCheck && (pace.ageNanos() == 0 || !program.memory().trials.takeChance())) {
        return fallback;
      }
      trial = new Trial(calls, fuel, pace.nowNanos);
    }
    if (trial != null) {
      return isStuck(node) || hasFailed(trial, fuel) ? fallback : null;
    } else if (isTime && !isBetterLeftWhole()) {
      maxCalls = calls;
    }
    return line != null ? cutOnLine(node, line) : mustStop(node) ? reportAt(node) : null;
  }

  /** With shared tasks, a check needs no trial, and a host that has met one goes by its line. */
  private boolean isPlainSoFar() {
    return isOpenEnded
        && (sharing == null || (!isCheck && sharing.misses == 0 && !sharing.isWithinTask()));
  }

  private boolean hasFailed(Trial trial, long fuelSoFar) {
    return trial.isSpent(calls, fuelSoFar) || (!isCheck && trial.isLate(pace.nowNanos));
  }

  private StepReport.Builder endTrial(StepReport.Builder report) {
    if (trial != null && !isCheck) {
      program.memory().trials.tried(report.hasOutcome());
    }
    return report;
  }

  private boolean mustStop(Node node) {
    return isCrowded() || isStuck(node) || isDue(node);
  }

  /** Whether a frontier could hold no more. */
  private boolean isCrowded() {
    return frames > Limits.FRONTIER_FRAMES
        || frontierBytes + sharedBytes - consumedBytes() > Limits.FRONTIER_BYTES;
  }

  /**
   * The data that the next call takes off the stack, if it is a continuation. A cut would store all
   * of it, only for the next step to load it.
   */
  private long consumedBytes() {
    return top != null
            && top.kind == Vertex.Kind.THEN
            && top.next > 0
            && bytes >= LEAST_CONSUMED_BYTES
        ? bytes / Limits.DATA_PER_FRONTIER_BYTE
        : 0;
  }

  private boolean isStuck(Node node) {
    return node.next == node.inputs.length
        || (Body.isBetterApart(node.inputs[node.next]) && !inlinesAll());
  }

  /**
   * Whether a search or a checked task is inlined here. Shared tasks that were cut at each would
   * never be kept, and no step would see a cycle among them.
   */
  private boolean inlinesAll() {
    return sharing != null && sharing.isWithinTask();
  }

  /** Takes no level of depth, as in a graph. */
  private Object inline(Body call, int depth, int base) {
    if (Body.isChecked(call)) {
      Node node = Node.checking(call, depth);
      node.base = base;
      node.unsavedFuel = fuel - Objects.requireNonNull(sharing).savedFuel;
      return node;
    }
    long lastNanos = lastNanosInline();
    incumbents = incumbents == null ? new Incumbents() : incumbents;
    InlineSearch search =
        new InlineSearch(
            program,
            incumbents,
            caller,
            wire.cache(),
            (moreFuel, visits) -> {
              count(moreFuel, visits, visits);
              return givesUp() || pace.ageNanos() > lastNanos;
            });
    boolean wasUncut = isUncut;
    isUncut = true;
    Object held = search.run(call);
    isUncut = wasUncut;
    bytes = search.bytes;
    return held == null ? UNFINISHED : held;
  }

  /**
   * The age at which a host gives up what it begins to inline now. A long search is left to the
   * grid, as are the tasks after it that may make it needless, unless the step has as much to lose.
   */
  private long lastNanosInline() {
    long ageNanos = pace.ageNanos();
    long patienceNanos = Objects.requireNonNull(sharing).patienceNanos();
    return isCheck
        ? Long.MAX_VALUE
        : ageNanos + Math.max(Math.max(ageNanos, patienceNanos), Pace.INLINE_NANOS);
  }

  /** Whether work that no cut can lie in has to be given up. */
  private boolean givesUp() {
    pace.readIfDue(fuel);
    return isCheck
        ? beyondStake() > maxFuel || Cuts.isTooLongToCheck(beyondStake(), calls)
        : isNearlyTooLongToCheck() || isTaskTooLong(0);
  }

  private boolean isTaskTooLong(long fuelOfCall) {
    return isRun && !isCheck && fuel + fuelOfCall > lastFuelOfTask;
  }

  private boolean isDue(Node node) {
    return (calls >= maxCalls || fuel >= Cuts.MAX_FUEL)
        && !(node.inputs[node.next] instanceof Node);
  }

  /** A check stops only where it was told to. Whether it meets a limit depends on its table. */
  private StepReport.@Nullable Builder cutOnLine(Node node, CutPath line) {
    if (line.endsAt(node, frames)) {
      return reportAt(node);
    } else if (isCheck) {
      return isStuck(node) || Cuts.isTooLongToCheck(beyondStake(), calls) ? outOfFuel(fuel) : null;
    }
    boolean isOverdue = line.isOverdue(frames, isCrowded(), fuel);
    if (!isStuck(node) && (!(isOverdue || isDue(node)) || mustStayWhole())) {
      return null;
    }
    Node chosen = line.choose(node, frames, fuel);
    StepReport.Builder merged =
        paysToMerge() ? merging().begin(wire.unload(running.getBody())) : null;
    return merged == null ? reportAt(chosen) : merged;
  }

  /**
   * Whether the root's tasks so far have often met again, and have had small values. One whose
   * clock stands still has no grid.
   */
  private boolean paysToMerge() {
    return sharing != null
        && mayTurnToRounds()
        && !isWary
        && pace.ageNanos() > 0
        && !isCrowded()
        && sharing.hits > sharing.misses / MISSES_PER_HIT
        && pace.valueBytes <= Merging.MAX_VALUE_BYTES;
  }

  private Merging merging() {
    merging =
        new Merging(new InRun(), program, caller, wire, Objects.requireNonNull(sharing).table);
    return merging;
  }

  private final class InRun implements Merging.Step {
    @Override
    public @Nullable Object solve(Object task) {
      lastFuelOfTask = fuel + Merging.MAX_FUEL_EACH;
      sharedBytes = 0;
      chainFuel = 0;
      isTaskGivenUp = false;
      int base = Limits.maxDepth(codec) - Merging.HEIGHT - Limits.SHARED_DEPTH;
      try {
        Object held = walk(call(task, Body.RUN, Limits.SHARED_DEPTH, base, null));
        return held instanceof StepReport.Builder ? Merging.GIVEN_UP : held;
      } catch (StepStopped stop) {
        if (isTaskGivenUp) {
          return Merging.GIVEN_UP;
        }
        throw stop;
      }
    }

    @Override
    public void count(long moreFuel) {
      StepRunner.this.count(moreFuel, 0, 0);
    }

    @Override
    public StepReport.Builder report() {
      return StepRunner.this.report();
    }
  }

  private boolean isBetterLeftWhole() {
    return line != null
        && (line.isBetterLeftWhole(pace.ageNanos(), isCrowded()) || mustStayWhole());
  }

  /** Whether cuts like this one could keep the job from ending, by losing work again and again. */
  private boolean mustStayWhole() {
    if (sharing == null || line == null || isNearlyTooLongToCheck()) {
      return false;
    }
    boolean isChain = 2 * spanFuel > fuel && line.isDeepAndLight(frames, frontierBytes);
    boolean isMerged = sharing.table.assumes() && fuel < Merging.ROOT_FUEL;
    return isChain || isMerged || pace.ageNanos() < sharing.patienceNanos();
  }

  private boolean isNearlyTooLongToCheck() {
    return Cuts.isNearlyTooLongToCheck(pace.ageNanos(), fuel, stake(), calls);
  }

  private long beyondStake() {
    return Cuts.beyondStake(fuel, stake(), maxStake);
  }

  private long stake() {
    return sharing == null ? 0 : sharing.stake(fuel);
  }

  /** Only a job's root turns to rounds, since several chains of them would not meet. */
  private boolean fitsRounds() {
    return line != null
        && running.getDepth() == 0
        && running.getInput().isEmpty()
        && !wire.isLifted()
        && Rounds.canCarry(Body.parse(wire.unload(running.getBody())));
  }

  private boolean mayTurnToRounds() {
    return sharing != null
        && line != null
        && sharing.isWithinTask()
        && !isCheck
        && !line.isGiven()
        && fitsRounds();
  }

  private StepReport.Builder beginRounds() {
    return new Rounds(caller, wire, Objects.requireNonNull(sharing).table, running).begin();
  }

  private @Nullable Object call(
      Object call, byte use, int depth, int base, @Nullable Object input) {
    if (sharing == null || line == null) {
      return invoke(call, use, depth, base, input);
    }
    OpenSharedTasks.Way way =
        sharing.find(call, use, depth + base, fuel, !line.passesThrough(frames));
    OpenSharedTasks.Open task = sharing.missed;
    if (way == OpenSharedTasks.Way.KNOWN) {
      bytes = sharing.table.bytes;
      fuel += FUEL_PER_LOOKUP + bytes;
      calls++;
      return sharing.table.held;
    } else if (way != OpenSharedTasks.Way.CALL) {
      return solve(task, sharing);
    }
    int ownDepth = task == null ? depth : Math.min(task.depth, Limits.SHARED_DEPTH);
    Object result = invoke(call, use, ownDepth, depth + base - ownDepth, input);
    if (result instanceof Node node) {
      node.keptAs = task;
      node.unsavedFuel = fuel - caller.fuel - sharing.savedFuel;
    } else if (task != null) {
      sharing.keep(task, result, bytes, fuel);
    }
    return result;
  }

  /**
   * Solves the task that closes a cycle. If the limit on depth has a say, it solves the outermost
   * task instead, whose outcome then stands for the frames within it.
   */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object solve(OpenSharedTasks.@Nullable Open closing, OpenSharedTasks sharing) {
    OpenSharedTasks.Open task = closing == null ? sharing.outermost() : closing;
    CycleSolver solver = new CycleSolver(new InCycle(), sharing.table, codec, task);
    isUncut = true;
    Verdict verdict = solver.solve(task == sharing.outermost());
    isUncut = false;
    if (verdict == Verdict.STOPPED) {
      return UNFINISHED;
    } else if (verdict == Verdict.UNSURE) {
      sharing.abandon(task, fuel);
      return solve(null, sharing);
    }
    for (boolean isLeft = task == closing; !isLeft; ) {
      Node node = Objects.requireNonNull(top);
      leave(node);
      isLeft = node.keptAs == task;
    }
    if (verdict != Verdict.RESOLVED) {
      sharing.end(task, verdict == Verdict.ENDLESS ? 0 : Limits.maxDepth(codec) + 1, fuel);
      bytes = 0;
      return Held.Failed.ENDLESS;
    }
    sharing.end(task, solver.height(), fuel);
    bytes = solver.outcome().bytes();
    return solver.outcome().held();
  }

  private final class InCycle implements CycleSolver.Step {
    /** How many checked tasks are under way. Like a search, they are given up if they are long. */
    private int solvers;

    private long lastNanos;

    @Override
    @SuppressWarnings("ReferenceEquality")
    public CycleSolver.@Nullable Result call(
        Object call, byte use, int depth, @Nullable Object input) {
      if (solvers > 0 && use != Body.CHECK && pace.ageNanos() > lastNanos) {
        return null;
      } else if (Body.isChecked(call) && solvers++ == 0) {
        lastNanos = lastNanosInline();
      }
      Object result =
          Body.isBetterApart(call)
              ? inline((Body) call, depth, 0)
              : invoke(call, use, depth, 0, input);
      return result == UNFINISHED ? null : new CycleSolver.Result(result, bytes);
    }

    @Override
    public void close(Node node) {
      solvers -= node.use == Body.CHECK ? 1 : 0;
      nameInFailure(node);
    }

    @Override
    public long fuel() {
      return fuel;
    }

    @Override
    public boolean givesUp() {
      return StepRunner.this.givesUp();
    }
  }

  private @Nullable Object invoke(
      Object call, byte use, int depth, int base, @Nullable Object input) {
    caller.base = base;
    Object result = caller.call(call, use, depth, input);
    bytes = caller.bytes;
    count(caller.fuel, 1, caller.ranJobTask ? 1 : 0);
    workDone += caller.workDone;
    if (result instanceof Node node) {
      node.base = base;
      countInTrial();
      if (lacksOrder) {
        obey(host.begunOrder());
      }
    }
    return result;
  }

  private void count(long moreFuel, long moreCalls, long moreTasks) {
    calls += moreCalls;
    fuel += moreFuel;
    chainFuel += moreFuel;
    spanFuel = Math.max(spanFuel, chainFuel);
    tasks += moreTasks;
  }

  private Node push(Node node) {
    node.parent = top;
    node.frontierBytesBelow = frontierBytes;
    node.chainFuelBefore = chainFuel;
    node.chainFuelAfter = chainFuel;
    pace.open(node, fuel, calls);
    if (sharing != null && node.kind == Vertex.Kind.ALL) {
      sharing.table.expect(node.inputs);
    }
    frontierBytes += node.spawnedBytes;
    frames++;
    top = node;
    return node;
  }

  private boolean accept(Node node, @Nullable Object held) {
    node.chainFuelAfter = Math.max(node.chainFuelAfter, chainFuel);
    frontierBytes += inFrontier(bytes);
    pace.valueBytes = held instanceof Held.Joined ? pace.valueBytes : bytes;
    countInTrial();
    return node.accept(held, bytes, codec);
  }

  private void countInTrial() {
    if (trial != null) {
      trial.count(bytes);
    }
  }

  private void nameInFailure(Node node) {
    if (node.value instanceof Held.Failed failed && node.owner != null) {
      Held.Failed longer = Failures.through(node.owner, failed);
      node.resolve(longer, longer.size());
      node.owner = null;
      fuel += FUEL_PER_PATH_ENTRY;
    }
  }

  private @Nullable Object pop(Node node) {
    nameInFailure(node);
    if (node.keptAs != null && sharing != null) {
      sharing.keep(node.keptAs, node.value, node.bytes, fuel);
    }
    leave(node);
    sharedBytes += node.shared ? inFrontier(node.bytes) : 0;
    bytes = node.bytes;
    chainFuel = node.chainFuelAfter;
    return node.value;
  }

  private void leave(Node node) {
    top = node.parent;
    frames--;
    frontierBytes = node.frontierBytesBelow;
  }

  private static long inFrontier(long valueBytes) {
    return Math.min(valueBytes, Piece.LOOSE_BYTES) + valueBytes / Limits.DATA_PER_FRONTIER_BYTE;
  }

  private StepReport.Builder report() {
    long toCheck =
        sharing == null
            ? fuel
            : Cuts.fuelWithTable(isCheck, fuel, program.memory().staked(stake()));
    return StepReport.newBuilder().setFuel(toCheck).setTasks(tasks).setWorkDone(workDone);
  }

  private StepReport.Builder reportAt(Node node) {
    return report(new Frontier(node, wire), node);
  }

  private StepReport.Builder report(Frontier frontier, Node at) {
    if (sharing != null && !isCheck) {
      sharing.noteCut(at);
    }
    return report()
        .setGraph(frontier.graph())
        .setCut(line == null ? Cuts.after(calls) : CutPath.to(at));
  }

  private static StepReport.Builder outOfFuel(long usedFuel) {
    return StepReport.newBuilder().setOutOfFuel(true).setFuel(usedFuel);
  }

  /** Gives the report that share of the CPU time so far. Within a step, fuel stands in for time. */
  private StepReport timed(StepReport.Builder report, double share) {
    long cpuNanos = (long) (share * (host.cpuNanos() - startCpuNanos));
    startCpuNanos += cpuNanos;
    // A step of a search or a round counts no calls here, and is one chain.
    double spanShare = fuel == 0 ? 1 : (double) spanFuel / fuel;
    return report
        .setCpuMicros(cpuNanos / 1000)
        .setSpanMicros((long) (spanShare * cpuNanos) / 1000)
        .build();
  }

  private long allowanceSpent(long usedFuel) {
    if (usedFuel > limits.taskFuel()) {
      throw new StepStopped(
          StepStopped.Reason.FUEL,
          "one task ran for more than about 10 minutes' worth of instructions: split it into"
              + " smaller tasks");
    }
    // The margin is for an equals method that throws, which leaves less used than was seen here.
    if (beyondStake() + usedFuel - Caller.POLL_FUEL > maxFuel) {
      outOfFuel = true;
      throw new StepStopped(StepStopped.Reason.CANCELLED, "out of fuel");
    }
    boolean cuts = pace.cutsInside(top, fuel + usedFuel, calls);
    if (rounds != null) {
      rounds.stopIfLong(usedFuel);
    } else if ((merging != null && merging.watches(usedFuel)) || isRun) {
      isTaskGivenUp = isTaskTooLong(usedFuel);
      if (isTaskGivenUp) {
        throw new StepStopped(StepStopped.Reason.CANCELLED, "the task is too long for a run");
      }
    } else if (trial != null) {
      failsInCall = !isCheck && hasFailed(trial, fuel + usedFuel);
      if (failsInCall) {
        throw new StepStopped(StepStopped.Reason.CANCELLED, "the task is too long for a trial");
      }
    } else if (mayTurnToRounds() && !isUncut) {
      turnsToRounds = Rounds.paysFor(usedFuel, pace.nanosInCall());
      if (turnsToRounds) {
        throw new StepStopped(StepStopped.Reason.CANCELLED, "rounds take over");
      }
    } else if (cuts && top != null && !isCrowded() && !isUncut && !isBetterLeftWhole()) {
      Frontier frontier = new Frontier(top, wire);
      StepReport report =
          timed(report(frontier, top).setBegun(frontier.nextCall()), pace.shareBeforeCall());
      host.begun(report);
      running = wire.startStep(Join.begunTask(report));
      startStep(true);
      pace.startAtCall();
      lacksOrder = true;
    }
    return Math.min(usedFuel + Caller.POLL_FUEL, limits.taskFuel());
  }
}
