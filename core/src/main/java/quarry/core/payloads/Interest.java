package quarry.core.payloads;

/** How lately one job has had to do with payloads here. */
final class Interest {
  long heardMs;
  int holds;
}
