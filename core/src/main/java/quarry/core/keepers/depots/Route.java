package quarry.core.keepers.depots;

import quarry.model.Hash;
import quarry.wire.DepotMessage;

/** Where to ask about a job: in one row of its depots, or at its keepers. */
record Route(Hash job, int row) {
  private static final int KEEPERS = -1;

  /** So many rows ask the same one. */
  private static final int FAN_OUT = 4;

  static Route toKeepers(Hash job) {
    return new Route(job, KEEPERS);
  }

  boolean isToKeepers() {
    return row == KEEPERS;
  }

  /** Where this row's depots ask. Only the first row asks the keepers. */
  Route above() {
    return new Route(job, Math.floorDiv(row - 1, FAN_OUT));
  }

  DepotMessage.Ask.Builder ask() {
    return DepotMessage.Ask.newBuilder().setJobId(job.bytes()).setRow(row);
  }
}
