package quarry.lab;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.cli.Problem;
import quarry.cli.Units;
import quarry.lab.clients.ComputingJobs;
import quarry.lab.clients.FleetJobs;
import quarry.lab.clients.Jobs;
import quarry.lab.clients.Researcher;
import quarry.lab.clients.WaitingJobs;
import quarry.lab.drills.Drill;
import quarry.lab.drills.Stage;
import quarry.lab.fleet.Fleet;
import quarry.lab.fleet.Layout;
import quarry.lab.fleet.Roll;
import quarry.lab.fleet.Saboteur;
import quarry.lab.fleet.Sampler;
import quarry.lab.fleet.Timeline;
import quarry.lab.records.Findings;
import quarry.lab.records.ShareRecord;
import quarry.lab.script.Fault;
import quarry.lab.script.RealScenario;
import quarry.lab.script.Recipe;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.runtime.job.RefusedJob;
import quarry.sim.history.History;
import quarry.sim.history.Violation;
import quarry.sim.scenarios.fleet.Research;

/** Plays one machine's part of a script: its peers, their faults, and its researchers. */
final class Share {
  private static final Duration START_PATIENCE = Duration.ofMinutes(10);
  private static final long SETTLE_MS = 1000;
  private static final long HEALED_MS = 120_000;
  private static final long ASK_AGAIN_MS = 30_000;
  private static final long POLL_MS = 100;

  /** A file of this name among the records ends a stay early, once the jobs here have ended. */
  private static final String STOP = "stop";

  /**
   * What several machines have agreed.
   *
   * @param stay for how long after the start each keeps its peers up, for the others' jobs
   */
  record Rendezvous(Instant start, Duration stay) {}

  /** A job that has ended, and is read again through other gateways when the run is over. */
  private record SecondLook(Researcher researcher, Hash id) {}

  private final Setup setup;
  private final Script script;
  private final @Nullable Drill drill;
  private final Layout layout;
  private final Roll roll;
  private final Path scratch;
  private final Consumer<String> log;
  private final Jobs jobs;
  private final History history = History.empty();
  private final Map<Integer, Researcher> researchers = new HashMap<>();
  private final Queue<SecondLook> secondLooks = new ConcurrentLinkedQueue<>();
  private final Findings findings = Findings.none();
  private final CountDownLatch scriptEnded = new CountDownLatch(1);

  Share(
      Setup setup,
      Script script,
      @Nullable Drill drill,
      Layout layout,
      Roll roll,
      Path scratch,
      Consumer<String> log) {
    this.setup = setup;
    this.script = script;
    this.drill = drill;
    this.layout = layout;
    this.roll = roll;
    this.scratch = scratch;
    this.log = log;
    jobs =
        setup.waiting()
            ? new WaitingJobs(setup.collusion())
            : new ComputingJobs(setup.collusion(), coresHere(), scratch.resolve("jobs"));
  }

  private int coresHere() {
    int slots = Math.ceilDiv(setup.peers(), layout.shares()) * setup.slots();
    return Math.min(slots, Runtime.getRuntime().availableProcessors());
  }

  /** With no rendezvous, starts when the fleet is ready and stops when the jobs have ended. */
  void play(Path records, @Nullable Rendezvous rendezvous)
      throws IOException, InterruptedException, RefusedJob {
    if (Files.exists(records)) {
      throw Problem.usage(records + " exists; records need a new folder");
    }
    Files.createDirectories(records);
    List<Script.Order> orders =
        script.orders().stream().filter(order -> layout.isHere(order.researcher())).toList();
    log.accept("Finding the answers of " + Units.count(orders.size(), "job") + " with no grid.");
    Recipe warmUp = setup.warmUp(layout.shares());
    Map<Recipe, Jobs.Solved> solved =
        jobs.solve(
            Stream.concat(Stream.of(warmUp), orders.stream().map(Script.Order::recipe))
                .distinct()
                .toList());
    log.accept("Starting the peers.");
    try (Fleet fleet = new Fleet(setup, script, layout, roll, scratch, records)) {
      fleet.start(rendezvous == null ? Instant.now().plus(START_PATIENCE) : rendezvous.start());
      for (Script.Order order : orders) {
        enrol(order.researcher(), layout.gatewaysOf(order.researcher(), setup));
      }
      if (setup.fleet() == null) {
        warmUp(requireNonNull(solved.get(warmUp)));
      } else {
        enrolAll(setup.fleetScript().research(), fleet.steadyPeers());
      }
      Timeline time =
          new Timeline(
              rendezvous == null
                  ? System.currentTimeMillis() + SETTLE_MS + setup.leadInMs()
                  : rendezvous.start().toEpochMilli());
      if (time.nowMs() > -setup.leadInMs()) {
        throw new IOException("this machine was not ready at the start; choose a later one");
      }
      perform(fleet, solved, time, rendezvous, records.resolve(STOP)).write(records);
    } finally {
      researchers.values().forEach(Researcher::close);
    }
  }

  private ShareRecord perform(
      Fleet fleet,
      Map<Recipe, Jobs.Solved> solved,
      Timeline time,
      @Nullable Rendezvous rendezvous,
      Path stop)
      throws IOException, InterruptedException {
    Saboteur saboteur = new Saboteur(fleet, text -> tell(time, text));
    Sampler sampler = new Sampler(fleet);
    long limitMs =
        rendezvous == null
            ? 3 * setup.durationMs() + workMs(solved) + HEALED_MS
            : rendezvous.stay().toMillis();
    try (ExecutorService pool = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      try {
        List<Future<?>> background = new ArrayList<>();
        background.add(at(0, time, pool, fleet::begin));
        background.add(at(0, time, pool, () -> sampler.run(time)));
        for (Fault fault : script.faults().stream().filter(saboteur::isHere).toList()) {
          background.add(at(fault.atMs(), time, pool, () -> saboteur.inject(fault)));
        }
        Future<?> drilled = pool.submit(() -> drill(fleet, saboteur, time));
        background.add(drilled);
        List<Future<?>> load =
            setup.fleet() == null ? placeOrders(solved, time, pool) : placeResearch(time, pool);
        await(load, background, limitMs, time);
        scriptEnded.countDown();
        await(List.of(drilled), background, Long.MAX_VALUE, time);
        // The sampler finishes the second in which the last result came.
        long endMs = time.nowMs() + 1200;
        Map<Hash, Future<?>> looks = new LinkedHashMap<>();
        for (SecondLook look : secondLooks) {
          looks.put(
              look.id(), pool.submit(task(() -> look.researcher().askAgain(look.id(), time))));
        }
        await(List.copyOf(looks.values()), background, endMs + ASK_AGAIN_MS, time);
        looks.forEach((id, look) -> {
          if (!look.isDone()) {
            findings.broken(Violation.Kind.LOST, id.hex(), "no whole result at the end of the run");
          }
        });
        time.sleepUntil(endMs);
        if (rendezvous != null) {
          tell(time, "This share is done, and stays for the others, or until " + stop + " exists.");
          // Another machine may only begin its second looks at the limit.
          long leaveMs = limitMs + (layout.shares() > 1 ? ASK_AGAIN_MS : 0);
          while (time.nowMs() < leaveMs && !Files.exists(stop)) {
            Thread.sleep(POLL_MS);
          }
        }
      } finally {
        pool.shutdownNow();
      }
    }
    List<String> notes = new ArrayList<>(script.notes());
    notes.add(jobs.method());
    fleet.deaths().forEach(death -> findings.broken(Violation.Kind.PEER_BUGS, "fleet", death));
    return new ShareRecord(
        ShareRecord.VERSION,
        setup,
        layout.share(),
        layout.shares(),
        time.startMs(),
        history,
        saboteur.injected(),
        sampler.seconds(),
        sampler.resources(),
        notes,
        findings);
  }

  private boolean drill(Fleet fleet, Saboteur saboteur, Timeline time)
      throws IOException, InterruptedException, RefusedJob {
    if (drill != null) {
      Profile profile = roll.admit("drill", 0, scratch.resolve("drill"));
      Consumer<String> news = text -> tell(time, text);
      drill.play(
          new Stage(
              setup,
              script,
              fleet,
              saboteur,
              time,
              profile,
              jobs,
              history,
              findings,
              scriptEnded,
              news));
    }
    return true;
  }

  private List<Future<?>> placeOrders(
      Map<Recipe, Jobs.Solved> solved, Timeline time, ExecutorService pool) {
    List<Future<?>> placed = new ArrayList<>();
    for (int i = 0; i < script.orders().size(); i++) {
      Script.Order order = script.orders().get(i);
      Researcher researcher = researchers.get(order.researcher());
      Jobs.Solved job = solved.get(order.recipe());
      String plan = order.recipe() + " #" + i;
      if (researcher != null && job != null) {
        Future<?> before = placed.isEmpty() ? null : placed.getLast();
        Action see =
            () -> {
              if (order.atMs() == Script.Order.IN_TURN && before != null) {
                await(List.of(before), List.of(), Long.MAX_VALUE, time);
                Thread.sleep(SETTLE_MS);
              }
              Hash id = researcher.see(plan, job, time);
              // That drill goes on until the results have expired.
              if (id != null && !setup.scenario().equals(RealScenario.RETENTION.toString())) {
                secondLooks.add(new SecondLook(researcher, id));
              }
            };
        placed.add(at(Math.max(0, order.atMs()), time, pool, see));
      }
    }
    return placed;
  }

  /** Each researcher keeps one job open. Those of the small jobs are numbered after them. */
  private List<Future<?>> placeResearch(Timeline time, ExecutorService pool) {
    Research research = setup.fleetScript().research();
    List<Future<?>> placed = new ArrayList<>();
    for (int index : IntStream.range(0, research.researchers()).filter(layout::isHere).toArray()) {
      Action keepOneOpen =
          () -> {
            for (int earlier = 0; time.nowMs() < setup.durationMs(); earlier++) {
              see(
                  index,
                  "#" + index + "." + earlier,
                  research.job(index, earlier, time.nowMs()),
                  time);
            }
          };
      placed.add(at(research.firstJobAtMs(index), time, pool, keepOneOpen));
    }
    for (Research.SmallJob small : research.smallJobs()) {
      int index = research.researchers() + small.researcher();
      if (layout.isHere(index)) {
        placed.add(
            at(
                small.atMs(),
                time,
                pool,
                () -> see(index, "small #" + small.atMs(), small.job(), time)));
      }
    }
    return placed;
  }

  private void see(int index, String name, Research.Job job, Timeline time)
      throws IOException, InterruptedException {
    Researcher researcher = requireNonNull(researchers.get(index));
    Hash id = new FleetJobs(setup.collusion(), scratch).see(researcher, name, job, time);
    if (id != null) {
      secondLooks.add(new SecondLook(researcher, id));
    }
  }

  /** Waits for the tasks until the limit. A broken helper ends the run: its figures would lie. */
  private void await(List<Future<?>> tasks, List<Future<?>> helpers, long limitMs, Timeline time)
      throws IOException, InterruptedException {
    long nextNewsMs = time.nowMs() + 10_000;
    while (true) {
      long done = tasks.stream().filter(Future::isDone).count();
      for (List<Future<?>> group : List.of(tasks, helpers)) {
        for (Future<?> task : group) {
          if (task.state() == Future.State.FAILED) {
            if (task.exceptionNow() instanceof IOException e) {
              throw e;
            }
            throw new IllegalStateException(task.exceptionNow());
          }
        }
      }
      if (done == tasks.size() || time.nowMs() > limitMs) {
        return;
      }
      if (tasks.size() > 1 && time.nowMs() > nextNewsMs) {
        tell(time, done + " of " + Units.count(tasks.size(), "job") + " ended");
        nextNewsMs += Math.max(10_000, setup.durationMs() / 60);
      }
      Thread.sleep(POLL_MS);
    }
  }

  /** How long all the work would take with every core at it. */
  private long workMs(Map<Recipe, Jobs.Solved> solved) {
    long cpuMs =
        script.orders().stream()
            .map(order -> solved.get(order.recipe()))
            .mapToLong(job -> job == null ? 0 : job.cpuMs())
            .sum();
    int cores = setup.peers() * setup.slots();
    int real = setup.waiting() ? cores : Runtime.getRuntime().availableProcessors();
    return 2 * cpuMs * (setup.collusion() + 1) / Math.min(cores, real);
  }

  /** A real fleet's workers and links are up before a job comes. */
  private void warmUp(Jobs.Solved job) throws IOException {
    int here = layout.share();
    Profile profile =
        roll.admit("warm-up-" + here, setup.campusOf(here), scratch.resolve("warm-up"));
    try (GridClient client = GridClient.only(profile, layout.gatewaysOf(here, setup))) {
      if (!client.result(client.submit(job.draft(), _ -> {}), START_PATIENCE).chain().hasEnded()) {
        throw new IOException("the warm-up job did not end");
      }
    }
  }

  private void enrolAll(Research research, int steadyPeers) throws IOException {
    int count = research.researchers() + research.smallResearchers();
    for (int index : IntStream.range(0, count).filter(layout::isHere).toArray()) {
      enrol(index, layout.steadyGatewaysOf(index, steadyPeers));
    }
  }

  private void enrol(int index, List<Contact> gateways) throws IOException {
    if (!researchers.containsKey(index)) {
      String name = "researcher-" + index;
      Profile profile = roll.admit(name, setup.campusOf(index), scratch.resolve(name));
      researchers.put(index, new Researcher(profile, gateways, jobs, history));
    }
  }

  private void tell(Timeline time, String text) {
    log.accept("[" + Units.time(time.nowMs()) + "] " + text);
  }

  private static Future<?> at(long atMs, Timeline time, ExecutorService pool, Action action) {
    return pool.submit(
        task(() -> {
          time.sleepUntil(atMs);
          action.run();
        }));
  }

  private static Callable<Boolean> task(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }

  private interface Action {
    void run() throws IOException, InterruptedException;
  }
}
