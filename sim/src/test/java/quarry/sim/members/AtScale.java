package quarry.sim.members;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import quarry.sim.world.Machine;
import quarry.sim.world.SimNetwork;
import quarry.sim.world.World;

/** Measures membership alone on a large grid. Arguments: the number of peers, then the cases. */
final class AtScale {
  private final MemberGrid grid;
  private final World world;
  private final SplittableRandom random = new SplittableRandom(1);
  private Map<String, Long> countsBefore = Map.of();
  private long beganMs;
  private long eventsBefore;
  private long beganRealNs;

  private AtScale(int peers) {
    grid = MemberGrid.converged(World.parallel(1, peers), peers);
    world = grid.world;
  }

  public static void main(String[] args) {
    AtScale run = new AtScale(Integer.parseInt(args[0]));
    for (String name : Arrays.asList(args).subList(1, args.length)) {
      run.begin();
      switch (name) {
        case "idle" -> run.world.runFor(60_000);
        case "crash" -> run.crash();
        case "join" -> run.join();
        case "churn" -> run.churn();
        case "wake" -> run.wake();
        case "campus" -> run.campus();
        case "one-way" -> run.oneWay();
        default -> throw new IllegalArgumentException("no such case: " + name);
      }
      run.report(name);
    }
  }

  private void crash() {
    anyAwake().powerOff();
    converge();
  }

  private void join() {
    Machine joiner = addPeer();
    world.runUntil(grid.view(joiner)::settled, 120_000);
    System.out.printf(
        "  settled after %d ms and %d bytes%n",
        world.nowMs() - beganMs, world.network().traffic(joiner).bytes());
    converge();
  }

  /** For five minutes, 5% an hour lose power and as many new machines join. */
  private void churn() {
    long gapMs = 3_600_000L * 20 / grid.awake().size();
    int departures = 0;
    for (; world.nowMs() - beganMs < 300_000; departures++) {
      anyAwake().powerOff();
      addPeer();
      world.runFor(gapMs);
    }
    System.out.println("  " + departures + " left and as many joined");
    converge();
  }

  /** A third fall asleep at once, and later wake over ten minutes. */
  private void wake() {
    List<Machine> sleepers = grid.awake();
    Collections.shuffle(sleepers, random);
    sleepers = sleepers.subList(0, sleepers.size() / 3);
    sleepers.forEach(m ->
        m.pause(random.nextBoolean() ? Machine.SleepClock.LEAPS : Machine.SleepClock.STANDS_STILL));
    List<Machine> rest = grid.awake();
    converge();
    report("a third fall asleep");
    world.runFor(30_000);
    begin();
    long refutedBefore = refutations(rest);
    sleepers.forEach(machine -> world.after(random.nextLong(600_000), machine::resume));
    for (int minute = 1; minute <= 10; minute++) {
      world.runFor(60_000);
      System.out.printf(
          "  minute %d: %d refutations by those who never slept%n",
          minute, refutations(rest) - refutedBefore);
    }
    converge();
  }

  private void campus() {
    List<Machine> rest = grid.where(machine -> machine.isAwake() && machine.campus() != 5);
    SimNetwork.Undo cut = grid.split(machine -> machine.campus() == 5);
    converge(rest);
    world.runFor(Math.max(0, beganMs + 120_000 - world.nowMs()));
    report("a campus drops out");
    begin();
    cut.undo();
    converge();
    System.out.println("  refutations outside the campus: " + refutations(rest));
  }

  /** 1% hear nothing, 1% cannot be heard, and one campus loses a fifth of what it sends. */
  private void oneWay() {
    List<Machine> rest = grid.where(machine -> machine.isAwake() && machine.index() % 100 > 1);
    long before = refutations(rest);
    var cut = world.network().cut((from, to) -> to.index() % 100 == 0 || from.index() % 100 == 1);
    var loss =
        world
            .network()
            .filter((from, _, _) -> from.campus() != 3 || from.env().random().nextInt(5) > 0);
    converge(rest);
    world.runFor(Math.max(0, beganMs + 120_000 - world.nowMs()));
    System.out.println("  refutations of those not cut off: " + (refutations(rest) - before));
    cut.undo();
    loss.undo();
    converge();
  }

  private static long refutations(List<Machine> machines) {
    return machines.stream().mapToLong(m -> m.monitor().value("members_refutations")).sum();
  }

  private Machine addPeer() {
    Machine contact = anyAwake();
    Machine joiner = world.addMachine(random.nextInt(MemberGrid.CAMPUSES));
    grid.boot(joiner, true, List.of(contact.member(), anyAwake().member(), anyAwake().member()));
    return joiner;
  }

  private Machine anyAwake() {
    List<Machine> awake = grid.awake();
    return awake.get(random.nextInt(awake.size()));
  }

  private void converge() {
    converge(grid.awake());
  }

  private void converge(List<Machine> machines) {
    long fromMs = world.nowMs();
    long right = 0;
    long mostMs = -1;
    while (right < machines.size() && world.nowMs() - fromMs < 300_000) {
      world.runFor(500);
      right = machines.stream().filter(m -> grid.view(m).size() == machines.size()).count();
      mostMs = mostMs < 0 && right >= 0.99 * machines.size() ? world.nowMs() - fromMs : mostMs;
    }
    System.out.printf(
        "  99%% of lists right after %d ms; %d of %d after %d ms%n",
        mostMs, right, machines.size(), world.nowMs() - fromMs);
  }

  private void begin() {
    world.network().resetMeters();
    countsBefore = world.log().counters();
    beganMs = world.nowMs();
    eventsBefore = world.events();
    beganRealNs = System.nanoTime();
  }

  private void report(String name) {
    double seconds = (world.nowMs() - beganMs) / 1000.0;
    var traffic = grid.awake().stream().map(world.network()::traffic).toList();
    Map<String, Long> counts = new TreeMap<>(world.log().counters());
    counts.replaceAll((key, count) -> count - countsBefore.getOrDefault(key, 0L));
    counts.values().removeIf(count -> count == 0);
    System.out.printf(
        "%s: %.0f s simulated in %.0f s; %.1f events a peer-second; heap %d MB%n"
            + "  bytes/s in and out %s; dials %s; links %s; peak messages/s %s%n  %s%n",
        name,
        seconds,
        (System.nanoTime() - beganRealNs) / 1e9,
        (double) (world.events() - eventsBefore) / seconds / traffic.size(),
        usedHeapBytes() >> 20,
        spread(traffic, t -> (long) ((double) t.bytes() / seconds)),
        spread(traffic, SimNetwork.Traffic::dials),
        spread(traffic, SimNetwork.Traffic::links),
        spread(traffic, SimNetwork.Traffic::peakMessagesPerS),
        counts);
  }

  static long usedHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static <T> String spread(List<T> all, ToLongFunction<T> measure) {
    long[] sorted = all.stream().mapToLong(measure).sorted().toArray();
    return "p50 %d p99 %d max %d"
        .formatted(
            sorted[sorted.length / 2], sorted[sorted.length * 99 / 100], sorted[sorted.length - 1]);
  }
}
