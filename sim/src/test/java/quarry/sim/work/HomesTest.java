package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;

/** What a home forgets, and what no liar can make it forget. */
class HomesTest {
  private static final int BYTES = 100_000;
  private static final long RETENTION_MS = 20 * 60_000;

  private final Grid grid = new Grid(1, Fleet.uniform(16));
  private final Host home = grid.hosts().getFirst();

  @Test
  void homesForgetAJobSoonAfterItEnds() {
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.SKEWED, 200_000, 2), 1);
    grid.world().runFor(30_000);
    long whileRunning = bytesOfAll();
    assertThat(grid.finish(600_000)).isTrue();
    grid.world().runFor(15_000);
    assertThat(bytesOfAll()).isLessThan(whileRunning / 10);
    grid.world().runFor(105_000);
    assertThat(bytesOfAll()).isLessThan(whileRunning / 50);
  }

  @Test
  void aCertificateTakesThePlaceOfOtherHoldersLedgers() {
    HomeMessage.Ending ending = anEnding();
    send(1, ledgerFor(ending));
    assertThat(bytesOf(home)).isGreaterThan(BYTES);

    send(2, HomeMessage.newBuilder().setEnding(ending));
    long outcomeBytes = bytesOf(home);
    assertThat(outcomeBytes).isBetween(1L, BYTES / 10L);

    send(
        2,
        ledgerFor(ending).clearChanges().addDropped(Hash.from(ending.getFact().getTaskId()).a()));
    assertThat(lookUp(ending))
        .as("its sender cannot take it back")
        .anyMatch(entry -> entry.getFact().equals(ending.getFact()));
  }

  @Test
  void anEndingWithNoVotesOrFromAnotherJobErasesNothing() {
    HomeMessage.Ending ending = anEnding();
    send(1, ledgerFor(ending));
    HomeMessage.Ending.Builder unsigned = ending.toBuilder();
    unsigned.getFactBuilder().clearVotes();
    send(2, HomeMessage.newBuilder().setEnding(unsigned));
    assertThat(bytesOf(home)).isGreaterThan(BYTES);

    send(1, ledgerFor(ending).setJobId(ending.getFact().getTaskId()));
    send(3, HomeMessage.newBuilder().setEnding(ending));
    assertThat(bytesOf(home)).isGreaterThan(BYTES);
  }

  @Test
  void noNumberOfOtherWritersChangesALedger() {
    HomeMessage.Ending ending = anEnding();
    HomeMessage.Deposit.Builder honest = ledgerFor(ending);
    send(1, honest);
    assertThat(lookUp(ending)).containsExactly(honest.getChanges().getEntries(0));

    HomeMessage.Deposit.Builder junk = ledgerFor(ending).addDropped(1);
    junk.getChangesBuilder()
        .setWriter(grid.hosts().get(1).machine().id().bytes())
        .getEntriesBuilder(0)
        .setTrouble("junk");
    IntStream.range(2, 16).forEach(liar -> send(liar, junk));
    assertThat(lookUp(ending)).contains(honest.getChanges().getEntries(0));
  }

  @Test
  void aLedgerOutlivesAPowerCut() {
    HomeMessage.Ending ending = anEnding();
    HomeMessage.Deposit.Builder ledger = ledgerFor(ending);
    send(1, ledger);
    grid.world().runFor(Timings.FLUSH_MS);
    home.machine().powerOff();
    home.start();
    grid.world().runFor(10_000);
    assertThat(lookUp(ending)).containsExactly(ledger.getChanges().getEntries(0));
  }

  /** The outcome is only in memory, and the lender's homes may not have written it yet. */
  @Test
  void aLedgerThatAnOutcomeHasJustClearedOutlivesAPowerCut() {
    HomeMessage.Ending ending = anEnding();
    HomeMessage.Deposit.Builder ledger = ledgerFor(ending);
    send(1, ledger);
    grid.world().runFor(Timings.FLUSH_MS);
    send(2, HomeMessage.newBuilder().setEnding(ending));
    grid.world().runFor(Timings.FLUSH_MS);
    home.machine().powerOff();
    home.start();
    grid.world().runFor(10_000);
    assertThat(lookUp(ending)).containsExactly(ledger.getChanges().getEntries(0));
  }

  @Test
  void theSevenHomesDoNotEachRepeatWhatARootsHolderHandsOver() {
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 500), 1);
    grid.world().runFor(20_000);
    long[] bytes = new long[2];
    watch(message -> {
      if (message
          .getFound()
          .getTaskId()
          .equals(grid.orders().getFirst().chain().job().rootId().bytes())) {
        bytes[message.getFound().getFromHolder() ? 0 : 1] += message.getSerializedSize();
      }
    });
    assertThat(grid.finish(600_000)).isTrue();
    assertThat(bytes[1]).isBetween(1L, 3 * bytes[0]);
  }

  @Test
  void aLongJobsHoldersDepositOnlyEveryFewSeconds() {
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 65_536, 500), 1);
    grid.world().runFor(200_000);
    List<HomeMessage> messages = new ArrayList<>();
    watch(messages::add);
    grid.world().runFor(30_000);
    int eachSecond = 30 * 3 * grid.hosts().size();
    assertThat(messages)
        .filteredOn(HomeMessage::hasDeposit)
        .hasSizeBetween(eachSecond / 10, eachSecond / 3);
  }

  @Test
  void anOldJobsSmallOutcomesGoToEveryHomeAndItsLoansAreRenewedSeldom() {
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 16_384, 1000), 1);
    grid.world().runFor(300_000);
    Map<List<Object>, Integer> copies = new HashMap<>();
    ByteString root = grid.orders().getFirst().chain().job().rootId().bytes();
    int[] renewals = new int[1];
    grid.world()
        .network()
        .filter((from, _, message) -> {
          HomeMessage.Deposit deposit = message.getWork().getHome().getDeposit();
          for (Ledger.Entry entry : deposit.getChanges().getEntriesList()) {
            if (entry.getFact().hasOutcome() && entry.getCost().getCpuMicros() < 10_000_000) {
              copies.merge(List.of(from, deposit.getTaskId(), entry.getTask()), 1, Integer::sum);
            }
          }
          renewals[0] +=
              (int)
                  message.getWork().getLoan().getRenew().getEntriesList().stream()
                      .map(it -> it.getTerms().getLenderTaskId())
                      .filter(it -> !it.isEmpty() && !it.equals(root))
                      .count();
          return true;
        });
    grid.world().runFor(120_000);
    // The holder may be one of the three itself.
    assertThat(copies.values()).hasSizeGreaterThan(50).allMatch(homes -> homes >= 2);
    assertThat(renewals[0]).isBetween(1, 120 * grid.hosts().size() / 4);
  }

  /** Runs a job that is long enough for deposits, and then lets the homes empty. */
  private HomeMessage.Ending anEnding() {
    List<HomeMessage.Ending> endings = new ArrayList<>();
    grid.world().cooperative().amend(charter -> charter.setRetentionMs(RETENTION_MS));
    watch(message ->
        Optional.of(message)
            .filter(HomeMessage::hasEnding)
            .ifPresent(it -> endings.add(it.getEnding())));
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 512, 400), 1);
    assertThat(grid.finish(600_000)).isTrue();
    grid.world().runFor(21 * 60_000);
    assertThat(bytesOfAll()).isZero();
    return endings.getFirst();
  }

  private HomeMessage.Deposit.Builder ledgerFor(HomeMessage.Ending ending) {
    HomeMessage.Deposit.Builder deposit =
        HomeMessage.Deposit.newBuilder()
            .setTaskId(ending.getFact().getTaskId())
            .setJobId(grid.orders().getFirst().chain().job().id().bytes());
    deposit
        .getChangesBuilder()
        .setAgeMs(1)
        .addEntriesBuilder()
        .setTask(1)
        .setCut(ByteString.copyFrom(new byte[BYTES]));
    return deposit;
  }

  private List<Ledger.Entry> lookUp(HomeMessage.Ending ending) {
    List<Ledger.Entry> entries = new ArrayList<>();
    watch(message ->
        message.getFound().getLedgersList().forEach(it -> entries.addAll(it.getEntriesList())));
    send(
        2,
        HomeMessage.newBuilder()
            .setLookup(HomeMessage.Lookup.newBuilder().setTaskId(ending.getFact().getTaskId())));
    return List.copyOf(entries);
  }

  private void watch(Consumer<HomeMessage> watcher) {
    grid.world()
        .network()
        .filter((_, _, message) -> {
          watcher.accept(message.getWork().getHome());
          return true;
        });
  }

  private void send(int from, HomeMessage.Deposit.Builder deposit) {
    send(from, HomeMessage.newBuilder().setDeposit(deposit));
  }

  private void send(int from, HomeMessage.Builder content) {
    WorkMessages.send(grid.hosts().get(from).machine().env(), home.machine().id(), content);
    grid.world().runFor(1000);
  }

  private long bytesOfAll() {
    return grid.hosts().stream().mapToLong(HomesTest::bytesOf).sum();
  }

  private static long bytesOf(Host host) {
    return host.machine().monitor().value("homes_bytes");
  }
}
