package quarry.lab.script;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.Hazards;

/**
 * How a peer behaves: the pace of its steps, or the lie that it tells.
 *
 * @param lie null if it tells none
 */
public record Conduct(Pace pace, @Nullable Lie lie) {
  public static final Conduct HONEST = new Conduct(Pace.USUAL, null);
  public static final Conduct OLD_MACHINE = new Conduct(Pace.OLD_MACHINE, null);
  public static final Conduct STRAGGLER = new Conduct(Pace.STRAGGLER, null);
  public static final Conduct HOARDER = new Conduct(Pace.HOARDER, null);

  /** How fast its steps end. */
  public enum Pace {
    USUAL(1),
    OLD_MACHINE(2 / 3.0),
    STRAGGLER(Hazards.STRAGGLER_SPEED),
    /** Takes work, keeps its loans alive, and never finishes a step. */
    HOARDER(0);

    private final double speed;

    Pace(double speed) {
      this.speed = speed;
    }
  }

  public static Conduct telling(Lie lie) {
    return new Conduct(Pace.USUAL, lie);
  }

  static List<Conduct> telling(Stream<Lie> lies) {
    return lies.map(Conduct::telling).toList();
  }

  /** Reads what {@link #toString} wrote. */
  public static Conduct parse(String text) {
    return Stream.concat(
            Stream.of(HONEST, OLD_MACHINE, STRAGGLER, HOARDER),
            Stream.of(Lie.values()).map(Conduct::telling))
        .filter(conduct -> conduct.toString().equals(text))
        .findFirst()
        .orElseThrow();
  }

  public boolean isHonest() {
    return lie == null && pace != Pace.HOARDER;
  }

  public double speed() {
    return pace.speed;
  }

  @Override
  public String toString() {
    return lie == null ? pace.name() : lie.name();
  }
}
