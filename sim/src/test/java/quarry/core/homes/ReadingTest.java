package quarry.core.homes;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.facts.Defences;
import quarry.core.facts.FactStore;
import quarry.core.facts.Provenance;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;
import quarry.wire.Task;

class ReadingTest {
  private static final Task TOP = Script.task("top", 1);
  private static final Task CHILD = Script.task("child", 2);

  private final Script script = new Script();
  private final List<String> heard = new ArrayList<>();
  private final FactStore store =
      new FactStore(
          script.job, new Provenance(script.standing, script.peer.work().lies(), Defences.DEFAULT));
  private final LedgerLookup reading =
      new LedgerLookup(
          script.env,
          script.peer.payloads(),
          script.job,
          script.job.taskId(TOP),
          10_000,
          store,
          new LedgerLookup.Listener() {
            @Override
            public void over(Ledger last, List<PeerId> silentHolders) {
              heard.add("over");
            }

            @Override
            public void heardLate() {
              heard.add("late");
            }
          });
  private final List<PeerId> homes = start();

  @Test
  void oneHomeIsEnoughForAFactWhateverJunkLiesBesideIt() {
    Fact fact = script.fact(CHILD, Script.value("x"), 1, 2);
    Ledger junk = ledger(2, entry().setFact(script.fact(CHILD, Script.value("y"), 2)));
    answer(0, junk, ledger(1, entry().setFact(fact)), junk);
    assertThat(known().fact().fact()).isEqualTo(fact);
  }

  @Test
  void itEndsWhenAllHaveAnsweredOrAreUnreachableAndThenTakesLateNews() {
    IntStream.range(1, homes.size()).forEach(this::answer);
    assertThat(heard).isEmpty();
    reading.unreachable(homes.getFirst());
    answer(0);
    script.pass(2 * Timings.READ_MS);
    assertThat(heard).containsExactly("over", "late");
  }

  @Test
  void aLongLedgerIsReadInManyEventsAndWhollyBeforeTheEnd() {
    List<Task> tasks = IntStream.range(0, 1000).mapToObj(i -> Script.task("t" + i, 2)).toList();
    Ledger.Builder ledger = ledger(1, entry()).toBuilder();
    for (Task task : tasks) {
      ledger
          .addEntriesBuilder()
          .setTask(script.job.taskId(task).a())
          .setFact(script.fact(task, Script.value("x"), 1, 2));
    }
    answer(0, ledger.build());
    IntStream.range(1, homes.size()).forEach(this::answer);
    assertThat(tasks.stream().filter(this::isKnown)).hasSizeBetween(1, 200);
    assertThat(heard).isEmpty();

    script.pass(Timings.READ_MS);
    assertThat(tasks).allMatch(this::isKnown);
    assertThat(heard).containsExactly("over");
  }

  @Test
  void twoHomesThatAgreeLeaveATaskToItsHolder() {
    Ledger ledger = ledger(1, entry().setHolder(script.id(3).bytes()));
    answer(0, ledger);
    answer(1, ledger);
    script.pass(2 * Timings.READ_MS);
    assertThat(known().holders())
        .extracting(FactStore.Holder::title)
        .containsExactly(FactStore.Title.LENT);
  }

  @Test
  void itEndsEvenIfTheClockMovedWhileTheTasksAgeWasTaken() {
    LedgerLookup early =
        new LedgerLookup(
            script.env,
            script.peer.payloads(),
            script.job,
            script.job.taskId(TOP),
            -1,
            store,
            (_, _) -> heard.add("early"));
    early.start(script.members, List.of());
    Ledger ledger = ledger(1, entry().setHolder(script.id(3).bytes()));
    homes.forEach(
        home -> early.found(home, HomeMessage.Found.newBuilder().addLedgers(ledger).build()));
    assertThat(heard).containsExactly("early");
  }

  @Test
  void oneHomeAloneOnlyHasTheTasksHomesRead() {
    Ledger ledger = ledger(1, entry().setHolder(script.id(3).bytes()).setHint(Script.value("x")));
    answer(0, ledger, ledger);
    script.pass(2 * Timings.READ_MS);
    assertThat(known().holders())
        .singleElement()
        .matches(it -> it.title() == FactStore.Title.SPENT && it.hint() == null);
  }

  @Test
  void whoeverWasNotAskedIsNotHeard() {
    var found = HomeMessage.Found.newBuilder().setFromHolder(true);
    found.addLedgers(ledger(1, entry().setHolder(script.id(3).bytes())));
    reading.found(homes.getFirst(), found.build());
    script.pass(2 * Timings.READ_MS);
    assertThat(known()).isNull();
  }

  @Test
  void whatHasBeenReadStaysOnlyInTheStore() {
    WeakReference<Fact> fact = show(script.fact(CHILD, Script.value("x"), 1, 2));
    script.pass(2 * Timings.READ_MS);
    assertThat(store.take(script.job.taskId(CHILD)).hasOutcome()).isTrue();

    System.gc();
    assertThat(fact.refersTo(null)).isTrue();
  }

  @Test
  void aHomeShowsAnOutcomeOnceHoweverManyHoldersHaveCopiedIt() {
    Home home =
        new Home(
            script.env,
            script.peer.membership().members(),
            script.peer.work().provenance(),
            script.peer.payloads());
    Fact fact = script.fact(CHILD, Script.value("x"), 1, 2);
    Fact forgery = script.fact(CHILD, Script.value("y"), 3);
    for (int writer = 1; writer <= 3; writer++) {
      home.deposit(
          script.signer(writer).identity(),
          HomeMessage.Deposit.newBuilder()
              .setTaskId(script.job.taskId(TOP).bytes())
              .setJobId(script.job.id().bytes())
              .setChanges(ledger(writer, entry().setFact(writer == 3 ? forgery : fact)))
              .build());
    }

    home.lookup(
        script.signer(1).identity(),
        HomeMessage.Lookup.newBuilder().setTaskId(script.job.taskId(TOP).bytes()).build());

    assertThat(
            script.takeSent().getLast().message().getWork().getHome().getFound().getLedgersList())
        .flatExtracting(Ledger::getEntriesList)
        .extracting(Ledger.Entry::getFact)
        .containsExactly(fact, forgery);
  }

  private WeakReference<Fact> show(Fact fact) {
    IntStream.range(0, homes.size()).forEach(i -> answer(i, ledger(1, entry().setFact(fact))));
    return new WeakReference<>(fact);
  }

  @Test
  void aLookThatIsReplacedOrWhoseTaskHasGoneKeepsNoStoreAlive() {
    LedgerLookups lookups = new LedgerLookups(script.env, script.members);
    WeakReference<FactStore> replaced = look(lookups, TOP, true);
    WeakReference<FactStore> wanted = look(lookups, TOP, true);
    WeakReference<FactStore> unwanted = look(lookups, CHILD, false);
    script.pass(2 * Timings.LATE_NEWS_MS);

    System.gc();
    assertThat(replaced.refersTo(null)).isTrue();
    assertThat(unwanted.refersTo(null)).isTrue();
    assertThat(wanted.refersTo(null)).isFalse();
  }

  private WeakReference<FactStore> look(LedgerLookups lookups, Task task, boolean isWanted) {
    FactStore own = new FactStore(script.job, script.peer.work().provenance());
    LedgerLookup.Listener listener =
        new LedgerLookup.Listener() {
          @Override
          public void over(Ledger last, List<PeerId> silentHolders) {}

          @Override
          public boolean isWanted() {
            return isWanted;
          }
        };
    Hash id = script.job.taskId(task);
    lookups.start(
        new LedgerLookup(script.env, script.peer.payloads(), script.job, id, 0, own, listener),
        List.of());
    return new WeakReference<>(own);
  }

  private List<PeerId> start() {
    reading.start(script.members, List.of());
    return script.takeSent().stream().map(Script.Sent::to).toList();
  }

  private void answer(int home, Ledger... ledgers) {
    reading.found(
        homes.get(home), HomeMessage.Found.newBuilder().addAllLedgers(List.of(ledgers)).build());
  }

  private Ledger ledger(int writer, Ledger.Entry.Builder entry) {
    return Ledger.newBuilder()
        .setWriter(script.id(writer).bytes())
        .setAgeMs(5_000)
        .addEntries(entry)
        .build();
  }

  private Ledger.Entry.Builder entry() {
    return Ledger.Entry.newBuilder().setTask(script.job.taskId(CHILD).a());
  }

  private boolean isKnown(Task task) {
    return store.peek(script.job.taskId(task)) != null;
  }

  private FactStore.Known known() {
    return store.peek(script.job.taskId(CHILD));
  }
}
