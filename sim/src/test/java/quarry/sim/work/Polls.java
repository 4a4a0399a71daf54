package quarry.sim.work;

import java.util.ArrayList;
import java.util.List;
import quarry.core.client.Answer;
import quarry.core.client.Client;
import quarry.core.client.JobStatus;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Order;

/** Asks for a job's status as a researcher would. */
public final class Polls {
  private Polls() {}

  /** The reason in each answer, twice a second. */
  public static List<String> reasons(Grid grid, Order order, int seconds) {
    Client client = grid.newResearcher(0).client(List.of());
    List<String> reasons = new ArrayList<>();
    for (int poll = 0; poll < 2 * seconds; poll++) {
      client.status(
          order.id(),
          answer -> {
            if (answer instanceof Answer.Got<JobStatus>(JobStatus status)) {
              reasons.add(status.progress().getWaitReason());
            }
          });
      grid.world().runFor(500);
    }
    return reasons;
  }
}
