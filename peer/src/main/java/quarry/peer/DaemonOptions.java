package quarry.peer;

import org.jspecify.annotations.Nullable;
import quarry.peer.keys.Address;

/**
 * How to run a peer.
 *
 * @param listen where to listen; port 0 takes a free port
 * @param advertise where others can dial it. If null, that is {@code listen} if it names one
 *     interface; otherwise the peer finds out by asking others to dial back
 * @param slots how many steps may run at once; if null, the volunteer's limits decide
 * @param alwaysWilling for a dedicated machine: battery and other programs are ignored, and it may
 *     be a keeper at once
 */
public record DaemonOptions(
    Address listen,
    @Nullable Address advertise,
    @Nullable Integer slots,
    boolean alwaysWilling,
    Hooks hooks) {
  /** A volunteer's machine. */
  public static DaemonOptions defaults() {
    return new DaemonOptions(
        new Address("0.0.0.0", Address.DEFAULT_PORT), null, null, false, Hooks.NONE);
  }

  /** A dedicated machine. */
  public static DaemonOptions dedicated(Address listen, int slots) {
    return new DaemonOptions(listen, null, slots, true, Hooks.NONE);
  }

  public DaemonOptions with(Hooks hooks) {
    return new DaemonOptions(listen, advertise, slots, alwaysWilling, hooks);
  }
}
