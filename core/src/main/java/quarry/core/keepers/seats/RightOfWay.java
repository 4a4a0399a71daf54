package quarry.core.keepers.seats;

import java.util.Comparator;
import java.util.List;
import quarry.core.job.Job;
import quarry.core.keepers.consensus.CommitteeSeat;
import quarry.core.keepers.storage.ValuePins;

/**
 * Two values can each get the room of too few keepers, so that neither job ends. Then the larger
 * gives way, or of equals the one with the greater ID, which is the same choice at every keeper.
 */
final class RightOfWay {
  private record Claim(Job job, long bytes) {}

  private static final Comparator<Claim> ORDER =
      Comparator.comparingLong(Claim::bytes).thenComparing(claim -> claim.job().id());

  private RightOfWay() {}

  /** At most one gives way at a time, since its room may be all that is needed. */
  static void enforce(List<CommitteeSeat> tenures, ValuePins valuePins) {
    List<Claim> cramped =
        tenures.stream()
            .filter(committeeSeat -> committeeSeat.unstoredBytes() > 0)
            .map(committeeSeat ->
                new Claim(committeeSeat.chain().job(), committeeSeat.unstoredBytes()))
            .filter(claim -> !valuePins.hasRoom(claim.job(), claim.bytes()))
            .toList();
    for (CommitteeSeat committeeSeat : cramped.isEmpty() ? List.<CommitteeSeat>of() : tenures) {
      Claim own = new Claim(committeeSeat.chain().job(), committeeSeat.stuckBytes());
      if (own.bytes() > 0 && cramped.stream().anyMatch(other -> blocks(own, other, valuePins))) {
        committeeSeat.giveWay();
        return;
      }
    }
  }

  private static boolean blocks(Claim own, Claim other, ValuePins valuePins) {
    return ORDER.compare(other, own) < 0
        && valuePins.hasRoomWithout(own.job(), other.job(), other.bytes());
  }
}
