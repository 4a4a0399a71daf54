package quarry.core.members;

/** The kinds of live machine whose owners a {@link Roster} counts and ranks. */
enum Group {
  LIVE,
  /** Those at which unlisted peers register. */
  REGISTRARS,
  ON_DUTY,
  /** Includes those that are always on. */
  STEADY,
  ALWAYS_ON;

  boolean has(Listing listing) {
    return listing.alive
        && switch (this) {
          case LIVE -> true;
          case REGISTRARS -> listing.registers;
          case ON_DUTY -> listing.onDuty;
          case STEADY -> Tier.STEADY.includes(listing.tier);
          case ALWAYS_ON -> listing.tier == Tier.ALWAYS_ON;
        };
  }
}
