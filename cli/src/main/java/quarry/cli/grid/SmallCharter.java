package quarry.cli.grid;

import java.util.Optional;
import quarry.cli.Units;
import quarry.core.keepers.record.FaultTolerance;
import quarry.wire.Charter;

/** The strongest charter that a grid with few members can staff. */
public final class SmallCharter {
  private SmallCharter() {}

  public static void fit(Charter.Body.Builder charter, int members) {
    FaultTolerance faultTolerance = FaultTolerance.forOwners(members);
    charter.setLyingKeepers(faultTolerance.lying()).setCrashedKeepers(faultTolerance.crashed());
  }

  /** What that charter gives up of the usual promises, if anything. */
  public static Optional<String> warning(int members) {
    FaultTolerance faultTolerance = FaultTolerance.forOwners(members);
    if (faultTolerance.lying() > 0) {
      return Optional.empty();
    }
    return Optional.of(
        "With fewer than 8 members the charter is smaller: a saved job survives %s and no lying"
                .formatted(Units.count(faultTolerance.crashed(), "lost machine"))
            + " keeper, and liars may go unproven. With 8, it survives two and a liar at once."
            + (members == 1 ? " Nobody can check a lone member: submit with --collusion 0." : ""));
  }
}
