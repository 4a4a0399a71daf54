package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.wire.CheckMessage;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

class DeckTest {
  private static final String RUNTIME = "java-25.5";

  private final Script script = new Script();
  private final CheckerDraw deck = new CheckerDraw(script.env, script.members, "");

  @Test
  void winningEveryCanvassGetsAPeerNoMoreTurns() {
    assertEqualTurns(deck, 10);
    assertEqualTurns(new CheckerDraw(script.env, script.members, "", true), 3);
  }

  private void assertEqualTurns(CheckerDraw deck, int pool) {
    Map<PeerId, Integer> turns = new HashMap<>();
    PeerId eager = null;
    for (int batch = 0; batch < 1000; batch++) {
      List<CheckerDraw.Card> cards = deck.draw(4, _ -> true);
      eager = eager == null ? cards.getFirst().member().peer() : eager;
      CheckerDraw.Card taken = cards.getFirst();
      for (CheckerDraw.Card card : cards) {
        taken = card.member().peer().equals(eager) ? card : taken;
      }
      for (CheckerDraw.Card card : cards) {
        if (!card.equals(taken)) {
          deck.putBack(card);
        }
      }
      turns.merge(taken.member().peer(), 1, Integer::sum);
    }
    assertThat(turns).hasSize(pool).doesNotContainKey(script.id(0));
    assertThat(turns.get(eager)).isBetween(1000 / pool - 5, 1000 / pool + 5);
  }

  @Test
  void aDrawHasDifferentPeopleAndNoneWhoAreExcluded() {
    Set<Person> excluded = Set.of(script.who(0).person(), script.who(1).person());

    for (int draw = 0; draw < 50; draw++) {
      assertThat(deck.draw(3, it -> !excluded.contains(it.person())))
          .isNotEmpty()
          .extracting(card -> card.member().peer())
          .doesNotHaveDuplicates()
          .doesNotContain(script.id(0), script.id(1));
    }
  }

  @Test
  void aBenchedPeerIsNotDrawnWhileOthersCanBe() {
    deck.bench(script.id(2));
    for (int draw = 0; draw < 50; draw++) {
      assertThat(deck.draw(1, _ -> true).getFirst().member().peer()).isNotEqualTo(script.id(2));
    }
  }

  @Test
  void aMemberWithoutTheRuntimeDoesNotJamTheDeck() {
    Grid grid = new Grid(1, Fleet.uniform(8));
    List<Host> hosts = grid.hosts();
    Host lacking = hosts.getLast();
    grid.forEveryHost(host -> announce(host, host == lacking ? List.of() : List.of(RUNTIME)));
    grid.start();
    Host own = hosts.getFirst();
    CheckerDraw mixed =
        new CheckerDraw(own.machine().env(), own.peer().membership().members(), RUNTIME);
    for (int draw = 0; draw < 100; draw++) {
      mixed.draw(1, _ -> true);
    }

    PeerId benched = hosts.get(1).machine().env().self().peer();
    mixed.bench(benched);
    Map<PeerId, Integer> turns = new HashMap<>();
    for (int draw = 0; draw < 500; draw++) {
      turns.merge(mixed.draw(1, _ -> true).getFirst().member().peer(), 1, Integer::sum);
    }
    assertThat(turns).doesNotContainKey(benched).hasSize(5);
    assertThat(turns.values()).allSatisfy(count -> assertThat(count).isBetween(99, 101));
  }

  @Test
  void aHostHasATurnForEachOfUpToFourCoresWhateverWaitsItClaims() {
    List<PeerId> hosts = List.of(script.id(1), script.id(2), script.id(3));
    List<Integer> cores = List.of(1, 2, 64);
    deck.among(() -> hosts);
    Map<PeerId, Integer> turns = new HashMap<>();
    for (int batch = 0; batch < 700; batch++) {
      PeerId drawn = deck.draw(1, _ -> true).getFirst().member().peer();
      int index = hosts.indexOf(drawn);
      var answer = CheckMessage.newBuilder().setWaitMs(index == 2 ? 0 : 5_000);
      deck.heard(drawn, answer.setCores(cores.get(index)).build());
      turns.merge(drawn, 1, Integer::sum);
    }
    assertThat(turns.get(hosts.get(0))).isBetween(95, 105);
    assertThat(turns.get(hosts.get(1))).isBetween(195, 205);
    assertThat(turns.get(hosts.get(2))).isBetween(395, 405);
  }

  @Test
  void aHostThatSaysThatItIsFullIsNotSentABatch() {
    deck.among(() -> List.of(script.id(1), script.id(2)));
    deck.heard(script.id(1), CheckMessage.newBuilder().setFullMs(5_000).build());
    for (int draw = 0; draw < 20; draw++) {
      assertThat(deck.draw(1, _ -> true).getFirst().member().peer()).isEqualTo(script.id(2));
    }
  }

  private static void announce(Host host, List<String> names) {
    host.machine()
        .wrap(env ->
            env.withWorkers(
                new ForwardingWorkers(env.workers()) {
                  @Override
                  public List<String> runtimes() {
                    return names;
                  }

                  @Override
                  public Step run(Job job, StepOrder order, Consumer<StepReport> done) {
                    return env.workers().run(job, order, done);
                  }
                }));
  }
}
