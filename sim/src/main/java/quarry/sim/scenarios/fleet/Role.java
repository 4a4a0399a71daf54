package quarry.sim.scenarios.fleet;

import java.util.Locale;

/** The kinds of machine in the fleet. */
public enum Role {
  /** Steady, vouched for by the operator, and with no cap on traffic. */
  DEDICATED,
  STEADY,
  /** It does not sleep, but is not steady either. */
  DESKTOP,
  LAPTOP;

  public boolean isSteady() {
    return this == DEDICATED || this == STEADY;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
