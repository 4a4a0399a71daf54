package quarry.sim.stealing;

import static java.util.Comparator.reverseOrder;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.core.blobs.Chunks;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.history.Waits;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.liars.Cast;
import quarry.sim.liars.Lie;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;
import quarry.wire.Submission;

/** A full grid of whole peers, with many researchers. */
class FewFetchesTest {
  private static final int PEERS = 96;
  private static final int RESEARCHERS = 16;
  private static final long FILL_MS = 20_000;

  private static final JobFiles SMALL_CODE = new JobFiles(4096, 0);
  private static final JobFiles LARGE_CODE = new JobFiles(2_000_000, 0);

  private record Load(Host host, Hash job) {}

  private Grid grid = new Grid(1, Fleet.uniform(PEERS));
  private final Set<Load> loads = new HashSet<>();
  private final Set<Load> loadsToHost = new HashSet<>();
  private final List<Order> large = new ArrayList<>();

  private void fill() {
    fill(_ -> SMALL_CODE);
  }

  private void fill(IntFunction<JobFiles> files) {
    grid.forEveryHost(this::watchLoads);
    grid.start();
    for (int i = 0; i < RESEARCHERS; i++) {
      JobSpec spec = JobSpec.of(Shape.BINARY, 100_000, 1_000).withSalt(i);
      large.add(grid.newResearcher(0).shipping(files.apply(i)).submit(spec, 1));
    }
    grid.world().runFor(FILL_MS);
  }

  @Test
  void aNewJobGetsItsShareFromFewPeers() {
    fill();
    Order order = submit(JobSpec.of(Shape.BINARY, 120, 1_000));
    long atItsShareMs = 2 * 120 * 1_000 * (RESEARCHERS + 1) / PEERS;

    assertThat(grid.world().runUntil(order::isClosed, 2 * atItsShareMs)).isTrue();
    assertThat(loads).filteredOn(it -> it.job().equals(order.id())).hasSizeLessThan(PEERS / 3);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "false, 3", "true, 1", "true, 2", "true, 3"})
  void peersWhoseJobsEndFindOthersWithinTwoSeconds(boolean muchCode, int seed) {
    grid = new Grid(seed, Fleet.uniform(PEERS));
    fill(i -> muchCode && i == 0 ? LARGE_CODE : SMALL_CODE);
    Waits waits = grid.measureWaits();
    large.stream().skip(1).forEach(Order::cancel);
    grid.world().runFor(12_500);
    LongSummaryStatistics atWork = new LongSummaryStatistics();
    for (int ms = 0; ms < 5_000; ms += 100) {
      grid.world().runFor(100);
      atWork.accept(grid.hosts().stream().filter(it -> it.machine().runningSteps() > 0).count());
    }

    assertThat(waits.spread(grid.world().nowUs()).max()).isBetween(0.001, 2.0);
    assertThat(atWork.getAverage()).isGreaterThanOrEqualTo(PEERS * 9 / 10 + 1);
  }

  /** One grid has only a handful of such loads. Over half would go there for the shares alone. */
  @Test
  void idlePeersGoToTheJobsWithLittleCode() {
    List<Boolean> areSmall =
        IntStream.rangeClosed(1, 4).boxed().flatMap(this::loadsOnceJobsEnd).toList();

    assertThat(areSmall).filteredOn(it -> it).hasSizeGreaterThan(areSmall.size() * 3 / 4);
  }

  /** Says of each whether it is of a job with little code. */
  private Stream<Boolean> loadsOnceJobsEnd(int seed) {
    grid = new Grid(seed, Fleet.uniform(PEERS));
    loads.clear();
    loadsToHost.clear();
    large.clear();
    fill(_ -> LARGE_CODE);
    List<Order> later =
        IntStream.range(0, 4)
            .mapToObj(i -> submit(JobSpec.of(Shape.BINARY, 100_000, 1_000).withSalt(-1 - i)))
            .toList();
    grid.world().runFor(FILL_MS / 2);
    Set<Load> before = Set.copyOf(loads);
    large.subList(0, RESEARCHERS / 2).forEach(Order::cancel);
    grid.world().runFor(3_000);
    List<Load> fetched = loadsToHost.stream().filter(it -> !before.contains(it)).toList();
    List<Hash> small = later.stream().map(Order::id).toList();
    return fetched.stream().map(it -> small.contains(it.job()));
  }

  /** Strangers fetch by chance, so one grid's count differs from the next's by about three. */
  @Test
  void aStarvedJobWithMuchCodeIsFetchedByFewStrangers() {
    LongSummaryStatistics fetchers = new LongSummaryStatistics();
    for (int seed = 1; seed <= 4; seed++) {
      grid = new Grid(seed, Fleet.uniform(PEERS));
      loads.clear();
      Order order = runWithMuchCode(4);
      assertThat(order.isClosed()).isTrue();
      fetchers.accept(loads.stream().filter(it -> it.job().equals(order.id())).count());
    }
    assertThat(fetchers.getAverage()).isLessThan(PEERS / 5 - 1);
    assertThat(fetchers.getMax()).isLessThan(PEERS / 4);
  }

  @Test
  @ExpectedToFail(
      value = "so few hosts give it a third to a half of its share",
      withExceptions = AssertionError.class)
  void andGetsMostOfItsShare() {
    assertThat(runWithMuchCode(1.5).isClosed()).isTrue();
  }

  /** For at most so many times as long as the job takes at its share. */
  private Order runWithMuchCode(double times) {
    fill();
    Order order =
        grid.newResearcher(0)
            .shipping(new JobFiles(20_000_000, 0))
            .submit(JobSpec.of(Shape.WIDE, 150, 1_000), 1);
    long atItsShareMs = 2 * 150 * 1_000 * (RESEARCHERS + 1) / PEERS;
    assertThat(grid.world().runUntil(order::isSaved, 120_000)).isTrue();
    grid.world().runUntil(order::isClosed, (long) (times * (double) atItsShareMs));
    return order;
  }

  @Test
  void aNarrowJobWithMuchCodeIsFetchedByFewHoweverLargeItsShare() {
    grid.forEveryHost(this::watchLoads);
    grid.start();
    submit(JobSpec.of(Shape.WIDE_ROUNDS, 1200, 5_000).withDepth(20));
    grid.world().runFor(8_000);
    JobSpec narrow = JobSpec.of(Shape.WIDE_ROUNDS, 40, 1_000).withDepth(20);
    Order order = grid.newResearcher(0).shipping(LARGE_CODE).submit(narrow, 1);

    assertThat(grid.world().runUntil(order::isClosed, 60_000)).isTrue();
    assertThat(loads).filteredOn(it -> it.job().equals(order.id())).hasSizeLessThan(PEERS / 3);
  }

  @Test
  void aMemberWhoFloodsChecksHasEachOutsiderFetchOneJob() {
    fill(_ -> LARGE_CODE);
    Env liar = grid.hosts().getLast().machine().env();
    Set<List<Object>> fetches = new HashSet<>();
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (to.id().equals(liar.self().peer()) && message.getPayloads().hasWant()) {
            fetches.add(List.of(from, message.getPayloads().getWant().getTopic()));
          }
          return true;
        });
    for (Order order : large) {
      Job job = order.chain().job();
      for (Host host : grid.hosts()) {
        WorkMessages.send(liar, host.machine().id(), checkOfWhole(liar, job));
      }
    }
    grid.world().runFor(3_000);

    assertThat(fetches.size()).isBetween(PEERS / 2, 2 * PEERS);
  }

  @Test
  void anOutsiderStopsFetchingWhenItsCheckIsWithdrawn() {
    fill(i -> i == 0 ? new JobFiles(20_000_000, 0) : SMALL_CODE);
    assertThat(grid.world().runUntil(large.getFirst()::isSaved, 120_000)).isTrue();
    Job job = large.getFirst().chain().job();
    Host outsider =
        grid.hosts().stream()
            .filter(it -> it.peer().payloads().missingBytes(Chunks.payloads(job.blobs())) > 19e6)
            .findFirst()
            .orElseThrow();
    LongSupplier missingBytes =
        () -> outsider.peer().payloads().missingBytes(Chunks.payloads(job.blobs()));
    Env host =
        grid.hosts().stream()
            .filter(it -> it.peer().payloads().missingBytes(Chunks.payloads(job.blobs())) == 0)
            .findFirst()
            .orElseThrow()
            .machine()
            .env();
    CheckMessage.Builder check = checkOfWhole(host, job);

    WorkMessages.send(host, outsider.machine().id(), check);
    assertThat(grid.world().runUntil(() -> missingBytes.getAsLong() < 18e6, 10_000)).isTrue();
    WorkMessages.send(host, outsider.machine().id(), check.setWithdraw(true));
    grid.world().runFor(15_000);

    assertThat(missingBytes.getAsLong()).isGreaterThan(5_000_000);
  }

  @Test
  void anOldJobsShortChecksTakeNoBids() {
    List<CheckMessage> sent = new ArrayList<>();
    grid.world()
        .network()
        .filter((_, _, message) ->
            !message.getWork().hasCheck() || sent.add(message.getWork().getCheck()));
    grid.start();
    for (int i = 0; i < 6; i++) {
      submit(JobSpec.of(Shape.WIDE_ROUNDS, 10_000, 500).withDepth(100).withSalt(i));
    }
    grid.world().runFor(FILL_MS);
    sent.clear();
    grid.world().runFor(10_000);

    long requests = sent.stream().filter(CheckMessage::hasRequest).count();
    assertThat(requests).isGreaterThan(100);
    assertThat(sent.stream().filter(CheckMessage::hasAsk).count()).isLessThan(requests / 10);
  }

  private static CheckMessage.Builder checkOfWhole(Env liar, Job job) {
    CheckItem item =
        CheckItem.newBuilder()
            .setTask(job.body().getRoot())
            .addSteps(CheckItem.Step.newBuilder().setTask(job.rootId().a()))
            .setFuel(Long.MAX_VALUE - 1)
            .setDatedMs(liar.clock().wallMs())
            .build();
    Hash mask = job.id();
    var claim = new Facts.Claim(job.rootId(), Facts.hash(Facts.basis(job, item)), mask);
    CheckMessage.Builder check = CheckMessage.newBuilder().setInquiry(job.id().a());
    check
        .getRequestBuilder()
        .setSubmission(job.submission())
        .addEntriesBuilder()
        .setItem(item)
        .setMask(mask.bytes())
        .setVote(Facts.sign(List.of(claim), liar.signer()).getFirst());
    return check;
  }

  @Test
  void checkersComeFromTheHostsAndPanelsFromTheWholeGrid() {
    grid.hosts()
        .subList(PEERS - 3, PEERS)
        .forEach(host -> Cast.alone(host, Lie.ALWAYS_WRONG, Grid.SETTLE_MS + FILL_MS + 5_000));
    Set<List<Object>> given = new HashSet<>();
    List<Boolean> checkers = new ArrayList<>();
    List<Boolean> panellists = new ArrayList<>();
    Map<Submission, Map<Object, Integer>> requestsByJob = new HashMap<>();
    grid.world()
        .network()
        .filter((_, to, message) -> {
          if (message.getWork().getLoan().hasLend()) {
            given.add(List.of(to, message.getWork().getLoan().getLend().getSubmission()));
          } else if (message.getWork().getCheck().hasRequest()) {
            CheckMessage.Request request = message.getWork().getCheck().getRequest();
            (request.getDispute() ? panellists : checkers)
                .add(!given.add(List.of(to, request.getSubmission())));
            if (!request.getDispute() && grid.world().nowMs() > Grid.SETTLE_MS + FILL_MS / 2) {
              requestsByJob
                  .computeIfAbsent(request.getSubmission(), _ -> new HashMap<>())
                  .merge(to, 1, Integer::sum);
            }
          }
          return true;
        });
    fill();
    checkers.clear();
    grid.world().runFor(4_000);

    assertThat(checkers).filteredOn(hasTheJob -> !hasTheJob).hasSizeLessThan(checkers.size() / 20);
    grid.world().runFor(8_000);
    assertThat(panellists)
        .filteredOn(hasTheJob -> hasTheJob)
        .hasSizeLessThan(panellists.size() / 2);
    assertThat(beyondTheMostAsked(requestsByJob, PEERS / 4))
        .as("a job's checkers are a quarter of the grid")
        .isLessThan(beyondTheMostAsked(requestsByJob, 0) / 20);
  }

  /** The requests that are left without those to so many peers of each job. */
  private static int beyondTheMostAsked(Map<Submission, Map<Object, Integer>> byJob, int peers) {
    return byJob.values().stream()
        .flatMap(it -> it.values().stream().sorted(reverseOrder()).skip(peers))
        .reduce(0, Integer::sum);
  }

  private Order submit(JobSpec spec) {
    return grid.newResearcher(0).submit(spec, 1);
  }

  private void watchLoads(Host host) {
    host.machine()
        .wrap(env ->
            env.withWorkers(
                new ForwardingWorkers(env.workers()) {
                  @Override
                  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
                    Load load = new Load(host, job.id());
                    if (loads.add(load) && !order.hasMaxFuel()) {
                      loadsToHost.add(load);
                    }
                    return env.workers().run(job, order, done);
                  }
                }));
  }
}
