package quarry.core.homes;

import static org.assertj.core.api.Assertions.assertThat;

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
