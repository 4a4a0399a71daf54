package quarry.core.work;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Certified;
import quarry.core.graph.Root;
import quarry.core.payloads.Payloads;
import quarry.wire.Payload;

/**
 * A holder's answer to word that nobody serves its outcome's payloads. Anyone can say so. It
 * therefore fetches them, once, and then serves them itself or has them made again.
 */
final class OutcomeRedelivery {
  private enum State {
    UNASKED,
    ASKED,
    FETCHING,
    OVER
  }

  private final JobShare jobShare;
  private final Root root;
  private final Runnable over;
  private State state = State.UNASKED;
  private Payloads.@Nullable Hold hold;

  OutcomeRedelivery(JobShare jobShare, Root root, Runnable over) {
    this.jobShare = jobShare;
    this.root = root;
    this.over = over;
  }

  void ask() {
    if (state == State.UNASKED) {
      state = State.ASKED;
      review();
    }
  }

  /** Whether the certified outcome must wait. */
  boolean isHeldUp() {
    return state == State.FETCHING;
  }

  /** The outcome may have been certified. */
  void review() {
    if (state == State.ASKED && root.node().evidence() instanceof Certified fact) {
      List<Payload> named = fact.fact().getOutcome().getPayloadsList();
      state = State.FETCHING;
      hold =
          jobShare.jobContext.services().payloads().fetch(jobShare.job, named, this::fetchedSoon);
    }
  }

  void close() {
    state = State.OVER;
    if (hold != null) {
      hold.release();
    }
  }

  /** Through the work core's clock, which ends the event. */
  private void fetchedSoon(Payloads.Fetched fetched) {
    jobShare.jobContext.services().env().clock().after(0, () -> fetched(fetched.missing()));
  }

  private void fetched(List<Payload> missing) {
    if (state == State.FETCHING) {
      state = State.OVER;
      if (!missing.isEmpty()) {
        jobShare.jobContext.store().markLost(missing);
        jobShare.placement.doubt(root);
      }
      over.run();
    }
  }
}
