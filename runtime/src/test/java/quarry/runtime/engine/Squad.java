package quarry.runtime.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.model.Attempts;
import quarry.model.Hash;
import quarry.model.Join;
import quarry.model.Rope;
import quarry.runtime.job.MemoryDepot;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.StepThread;
import quarry.runtime.search.Memory;
import quarry.wire.Note;
import quarry.wire.Outcome;
import quarry.wire.SearchTask;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Task;
import quarry.wire.TeamNote;
import quarry.wire.Vertex;

/**
 * Workers on threads of their own, which pass each other notes. The first holds the root. A worker
 * that has heard nothing checks every step, and must find the same.
 */
final class Squad {
  /** The search's tasks that have had their steps, in order. */
  final List<SearchTask> stepped = new CopyOnWriteArrayList<>();

  final List<Worker> workers;

  /** Sees each step of a host's, on its thread. */
  BiConsumer<Task, StepReport> watcher = (_, _) -> {};

  /** The cut that a host is told for a task, if any. */
  Function<SearchTask, ByteString> cuts = _ -> ByteString.EMPTY;

  /** The tasks that kill every worker, and so fail as their last try does. */
  Predicate<SearchTask> lacksMemory = _ -> false;

  /** Whether a worker crawls for now, so that a search cannot end before another's part in it. */
  Predicate<Worker> crawls = _ -> false;

  /** Whether every game is left to a team, however small it is. */
  boolean skipsTrials;

  private final Program code;
  private final int speed;
  private final Map<Worker, Worker> heirs = new HashMap<>();
  private final List<Node> ready = new ArrayList<>();
  private final CompletableFuture<Outcome> end = new CompletableFuture<>();

  /** Its steps' clocks run so many times too fast, so that small games seem long. */
  Squad(Program code, int size, int speed) {
    this.code = code;
    this.speed = speed;
    workers = IntStream.range(0, size).mapToObj(Worker::new).toList();
  }

  static SearchTask searchIn(Task task) {
    Body body = Body.parse(Rope.parse(task.getBody()));
    return body.kind() == Body.SEARCH
        ? Searches.Parts.of(body).task()
        : SearchTask.getDefaultInstance();
  }

  /**
   * As a hand-over does, moves all but its seat as a hand to another worker, from its next step on.
   */
  synchronized void handOver(Worker from, Worker to) {
    heirs.put(from, to);
  }

  Outcome solve(Task root) throws Exception {
    ready.add(new Node(root, null, 0, workers.getFirst()));
    List<Thread> threads =
        workers.stream().<Thread>map(it -> new StepThread(it::live, "worker")).toList();
    threads.forEach(Thread::start);
    try {
      return end.get(3, TimeUnit.MINUTES);
    } finally {
      end.cancel(false);
      for (Thread thread : threads) {
        thread.join();
      }
    }
  }

  final class Worker implements Host {
    /** What becomes of each note that it sends. */
    volatile UnaryOperator<@Nullable TeamNote> mouth = note -> note;

    /** Sees each note that it gets. */
    volatile Consumer<TeamNote> ear = _ -> {};

    private final int number;
    private final MemoryDepot depot = new MemoryDepot();
    volatile Program program = code.with(Memory.withOwnTables());
    private volatile boolean isKilled;
    private @Nullable Node running;

    Worker(int number) {
      this.number = number;
    }

    /** Its step and all that it knows are lost. It starts again at once. */
    void kill() {
      isKilled = true;
    }

    private void live() {
      try {
        for (Node node; (node = take(this)) != null; ) {
          running = node;
          try {
            step(node);
          } catch (StepStopped stopped) {
            giveBack(node);
          }
          if (isKilled) {
            program = code.with(Memory.withOwnTables());
            isKilled = false;
          }
        }
      } catch (Throwable e) {
        end.completeExceptionally(e);
      }
    }

    private void step(Node node) {
      SearchTask search = searchIn(node.task);
      if (lacksMemory.test(search)) {
        StepReport.Builder death = StepReport.newBuilder();
        death.getOutcomeBuilder().getFailureBuilder().setKind(Attempts.NO_MEMORY);
        finish(node, death.build());
        return;
      }
      ByteString cut =
          skipsTrials && search.getProbe().getTrial()
              ? ByteString.copyFromUtf8("long")
              : cuts.apply(search);
      StepOrder.Builder order = TestHost.order(node.task).setEager(true).setCut(cut);
      StepReport report = run(program, this, order.setHost(name()).setServed(servedBy(node)));
      StepOrder.Builder check = TestHost.order(node.task).setCut(report.getCut());
      check.setMaxFuel(report.getFuel()).setAdvice(report.getAdvice());
      StepReport again = run(code.with(new Memory()), TIMELESS, check);
      assertThat(List.of(again.getResultCase(), again.getOutcome(), again.getGraph()))
          .isEqualTo(List.of(report.getResultCase(), report.getOutcome(), report.getGraph()));
      stepped.add(search);
      watcher.accept(node.task, report);
      finish(node, report);
    }

    /** One more step, from within a {@link #watcher}. */
    StepReport again(Task task) {
      return run(program, this, TestHost.order(task).setHost(name()));
    }

    private StepReport run(Program by, Host host, StepOrder.Builder order) {
      return new StepRunner(by, Limits.STANDARD, host, depot, _ -> {}).run(order.build());
    }

    @Override
    public long nanos() {
      if (isKilled || end.isDone() || Objects.requireNonNull(running).isDropped) {
        throw new StepStopped(StepStopped.Reason.CANCELLED, "the step is needless");
      }
      LockSupport.parkNanos(crawls.test(this) ? 2_000_000 : 0);
      return System.nanoTime() * speed;
    }

    @Override
    public long cpuNanos() {
      return 0;
    }

    @Override
    public boolean isHurried() {
      return false;
    }

    @Override
    public void post(Note note) {
      TeamNote told = note.getBody().isEmpty() ? null : mouth.apply(parse(note));
      for (Worker to : told == null ? List.<Worker>of() : workers) {
        if (note.getPeer().equals(to.name())) {
          to.ear.accept(told);
          Note.Builder heard = Note.newBuilder().setPeer(name()).setOwner(1 + number);
          to.program.memory().teams.hear(heard.setBody(told.toByteString()).build(), to::post);
        }
      }
    }

    ByteString name() {
      return new Hash(number, 0, 0, 0).bytes();
    }

    @Override
    public void begun(StepReport report) {
      throw new AssertionError("a search begins no task");
    }

    @Override
    public StepOrder begunOrder() {
      throw new AssertionError("no task was begun");
    }
  }

  private static TeamNote parse(Note note) {
    try {
      return TeamNote.parseFrom(note.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  /** Its own tasks go first, and then the deepest. */
  private synchronized @Nullable Node take(Worker worker) throws InterruptedException {
    for (; !end.isDone(); wait(1)) {
      ready.removeIf(node -> node.isDropped);
      Optional<Node> next =
          ready.stream()
              .filter(node -> node.host == worker || (node.host == null && node.isInTurn()))
              .max(
                  Comparator.<Node, Boolean>comparing(node -> node.host != null)
                      .thenComparing(node -> searchIn(node.task).getSeat().getNumber() == 0)
                      .thenComparingInt(node -> node.task.getDepth()));
      if (next.isPresent()) {
        ready.remove(next.get());
        next.get().host = worker;
        return next.get();
      }
    }
    return null;
  }

  /** The holder of the graph that a seat is in. */
  private synchronized ByteString servedBy(Node seat) {
    Node above = seat;
    while (above.task.getSeat()) {
      above = Objects.requireNonNull(above.parent);
    }
    Worker holder = Objects.requireNonNull(heirs.getOrDefault(above.host, above.host));
    return above == seat ? ByteString.EMPTY : holder.name();
  }

  private synchronized void giveBack(Node node) {
    ready.add(node);
  }

  private synchronized void finish(Node node, StepReport report) {
    node.join = report.hasOutcome() ? null : new Join(report.getGraph(), node.listener(report));
    Outcome outcome = node.join == null ? report.getOutcome() : node.join.result();
    for (; outcome != null && !node.isDropped; node = node.parent) {
      if (node.parent == null) {
        end.complete(outcome);
        return;
      }
      Join above = Objects.requireNonNull(node.parent.join);
      if (above.result() != null) {
        return;
      }
      above.resolve(node.vertex, outcome);
      outcome = above.result();
    }
    notifyAll();
  }

  private final class Node {
    final Task task;
    final @Nullable Node parent;
    final int vertex;
    final Map<Integer, Node> children = new HashMap<>();
    @Nullable Worker host;
    @Nullable Join join;
    volatile boolean isDropped;

    Node(Task task, @Nullable Node parent, int vertex, @Nullable Worker host) {
      this.task = task;
      this.parent = parent;
      this.vertex = vertex;
      this.host = host;
    }

    /** As on a peer, tails and waiting tasks stay with their host. Here a whole game does too. */
    Join.Listener listener(StepReport report) {
      List<Vertex> vertices = report.getGraph().getVerticesList();
      return new Join.Listener() {
        @Override
        public void ready(int place, Task next) {
          boolean stays =
              place == vertices.size() - 1
                  || vertices.get(place).getKind() != Vertex.Kind.SPAWN
                  || searchIn(next).hasNarrow();
          children.put(place, new Node(next, Node.this, place, stays ? heirOf(host, next) : null));
          children.get(place).isDropped = isDropped;
          ready.add(children.get(place));
        }

        @Override
        public void needless(int place) {
          Objects.requireNonNull(children.get(place)).drop();
        }
      };
    }

    private @Nullable Worker heirOf(@Nullable Worker holder, Task next) {
      boolean isHand = searchIn(next).getSeat().getNumber() > 0;
      return isHand ? holder : heirs.getOrDefault(holder, holder);
    }

    /** The parts of a probe go from the left, so that none runs which one thread would spare. */
    boolean isInTurn() {
      return parent == null
          || !searchIn(task).hasProbe()
          || parent.children.keySet().stream()
              .noneMatch(v -> v < vertex && Objects.requireNonNull(parent.join).isOpen(v));
    }

    void drop() {
      isDropped = true;
      children.values().forEach(Node::drop);
    }
  }
}
