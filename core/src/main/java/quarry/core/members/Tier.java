package quarry.core.members;

/** Who is picked for a role before others. The first three say how surely a peer stays. */
enum Tier {
  /** The operator says so. */
  ALWAYS_ON,
  /** It says so itself, or the operator does. */
  STEADY,
  CASUAL,
  /** Those of any other that {@link DutyRota} has on duty. */
  ON_DUTY;

  static Tier of(Member member) {
    return member.isAlwaysOn() ? ALWAYS_ON : member.presence().steady() ? STEADY : CASUAL;
  }

  boolean has(Listing listing) {
    return this == ON_DUTY ? listing.onDuty : includes(listing.tier);
  }

  boolean includes(Tier other) {
    return this == other || (this == STEADY && other == ALWAYS_ON);
  }
}
