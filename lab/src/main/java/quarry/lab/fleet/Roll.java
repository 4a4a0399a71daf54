package quarry.lab.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import quarry.core.identity.Identity;
import quarry.lab.peer.Campuses;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;

/** Admits the lab's members. Machines with copies of one cooperative's folder make one grid. */
public final class Roll {
  private static final Duration MEMBERSHIP = Duration.ofDays(365);
  private static final Pattern OWNER = Pattern.compile("owner-(\\d+)-\\d+");

  private final Cooperative cooperative;

  public Roll(Cooperative cooperative, Layout layout) throws IOException {
    this.cooperative = cooperative;
    cooperative.setContacts(layout.firstContacts());
  }

  public Profile admit(String name, int campus, Path folder) throws IOException {
    return invite(name, campus, false).join(folder);
  }

  synchronized Invitation invite(String name, int campus, boolean alwaysOn) throws IOException {
    return cooperative.invite(
        name, Campuses.name(campus), true, alwaysOn, Instant.now().plus(MEMBERSHIP));
  }

  /** The place in the fleet of this owner's machine, or -1 for a member who has none. */
  public static int peerOf(Identity who) {
    Matcher name = OWNER.matcher(who.ownerName());
    return name.matches() ? Integer.parseInt(name.group(1)) : -1;
  }

  /** A place has one owner after another. */
  static String ownerName(int peer, int turn) {
    return "owner-" + peer + "-" + turn;
  }
}
