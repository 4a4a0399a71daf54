package quarry.core.members;

/** How surely a peer stays, the surest first. */
enum Tier {
  /** The operator says so. */
  ALWAYS_ON,
  /** It says so itself, or the operator does. */
  STEADY,
  CASUAL,
  /** For searches alone. */
  ANY;

  static Tier of(Member member) {
    return member.isAlwaysOn() ? ALWAYS_ON : member.presence().steady() ? STEADY : CASUAL;
  }

  boolean includes(Tier other) {
    return this == other || this == ANY || (this == STEADY && other == ALWAYS_ON);
  }
}
