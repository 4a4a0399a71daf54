package quarry.core.cores;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import quarry.core.cores.QueuedStep.Kind;
import quarry.core.cores.RunOrder.Rival;
import quarry.core.identity.OwnerId;
import quarry.model.Hash;

/** The laws of the order, on queues drawn from few values, so that ties are common. */
class RunOrderTest {
  @Property
  void theKeysAreInOneStrictOrder(@ForAll long seed) {
    List<RunOrder.Key> keys = RunOrder.keys(rivals(seed)).stream().sorted().toList();
    for (int i = 0; i < keys.size(); i++) {
      for (int j = 0; j < keys.size(); j++) {
        assertThat(Integer.signum(keys.get(i).compareTo(keys.get(j))))
            .isEqualTo(Integer.compare(i, j));
      }
    }
  }

  @Property
  void theOrderOfArrivalChangesNothing(@ForAll long seed) {
    List<Rival> shuffled = new ArrayList<>(rivals(seed));
    Collections.shuffle(shuffled, new SplittableRandom(seed));
    assertThat(sorted(shuffled)).isEqualTo(sorted(rivals(seed)));
  }

  @Property
  void aResearchersOwnOrderDoesNotDependOnOthers(@ForAll long seed) {
    OwnerId one = researcher(0);
    assertThat(sorted(rivals(seed)).stream().filter(it -> it.researcher().equals(one)))
        .isEqualTo(
            sorted(rivals(seed).stream().filter(it -> it.researcher().equals(one)).toList()));
  }

  @Property
  void raisingAllOfAResearchersPrioritiesGainsNothing(@ForAll long seed) {
    assertThat(sorted(rivals(seed, 5)).stream().map(Rival::serial))
        .isEqualTo(sorted(rivals(seed)).stream().map(Rival::serial).toList());
  }

  @Property
  void noOrdinaryStepGoesBeforeOneOfAHigherPriorityUnlessItIsSmall(@ForAll long seed) {
    assertThat(
            sorted(rivals(seed)).stream()
                .filter(it -> it.researcher().equals(researcher(0)))
                .filter(it -> it.kind() == Kind.ORDINARY && !it.isSmall())
                .toList())
        .isSortedAccordingTo(Comparator.comparingInt(Rival::priority).reversed());
  }

  private static List<Rival> sorted(List<Rival> rivals) {
    List<RunOrder.Key> keys = RunOrder.keys(rivals);
    return rivals.stream()
        .sorted(Comparator.comparing(it -> keys.get(rivals.indexOf(it))))
        .toList();
  }

  private static List<Rival> rivals(long seed) {
    return rivals(seed, 0);
  }

  /** The first researcher's priorities are {@code raisedBy} so much. */
  private static List<Rival> rivals(long seed, int raisedBy) {
    SplittableRandom random = new SplittableRandom(seed);
    return IntStream.range(0, random.nextInt(1, 12))
        .mapToObj(serial -> {
          int who = random.nextInt(3);
          return new Rival(
              researcher(who),
              who % 2,
              random.nextInt(2) + (who == 0 ? raisedBy : 0),
              random.nextInt(4),
              random.nextInt(4),
              random.nextBoolean(),
              random.nextInt(4) == 0,
              List.of(Kind.values()).get(random.nextInt(3)),
              random.nextInt(3),
              serial,
              serial ^ 5);
        })
        .toList();
  }

  private static OwnerId researcher(int number) {
    return new OwnerId(new Hash(number, 0, 0, 0));
  }
}
