package quarry.core.payloads;

/** How lately one job has had to do with payloads here. */
final class Interest {
  long heardMs;
  int holds;

  /** Until when the cache counts as too small for what the job's tasks wait for. */
  long overfullUntilMs = Long.MIN_VALUE;
}
