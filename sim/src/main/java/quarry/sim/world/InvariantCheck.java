package quarry.sim.world;

import java.util.function.IntSupplier;

/** One protocol's check, paced so that a large state costs each event no more than a small one. */
final class InvariantCheck {
  private final Runnable check;
  private final IntSupplier size;
  private int eventsToSkip;

  InvariantCheck(Runnable check, IntSupplier size) {
    this.check = check;
    this.size = size;
  }

  void after(int events) {
    eventsToSkip -= events;
    if (eventsToSkip <= 0) {
      check.run();
      eventsToSkip = events == 1 ? 0 : size.getAsInt();
    }
  }
}
