package quarry.core.stealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.model.Hasher;

class CrewTest {
  private final List<OwnerId> members =
      IntStream.range(0, 2000).mapToObj(i -> new OwnerId(Hasher.of("test").add(i).hash())).toList();

  @Test
  void everyMemberIsInAboutAsManyCrews() {
    List<Crew> crews = members.stream().map(researcher -> Crew.of(researcher, 0, 0.1)).toList();
    for (OwnerId member : members.subList(0, 100)) {
      assertThat(crews).filteredOn(crew -> crew.contains(member)).hasSizeBetween(140, 250);
    }
  }

  @Test
  void aCrewThatGrowsKeepsItsMembers() {
    Crew small = Crew.of(members.getFirst(), 0, 0.05);
    assertThat(membersOf(small.times(2))).containsAll(membersOf(small)).hasSizeBetween(150, 250);
  }

  @Test
  void itsArcsMoveOneAtATimeAndAllWithinADay() {
    int moves = 0;
    for (long atMs = 0; atMs < Crew.TERM_MS; atMs += 3_600_000) {
      List<Long> before = Crew.of(members.getFirst(), atMs, 0.05).starts();
      List<Long> after = Crew.of(members.getFirst(), atMs + 3_600_000, 0.05).starts();
      assertThat(after).filteredOn(start -> !before.contains(start)).hasSizeLessThan(2);
      moves += after.equals(before) ? 0 : 1;
    }
    assertThat(moves).isEqualTo(3);
  }

  private List<OwnerId> membersOf(Crew crew) {
    return members.stream().filter(crew::contains).toList();
  }
}
