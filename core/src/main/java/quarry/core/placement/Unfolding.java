package quarry.core.placement;

import java.util.List;
import quarry.core.facts.Certified;
import quarry.core.facts.FactStore;
import quarry.core.facts.Facts;
import quarry.core.graph.Node;
import quarry.core.kernel.Timings;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Fact;
import quarry.wire.Origin;
import quarry.wire.Payload;

/**
 * Puts the parts of a task's void fact back in the store, so that only the void ones among them are
 * done again. A long job's graph was folded many times, so one part may be an earlier graph of the
 * same task, which is unfolded next.
 */
final class Unfolding {
  private final JobContext jobContext;
  private final Node node;

  /** After this the task starts again from its beginning, and meets the rest on its way. */
  private final long awaitedUntilMs;

  private Runnable done;

  Unfolding(JobContext jobContext, Node node, Runnable done) {
    this.jobContext = jobContext;
    this.node = node;
    this.done = done;
    awaitedUntilMs = jobContext.nowMs() + Timings.LATE_NEWS_MS;
  }

  void follow(Origin origin) {
    jobContext
        .services()
        .foldedItems()
        .fetch(
            jobContext.job(),
            origin,
            item -> {
              item.filter(this::isWanted).ifPresent(this::store);
              Origin earlier = node.isDropped() ? null : jobContext.store().takeOrigin(node.id());
              if (earlier != null) {
                follow(earlier);
              }
              if (earlier == null || jobContext.nowMs() >= awaitedUntilMs) {
                Runnable once = done;
                done = () -> {};
                once.run();
              }
            });
  }

  private boolean isWanted(CheckItem item) {
    return !node.isDropped() && item.getTask().equals(node.task());
  }

  private void store(CheckItem item) {
    item.getStepsList()
        .forEach(
            it -> jobContext.store().addCut(it.getTask(), it.getCut(), FactStore.CREDIBLE_RANK));
    try {
      item.getFactsList().forEach(this::store);
    } catch (Malformed e) {
      // Only a lender's word led here.
      jobContext.env().monitor().count("checks_items_false", 1);
    }
  }

  private void store(Fact part) {
    Certified fact =
        Certified.verify(jobContext.job(), part, jobContext.env().trust().signatures());
    jobContext.store().add(fact, FactStore.CREDIBLE_RANK);
    List<Payload> named = Facts.payloads(part);
    fact.voters()
        .forEach(it -> jobContext.services().payloads().heldBy(jobContext.job(), named, it.peer()));
  }
}
