package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.model.PayloadHash.CHUNK_BYTES;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.core.identity.PeerId;
import quarry.core.keepers.depots.Depots;
import quarry.core.kernel.Env;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.grid.Order;
import quarry.sim.jobs.JobFiles;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Engine;
import quarry.sim.world.Machine;
import quarry.wire.DepotMessage;
import quarry.wire.Message;

/** One committee of always-on machines, in about the smallest grid that has depots. */
class DepotsTest {
  private static final int KEEPERS = 8;
  private static final int PEERS = 140;
  private static final int CHUNKS = 20;
  private static final JobFiles FILES = new JobFiles(50_000, CHUNKS * CHUNK_BYTES);

  /** Each leaf reads 7 KB. */
  private static final JobSpec READER = JobSpec.of(Shape.BINARY, 800, 2000);

  enum Lie {
    SILENT,
    LACKS,
    PROMISES,
    /** It promises, and delivers just before the reader gives it up. */
    SLOW,
    FALSIFIES,
    /** It says that it has the chunk, and does not serve it. */
    BOASTS
  }

  private Grid grid = gridOf(Fleet.uniform(PEERS));

  // Who has asked a keeper, since the job was saved.
  private final Set<Machine> rangeAskers = new HashSet<>();
  private final Set<Machine> inquirers = new HashSet<>();

  // Who has been asked as a depot.
  private final Set<Machine> depots = new HashSet<>();
  private final Set<Machine> laterRows = new HashSet<>();

  /** The requests for inputs that were sent to keepers. */
  private int reads;

  /** Only a host is told the root. */
  private int rangesOfHosts;

  private int chunksToDepots;
  private List<PeerId> seated = List.of();
  private boolean keepersServe = true;

  @Test
  void onlyDepotsAskTheKeepersAndForEachChunkOnlyAFewTimes() {
    submit(READER);
    finish();

    assertThat(depots).hasSizeBetween(4, 8).containsAll(rangeAskers);
    assertThat(reads).isBetween(CHUNKS, 12 * CHUNKS);
    assertThat(rangesOfHosts).isZero();
    assertThat(count(Depots.PASSED_BY) + count(Depots.REFUSED)).isZero();
  }

  @Test
  void longReadsTakeEachChunkFromAKeeperAboutOnce() {
    // Each leaf reads 3 MB, and so whole chunks.
    submit(JobSpec.of(Shape.WIDE, 60, 900_000));
    grid.world().runFor(20_000);

    assertThat(count(Engine.INPUT_BYTES_FETCHED)).isGreaterThan(20 * FILES.inputBytes());
    assertThat(chunksToDepots).isBetween(1, 2 * CHUNKS);
  }

  @Test
  void aWideJobHasMoreRowsOfWhichOnlyTheFirstAsksTheKeepers() {
    grid = gridOf(new Fleet(170, 12, 8, 8, 1));
    submit(JobSpec.of(Shape.BINARY, 4000, 6000));
    grid.world().runFor(12_000);

    assertThat(laterRows).hasSizeGreaterThan(4);
    assertThat(depots).hasSizeBetween(4, 8).containsAll(rangeAskers);
  }

  /** A depot is also a host, and may stand in several rows. So it may ask itself. */
  @Test
  void aDepotDoesNotWaitForItsOwnRead() {
    record Asked(Machine host, Machine depot, Message message) {}
    List<Asked> withheld = new ArrayList<>();
    List<DepotMessage> answers = new ArrayList<>();
    submit(READER);
    grid.world()
        .network()
        .filter((from, to, message) -> {
          DepotMessage word = message.getKeepers().getDepot();
          boolean asksForRange = word.getAsk().hasRange() && !from.equals(to);
          if (asksForRange) {
            withheld.add(new Asked(from, to, message));
          } else if (word.getCall() == Long.MAX_VALUE) {
            answers.add(word);
          }
          return !asksForRange;
        });
    assertThat(grid.world().runUntil(() -> !withheld.isEmpty(), 60_000)).isTrue();

    // The first row's depot for this chunk is asked as one of the second row.
    Asked first = withheld.getFirst();
    Message.Builder ask = first.message.toBuilder();
    ask.getKeepersBuilder().getDepotBuilder().setCall(Long.MAX_VALUE).getAskBuilder().setRow(1);
    grid.hostOf(first.depot).peer().receive(first.host.identity(), ask.build());
    grid.world().runFor(2_000);
    assertThat(answers).anyMatch(DepotMessage::hasRange);
  }

  /** With honest depots it takes about 35 s. */
  @ParameterizedTest
  @EnumSource
  void aThirdOfTheGridLyingAsDepotsCostsLittleTime(Lie lie) {
    lieAs(lie, index -> index % 3 == 0);
    Order order = submit(READER);
    finish();

    assertThat(depots).anyMatch(it -> it.index() % 3 == 0);
    assertThat(order.tookMs()).isLessThan(75_000);
    assertThat(count(Depots.PASSED_BY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"SILENT", "LACKS", "PROMISES", "FALSIFIES"})
  void theJobEndsThoughEveryDepotLies(Lie lie) {
    lieAs(lie, _ -> true);
    Order order = submit(JobSpec.of(Shape.BINARY, 100, 1000));
    finish();

    assertThat(count(Depots.PASSED_BY)).isPositive();
    assertThat(order.tookMs()).isLessThan(300_000);
  }

  @Test
  void anOrphanLearnsOfTheEndFromADepot() {
    Order order = submit(JobSpec.of(Shape.WIDE, 40, 1_000_000), new JobFiles(50_000, 0));
    List<Machine> orphans = makeOrphans();
    grid.world().runFor(25_000);
    assertThat(orphans).hasSizeGreaterThan(20).allMatch(it -> it.runningSteps() > 0);
    // A few look the keepers up for another reason.
    assertThat(inquirers).hasSizeBetween(1, orphans.size() / 3);

    order.cancel();
    assertThat(grid.world().runUntil(() -> haveStopped(orphans), 16_000)).isTrue();
  }

  @Test
  void andFromAKeeperIfEveryDepotHidesIt() {
    lieAs(Lie.SILENT, _ -> true);
    Order order = submit(JobSpec.of(Shape.WIDE, 40, 1_000_000), new JobFiles(50_000, 0));
    List<Machine> orphans = makeOrphans();
    order.cancel();
    assertThat(grid.world().runUntil(() -> haveStopped(orphans), 180_000)).isTrue();
  }

  @Test
  void keepersThatFallSilentAreAskedByFewAndTheJobGoesOnOnceTheyAnswer() {
    submit(READER);
    grid.world().runUntil(() -> reads > 10, 60_000);
    keepersServe = false;
    grid.world().runFor(25_000);
    assertThat(depots).containsAll(rangeAskers);
    assertThat(reads).isLessThan(1500);

    keepersServe = true;
    finish();
  }

  private static boolean haveStopped(List<Machine> orphans) {
    return orphans.stream().allMatch(it -> it.runningSteps() == 0);
  }

  private static Grid gridOf(Fleet fleet) {
    return Grid.fast(1, fleet, index -> index < KEEPERS);
  }

  private boolean isKeeper(Machine machine) {
    return seated.contains(machine.id());
  }

  private Order submit(JobSpec spec) {
    return submit(spec, FILES);
  }

  private Order submit(JobSpec spec, JobFiles files) {
    Order order =
        grid.start()
            .newResearcher(0)
            .through(grid.hosts().subList(0, KEEPERS))
            .shipping(files)
            .submit(spec, 1);
    grid.world().runUntil(order::isSaved, 60_000);
    seated = order.chain().committee().peers();
    grid.world().network().filter(this::watch);
    return order;
  }

  private boolean watch(Machine from, Machine to, Message message) {
    var range = message.getKeepers().getRange();
    boolean wantsRange = range.hasWanted();
    rangesOfHosts += wantsRange && !range.getWanted().getBlockRoot().isEmpty() ? 1 : 0;
    boolean wantsChunk = message.getPayloads().getWant().getPart().getSize() == CHUNK_BYTES;
    var ask = message.getKeepers().getDepot().getAsk();
    if (!ask.getJobId().isEmpty()) {
      (ask.getRow() == 0 ? depots : laterRows).add(to);
    }
    if (isKeeper(from) && depots.contains(to)) {
      chunksToDepots += message.getPayloads().getAnswer().getData().size() == CHUNK_BYTES ? 1 : 0;
    }
    if (!isKeeper(to) || isKeeper(from)) {
      return true;
    } else if (wantsRange) {
      rangeAskers.add(from);
    } else if (message.getKeepers().hasAsk()) {
      inquirers.add(from);
    }
    reads += wantsRange || wantsChunk ? 1 : 0;
    return keepersServe || !(wantsRange || wantsChunk);
  }

  private List<Machine> makeOrphans() {
    grid.world().runFor(5_000);
    List<Machine> orphans =
        grid.hosts().stream()
            .map(Host::machine)
            .filter(it -> it.runningSteps() > 0 && !isKeeper(it))
            .toList();
    grid.world().network().filter((_, to, message) -> !(orphans.contains(to) && message.hasWork()));
    return orphans;
  }

  private void finish() {
    assertThat(grid.finish(3_600_000)).isTrue();
    assertThat(grid.report("depots").violations()).isEmpty();
    assertThat(grid.hosts()).allMatch(host -> host.peer().work().lies().convictions().isEmpty());
  }

  private long count(String counter) {
    return grid.world().log().count(counter);
  }

  private void lieAs(Lie lie, Predicate<Integer> who) {
    grid.hosts().stream()
        .map(Host::machine)
        .filter(it -> it.index() >= KEEPERS && who.test(it.index()))
        .forEach(it -> it.wrap(env -> env.withNetwork((to, truth) -> send(lie, env, to, truth))));
  }

  private static void send(Lie lie, Env env, PeerId to, Message truth) {
    if (!truth.getKeepers().hasDepot() || truth.getKeepers().getDepot().hasAsk()) {
      int size = truth.getPayloads().getAnswer().getPart().getSize();
      if (lie != Lie.BOASTS || size == 0 || size == FILES.codeBytes()) {
        env.network().send(to, truth);
      }
      return;
    }
    Message.Builder told = truth.toBuilder();
    DepotMessage.Builder answer = told.getKeepersBuilder().getDepotBuilder();
    switch (lie) {
      case SILENT -> {
        return;
      }
      case LACKS -> answer.setWord(DepotMessage.Word.LACKING);
      case PROMISES -> answer.setWord(DepotMessage.Word.COMING);
      case BOASTS -> answer.setWord(DepotMessage.Word.HERE);
      case SLOW -> {
        answer.setWord(DepotMessage.Word.COMING);
        env.clock().after(9_000, () -> env.network().send(to, truth));
      }
      case FALSIFIES -> {
        if (answer.hasRange()) {
          answer.getRangeBuilder().setData(turned(answer.getRange().getData()));
        } else if (answer.hasSmallChunk()) {
          answer.setSmallChunk(turned(answer.getSmallChunk()));
        }
      }
    }
    env.network().send(to, told.build());
  }

  private static ByteString turned(ByteString data) {
    return data.substring(1).concat(data.substring(0, 1));
  }
}
