package quarry.sim.members;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.core.identity.OwnerId;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.liars.Cast;
import quarry.sim.world.Cooperative;
import quarry.sim.world.Machine;

/**
 * Picking peers from a list of 200 owners, of whom one has 40 machines and every fourth is casual.
 */
class ChoosingTest {
  private final MemberGrid grid = new MemberGrid(1);
  private Members view;
  private OwnerId rich;

  @BeforeEach
  void form() {
    for (int i = 0; i < 239; i++) {
      Machine machine =
          i < 200
              ? grid.world.addMachine(i % MemberGrid.CAMPUSES)
              : grid.world.addMachine(1, grid.machine(1).owner());
      grid.boot(machine, i % 4 != 3 || i >= 200, List.of(grid.machine(0).member()));
    }
    assertThat(grid.converges(20_000)).isTrue();
    view = grid.view(grid.machine(0));
    rich = grid.machine(1).identity().owner();
  }

  private static Stream<Hash> keys(int count) {
    return IntStream.range(0, count).mapToObj(i -> Hasher.of("key").add(i).hash());
  }

  private List<OwnerId> bySorting(Hash key) {
    Comparator<Member> distance =
        Comparator.comparing(
            member -> Hasher.of("position 1").add(member.owner().key()).hash().a() ^ key.a(),
            Long::compareUnsigned);
    return view.all().stream()
        .sorted(
            Comparator.<Member, Boolean>comparing(m -> !m.presence().steady())
                .thenComparing(distance))
        .map(Member::owner)
        .distinct()
        .toList();
  }

  @Test
  void closestIsTheWholeListSortedBySteadinessAndDistanceAtEveryPeer() {
    Members other = grid.view(grid.machine(77));
    for (Hash key : keys(30).toList()) {
      List<Member> all = view.closest(key, 1000, _ -> true);
      assertThat(all.stream().map(Member::owner).toList()).isEqualTo(bySorting(key));
      assertThat(other.closest(key, 8, _ -> true)).isEqualTo(all.subList(0, 8));
      assertThat(view.closest(key, 3, member -> !member.owner().equals(all.get(1).owner())))
          .containsExactly(all.get(0), all.get(2), all.get(3));
    }
  }

  @Test
  void campusesTakeTurns() {
    for (Hash key : keys(30).toList()) {
      // Campuses 3, 7 and 11 have only casual peers.
      List<Member> picked = view.closestAcrossCampuses(key, 18, _ -> true);
      assertThat(picked).allMatch(member -> member.presence().steady());
      assertThat(
              picked.stream().collect(groupingBy(m -> m.identity().campus(), counting())).values())
          .hasSize(9)
          .containsOnly(2L);
      assertThat(view.closestAcrossCampuses(key, 8, _ -> true)).isEqualTo(picked.subList(0, 8));
      assertThat(view.closestAcrossCampuses(key, 1000, _ -> true).stream().map(Member::owner))
          .hasSize(200)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void campusesAreListedAndCounted() {
    assertThat(view.campuses()).hasSize(12).isSorted();
    assertThat(view.sizeOf(Cooperative.campusName(1))).isEqualTo(17 + 39);
    assertThat(view.sizeOf("nowhere")).isZero();
  }

  @Test
  void aDeathMovesOnlyThoseBehindTheDeadPeer() {
    Hash key = Hasher.of("key").hash();
    List<Member> before =
        new ArrayList<>(view.closest(key, 9, member -> !member.owner().equals(rich)));
    Machine dead = grid.world.find(before.remove(2).peer());
    dead.crash();
    assertThat(grid.converges(10_000)).isTrue();
    assertThat(grid.view(grid.awake().getLast()).closest(key, 8, m -> !m.owner().equals(rich)))
        .isEqualTo(before);
  }

  @Test
  void drawsAreByOwnerAndReachEveryone() {
    List<Member> drawn =
        Stream.generate(() -> view.sample(1, _ -> true).getFirst()).limit(20_000).toList();
    var byOwner = drawn.stream().collect(groupingBy(Member::owner, counting()));
    assertThat(byOwner).hasSize(199).doesNotContainKey(grid.machine(0).identity().owner());
    assertThat(byOwner.values()).allMatch(times -> times > 50 && times < 160);
    assertThat(view.sample(1000, _ -> true)).hasSize(238).doesNotHaveDuplicates();
    assertThat(view.sample(3, m -> m.peer().equals(grid.machine(9).id()))).hasSize(1);
  }

  @Test
  void aShunnedOwnerIsListedButNeverPicked() {
    Cast.shun(grid.machine(0), rich);
    Set<Member> picked = new HashSet<>(view.sample(1000, _ -> true));
    picked.addAll(view.closest(Hasher.of("key").hash(), 1000, _ -> true));
    assertThat(picked).hasSize(199).noneMatch(member -> member.owner().equals(rich));
    assertThat(view.isAlive(grid.machine(1).id())).isTrue();
  }
}
