package quarry.cli.grid;

import java.util.Optional;
import quarry.cli.Units;
import quarry.core.keepers.Shape;
import quarry.wire.Charter;

/** The strongest charter that a grid with few members can staff. */
public final class SmallCharter {
  private SmallCharter() {}

  public static void fit(Charter.Body.Builder charter, int members) {
    Shape shape = Shape.forOwners(members);
    charter.setLyingKeepers(shape.lying()).setCrashedKeepers(shape.crashed());
  }

  /** What that charter gives up of the usual promises, if anything. */
  public static Optional<String> warning(int members) {
    Shape shape = Shape.forOwners(members);
    if (shape.lying() > 0) {
      return Optional.empty();
    }
    return Optional.of(
        "With fewer than 8 members the charter is smaller: a saved job survives %s and no lying"
                .formatted(Units.count(shape.crashed(), "lost machine"))
            + " keeper, and liars may go unproven. With 8, it survives two and a liar at once."
            + (members == 1 ? " Nobody can check a lone member: submit with --collusion 0." : ""));
  }
}
