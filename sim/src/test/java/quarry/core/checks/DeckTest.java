package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.core.kernel.ForwardingWorkers;
import quarry.core.kernel.Timings;
import quarry.core.stealing.Crew;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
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
        new CheckerDraws(own.machine().env(), own.peer().membership().members()).of(RUNTIME);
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
  void aCrewThatIsUsedUpIsWidenedAndLaterNarrowedAgain() {
    Grid grid = new Grid(1, Fleet.uniform(70)).start();
    Host own = grid.hosts().getFirst();
    Crew crew = Crew.of(own.machine().identity().owner(), 0, 0.2);
    CheckerDraw ofCrew =
        new CheckerDraw(own.machine().env(), own.peer().membership().members(), "").from(crew);
    Predicate<Identity> beyond = it -> !crew.contains(it.owner());

    assertThat(ofCrew.draw(1, beyond)).isEmpty();
    assertThat(grid.world().runUntil(() -> !ofCrew.draw(1, beyond).isEmpty(), 5_000)).isTrue();

    grid.world().runFor(Timings.WIDENED_MS);
    assertThat(ofCrew.draw(1, beyond)).isEmpty();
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
