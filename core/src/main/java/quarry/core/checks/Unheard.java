package quarry.core.checks;

/** Whom a panel that convicted nobody has not heard, and so whether another might do better. */
enum Unheard {
  /** Or so few that all of them may be liars. */
  NOBODY,
  /** They may be busy, or have no cores to give. */
  REFUSERS,
  /** They were silent, or were never asked. */
  OTHERS
}
