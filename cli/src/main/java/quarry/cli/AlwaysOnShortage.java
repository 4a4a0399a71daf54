package quarry.cli;

import java.util.Optional;
import quarry.core.keepers.record.FaultTolerance;
import quarry.wire.Charter;

/** Says how many always-on members a grid lacks to fill a job's keepers' seats. */
public final class AlwaysOnShortage {
  private AlwaysOnShortage() {}

  /** {@code where} says which members were counted, such as "invited". */
  public static Optional<String> note(Charter.Body charter, long alwaysOn, String where) {
    int seats = FaultTolerance.of(charter, 1).size();
    // A charter that allows no lying keeper is for members who all trust each other.
    return alwaysOn >= seats || charter.getLyingKeepers() == 0
        ? Optional.empty()
        : Optional.of(
            "A job has %d keepers, and the always-on members %s are %d too few. Any volunteer may take the other seats, until the operator gives --always-on to more members whom they know."
                .formatted(seats, where, seats - alwaysOn));
  }
}
