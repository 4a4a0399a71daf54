package quarry.sim.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.WorkMessages;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.jobs.JobSpec;
import quarry.sim.jobs.Shape;
import quarry.sim.world.Machine;
import quarry.wire.Fact;
import quarry.wire.HomeMessage;
import quarry.wire.Ledger;

/** A holder that has taken a task over only names to its homes the facts that they should have. */
class NamedFactsTest {
  private record Sent(Machine from, Machine to, HomeMessage message) {
    HomeMessage.Deposit deposit() {
      return message.getDeposit();
    }

    List<Ledger.Entry> entries() {
      return deposit().getChanges().getEntriesList();
    }

    List<Long> named() {
      return entries().stream().filter(Ledger.Entry::hasFactName).map(it -> it.getTask()).toList();
    }
  }

  private final Grid grid = new Grid(1, Fleet.uniform(16));
  private final List<Sent> sent = new ArrayList<>();

  @Test
  void theHomeCopiesThemSoThatTheEarlierHoldersCannotTakeThemBack() {
    Sent naming = firstNaming();
    assertThat(sent).noneMatch(it -> it.message().hasLacking());

    for (Machine earlier : earlierWriters(naming)) {
      var drop = naming.deposit().toBuilder().clearChanges().addAllDropped(naming.named());
      send(earlier, naming.to(), HomeMessage.newBuilder().setDeposit(drop));
    }
    assertThat(storedFacts(naming).keySet()).containsAll(naming.named());
  }

  @Test
  void aHomeThatHasOnlyForgeriesAsksForThem() {
    Sent naming = firstNaming();
    Map<Long, Fact> facts = storedFacts(naming);
    var forged = naming.deposit().toBuilder().clearChanges();
    for (long task : naming.named()) {
      Fact unsigned =
          facts.getOrDefault(task, Fact.getDefaultInstance()).toBuilder().clearVotes().build();
      forged.getChangesBuilder().addEntriesBuilder().setTask(task).setFact(unsigned);
    }
    Set<Machine> writers = earlierWriters(naming);
    writers.add(naming.from());
    writers.forEach(it -> send(it, naming.to(), HomeMessage.newBuilder().setDeposit(forged)));

    send(naming.from(), naming.to(), naming.message().toBuilder());
    assertThat(sent).anyMatch(it -> it.message().hasLacking());
    Map<Long, Fact> again = storedFacts(naming);
    assertThat(naming.named()).allMatch(task -> facts.get(task).equals(again.get(task)));
  }

  @Test
  void aHomeThatKeepsAskingGetsEachOnce() {
    Sent naming = firstNaming();
    var lacking =
        HomeMessage.Lacking.newBuilder()
            .setTaskId(naming.deposit().getTaskId())
            .setJobId(naming.deposit().getJobId())
            .addAllTasks(naming.named())
            .addAllTasks(naming.named());
    sent.clear();
    for (int i = 0; i < 3; i++) {
      send(naming.to(), naming.from(), HomeMessage.newBuilder().setLacking(lacking));
    }
    assertThat(
            sent.stream()
                .filter(it -> it.to().equals(naming.to()) && it.from().equals(naming.from()))
                .flatMap(it -> it.entries().stream())
                .map(Ledger.Entry::getTask))
        .containsExactlyInAnyOrderElementsOf(naming.named());
  }

  /** Runs a job until a deposit with several names has arrived. */
  private Sent firstNaming() {
    grid.world()
        .network()
        .filter((from, to, message) -> {
          if (message.getWork().hasHome()) {
            sent.add(new Sent(from, to, message.getWork().getHome()));
          }
          return true;
        });
    grid.start().newResearcher(0).submit(JobSpec.of(Shape.BINARY, 4096, 500), 1);
    while (sent.stream().noneMatch(it -> it.named().size() > 2)) {
      assertThat(grid.orders().getFirst().isClosed()).isFalse();
      grid.world().runFor(50);
    }
    grid.world().runFor(100);
    return sent.stream().filter(it -> it.named().size() > 2).findFirst().orElseThrow();
  }

  private Set<Machine> earlierWriters(Sent naming) {
    Set<Machine> writers = new LinkedHashSet<>();
    sent.stream()
        .filter(it -> it.deposit().getTaskId().equals(naming.deposit().getTaskId()))
        .forEach(it -> writers.add(it.from()));
    writers.remove(naming.from());
    return writers;
  }

  /** The signed ones that the deposit's home has of its task. */
  private Map<Long, Fact> storedFacts(Sent naming) {
    ByteString taskId = naming.deposit().getTaskId();
    int before = sent.size();
    var lookup = HomeMessage.Lookup.newBuilder().setTaskId(taskId).setForClient(true);
    send(naming.from(), naming.to(), HomeMessage.newBuilder().setLookup(lookup));
    Map<Long, Fact> facts = new HashMap<>();
    sent.subList(before, sent.size()).stream()
        .filter(it -> it.message().getFound().getForClient())
        .flatMap(it -> it.message().getFound().getLedgersList().stream())
        .flatMap(it -> it.getEntriesList().stream())
        .filter(it -> it.getFact().getVotesCount() > 0)
        .forEach(it -> facts.put(it.getTask(), it.getFact()));
    return facts;
  }

  private void send(Machine from, Machine to, HomeMessage.Builder message) {
    WorkMessages.send(from.env(), to.id(), message);
    grid.world().runFor(100);
  }
}
