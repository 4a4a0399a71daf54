package quarry.core.members;

import java.util.List;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.Person;

/** A peer as it last announced itself. */
public record Member(Identity identity, Presence presence, Abilities abilities) {
  /** One that is known by its address alone. */
  public Member(Identity identity, Presence presence) {
    this(identity, presence, Abilities.UNSAID);
  }

  /**
   * How to reach a peer, and what it will do.
   *
   * @param address {@code host:port}, or empty if it can only dial out
   * @param relays peers that keep a link to it and pass messages on
   * @param steady whether it is reachable and mostly awake, and so fit to be a keeper, home or
   *     board
   */
  public record Presence(String address, List<PeerId> relays, boolean steady, Duty duty) {
    static final Presence UNKNOWN = new Presence("", List.of(), false);

    public Presence(String address, List<PeerId> relays, boolean steady) {
      this(address, relays, steady, Duty.USUAL);
    }

    Presence with(Duty other) {
      return new Presence(address, relays, steady, other);
    }

    /** Whether it is among the first choices for a home or a board. */
    public boolean isOnDuty() {
      return duty == Duty.USUAL ? steady : duty == Duty.DEPUTY;
    }
  }

  /** What a listed peer does for the grid, beside keeping jobs. */
  public enum Duty {
    /** It is a registrar if it has an address, and a home and a board if it is steady. */
    USUAL,
    /** It is all of those, though it is casual. */
    DEPUTY,
    /** It is none of them, to save the rest of its day's traffic. */
    EXCUSED
  }

  /** Whether the operator vouches that it stays on, and it does not itself say otherwise. */
  public boolean isAlwaysOn() {
    return presence.steady() && identity.credential().getMember().getBody().getAlwaysOn();
  }

  public PeerId peer() {
    return identity.peer();
  }

  public Person person() {
    return identity.person();
  }

  public OwnerId owner() {
    return identity.owner();
  }

  boolean isDialable() {
    return !presence().address().isEmpty();
  }
}
