package quarry.core.keepers.gateway;

import java.util.Collection;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.storage.KeeperContext;
import quarry.wire.KeepersMessage.Tell;
import quarry.wire.Stand;

/** Says why a job's committee has no quorum. A client shows only the first 300 characters. */
final class NoQuorumReasons {
  private NoQuorumReasons() {}

  /** For when the keepers that are silent, but not known to be gone, would make a quorum. */
  static String explainDoubt(FaultTolerance shape, int answering) {
    return ("only %d of the job's %d keepers answer in time, and its end waits for %d. Others seem to"
            + " be online, perhaps behind slow links. If they have gone, `quarry submit --resume"
            + " ID` would finish it")
        .formatted(answering, shape.size(), shape.quorum());
  }

  /**
   * @param voting how many keepers answer and have caught up
   * @param catchingUp the others that answer
   * @param isCancelling whether its owner's cancellation waits for them
   */
  static String explain(
      KeeperContext keeperContext,
      Chain chain,
      int voting,
      Collection<Tell> catchingUp,
      boolean isCancelling) {
    Committee committee = chain.committee();
    FaultTolerance shape = committee.shape();
    int needed = FaultTolerance.of(keeperContext.charter(), chain.job().collusion()).size();
    StringBuilder text =
        new StringBuilder(
            isCancelling
                ? "it is stranded, so it has stopped but is not cancelled yet"
                : "it is stranded, so its result will come as not final. `quarry submit --resume ID` would finish it");
    if (!isCancelling && keeperContext.closest(chain.id().a(), needed).size() < needed) {
      text.append(" with " + needed + " members online");
    }
    text.append(catchingUp.isEmpty() ? ": only " : ": ")
        .append(voting + catchingUp.size())
        .append(" of the job's " + shape.size() + " keepers answer, and its end waits for ")
        .append(shape.quorum());
    if (!catchingUp.isEmpty()) {
      long forgetful =
          catchingUp.stream().filter(it -> it.getStatus() != Stand.Status.BEHIND).count();
      text.append(" votes. But " + catchingUp.size() + " restarted")
          .append(forgetful == 0 ? "" : ", " + forgetful + " with a restored or emptied folder,")
          .append(" and must hear from more keepers before voting");
    }
    if (committee.voters() < shape.size()) {
      text.append(". Seats vacated in an absence: " + (shape.size() - committee.voters()));
    }
    return text.toString();
  }
}
