package quarry.lab.script;

import quarry.lab.script.Fault.Kind;
import quarry.sim.scenarios.fleet.Absence;
import quarry.sim.scenarios.fleet.Betrayal;
import quarry.sim.scenarios.fleet.FleetScript;
import quarry.sim.scenarios.fleet.Role;

/**
 * The machines and faults of a {@link FleetScript}. It has no orders, since each of that scenario's
 * jobs follows the end of another.
 */
final class VolunteerFleet {
  private VolunteerFleet() {}

  static void write(Author author) {
    FleetScript fleet = author.setup.fleetScript();
    Script script = author.script;
    script.seats().addAll(fleet.seats());
    for (int peer = 0; peer < fleet.seats().size(); peer++) {
      if (fleet.seats().get(peer).role() == Role.DEDICATED) {
        script.alwaysOn().add(peer);
      }
    }
    for (Absence absence : fleet.absences()) {
      Kind kind = absence.isForGood() ? Kind.REPLACE : absence.warned() ? Kind.SUSPEND : Kind.SLEEP;
      script.faults().add(new Fault(absence.atMs(), kind, absence.seat(), absence.forMs()));
    }
    for (Betrayal betrayal : fleet.betrayals()) {
      script.conducts().put(betrayal.seat(), Conduct.telling(betrayal.lie()));
      script.faults().add(new Fault(betrayal.atMs(), Kind.BETRAY, betrayal.seat(), 0));
    }
    author.note(
        "Code and inputs are random bytes of their sizes. Each peer imposes its own line's speed, delay and NAT.");
    if (!fleet.options().without().isEmpty()) {
      author.note("LEFT OUT: " + fleet.options().without().stream().sorted().toList() + ".");
    }
  }
}
