package quarry.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.wire.Note;
import quarry.wire.TeamNote;

/** A hand learns of a hand-over only at its next step, and reports to the old captain till then. */
class ChangeOfCaptainTest {
  private static final ByteString HAND = new Hash(1, 0, 0, 0).bytes();
  private static final ByteString OLD = new Hash(2, 0, 0, 0).bytes();
  private static final ByteString NEW = new Hash(3, 0, 0, 0).bytes();

  private final Team hand = newTeam();
  private final List<Long> heardKeys = new ArrayList<>();

  @Test
  void aHandKeepsItsTermAndTellsAgainWhatTheHeirHasNotInherited() {
    Hands old = new Hands(newTeam(), 0);
    hand.follow(OLD);
    hear(old, report());
    brief(old, OLD);
    hear(old, report(1));
    brief(old, OLD);
    hear(old, report(2));
    int term = hand.term();

    TeamNote.Bequest.Builder bequest = TeamNote.Bequest.newBuilder();
    old.describe(bequest, OLD);
    report(3);
    hand.follow(NEW);
    // The heir has not inherited yet, and does not hear this one.
    report(4);
    Hands heir = new Hands(newTeam(), 0);
    heir.inherit(bequest.build(), NEW);
    heardKeys.clear();
    hear(heir, report());
    brief(heir, NEW);
    hear(heir, report(5));
    brief(heir, NEW);

    assertThat(hand.term()).isEqualTo(term);
    assertThat(heardKeys).containsExactly(2L, 3L, 4L, 5L);
  }

  private TeamNote report(long... keys) {
    for (long key : keys) {
      hand.tell(hand.term(), new Claim(key, true, 0, 0, Claims.FIRST_EFFORT, 0));
    }
    List<Note> sent = new ArrayList<>();
    hand.report(hand.term(), TeamNote.Report.newBuilder().setErrand(1), sent::add);
    return parse(sent.getFirst());
  }

  private void hear(Hands captains, TeamNote report) {
    if (captains.admit(new Team.Heard(HAND, 1, report), 0) != null) {
      heardKeys.addAll(report.getKeysList());
    }
  }

  private void brief(Hands captains, ByteString from) {
    captains.brief(Claims.FIRST_EFFORT, 0, note -> hand.brief(from, parse(note)));
  }

  private static Team newTeam() {
    return new Team(new Hash(1, 2, 3, 4), Tables.empty());
  }

  private static TeamNote parse(Note note) {
    try {
      return TeamNote.parseFrom(note.getBody());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }
}
