package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;

class DeckTest {
  private final Script script = new Script();
  private final Deck deck = new Deck(script.env, script.members);

  @Test
  void winningEveryCanvassGetsAPeerNoMoreTurns() {
    Map<PeerId, Integer> turns = new HashMap<>();
    PeerId eager = null;
    for (int batch = 0; batch < 1000; batch++) {
      List<Deck.Card> cards = deck.draw(4, "", _ -> true);
      eager = eager == null ? cards.getFirst().member().peer() : eager;
      Deck.Card taken = cards.getFirst();
      for (Deck.Card card : cards) {
        taken = card.member().peer().equals(eager) ? card : taken;
      }
      for (Deck.Card card : cards) {
        if (!card.equals(taken)) {
          deck.putBack(card);
        }
      }
      turns.merge(taken.member().peer(), 1, Integer::sum);
    }
    assertThat(turns).hasSize(10).doesNotContainKey(script.id(0));
    assertThat(turns.get(eager)).isBetween(95, 105);
  }

  @Test
  void aDrawHasDifferentPeopleAndNoneWhoAreExcluded() {
    Set<Person> excluded = Set.of(script.who(0).person(), script.who(1).person());

    for (int draw = 0; draw < 50; draw++) {
      assertThat(deck.draw(3, "", it -> !excluded.contains(it.person())))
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
      assertThat(deck.draw(1, "", _ -> true).getFirst().member().peer()).isNotEqualTo(script.id(2));
    }
  }
}
