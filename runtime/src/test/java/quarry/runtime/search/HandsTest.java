package quarry.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.wire.Note;
import quarry.wire.TeamNote;

class HandsTest {
  private final Hands hands = new Hands(new Team(new Hash(1, 2, 3, 4), Tables.empty()), 0);

  /** A peer drops what passes 4 MiB at once and 1 MiB a second, and counts 200 bytes a note. */
  @Test
  void aFullTeamsBriefsStayWithinWhatAPeerSendsAndReachEveryHand() {
    List<Note> sent = new ArrayList<>();
    for (long ms = 0; ms < 10_000; ms += 10) {
      for (int number = 1; number < Conference.SEATS; number++) {
        report(number, ms);
      }
      hands.brief(Claims.FIRST_EFFORT, ms * Timer.MS, sent::add);
    }
    assertThat(sent.stream().mapToLong(note -> 200 + note.getBody().size()).sum())
        .isBetween(5L << 20, 11L << 20);
    assertThat(sent.reversed().stream().limit(Conference.SEATS).map(Note::getPeer).distinct())
        .hasSize(255);
  }

  @Test
  void aHandThatFailsAnAuditComesBackOnceIfAnotherFailsNext() {
    hands.suspect(join(1));
    assertThat(isHeard(1)).isFalse();
    hands.suspect(join(2));
    assertThat(List.of(isHeard(1), isHeard(2))).containsExactly(true, false);
    hands.suspect(join(1));
    hands.suspect(join(3));
    assertThat(List.of(isHeard(1), isHeard(2), isHeard(3))).containsExactly(false, true, false);
  }

  @Test
  void aHandThatContradictsThreeMembersLeavesForGoodAndTheyStay() {
    Hand liar = join(1);
    for (int i = 0; i < 10; i++) {
      hands.dispute(join(2), liar);
      hands.dispute(liar, null);
    }
    assertThat(hands.dismissDisputed()).isFalse();
    hands.beginTerm();
    hands.dispute(join(3), liar);
    assertThat(hands.dismissDisputed()).isTrue();
    assertThat(hands.dismissDisputed()).isFalse();
    hands.suspect(join(4));
    assertThat(List.of(isHeard(1), isHeard(2), isHeard(3))).containsExactly(false, true, true);
  }

  private Hand join(int number) {
    return Objects.requireNonNull(report(number, 0));
  }

  private boolean isHeard(int number) {
    return report(number, 0) != null;
  }

  private @Nullable Hand report(int number, long ms) {
    ByteString peer = new Hash(number, 0, 0, 0).bytes();
    hands.admit(new Team.Heard(peer, number, TeamNote.getDefaultInstance()), ms * Timer.MS);
    return hands.all().stream().filter(hand -> hand.peer.equals(peer)).findAny().orElse(null);
  }
}
