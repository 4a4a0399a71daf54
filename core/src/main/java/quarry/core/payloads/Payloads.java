package quarry.core.payloads;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.wire.Payload;
import quarry.wire.Stock;

/**
 * The large parts of tasks and values: those that are here, and who is said to hold the others. It
 * is a cache. A payload that nobody serves is made again by the step that made it.
 */
public interface Payloads {
  /** A claim on payloads, which keeps them here once they have come. */
  interface Hold {
    /** Ends the claim, and a fetch for it that is under way. */
    void release();
  }

  /**
   * The end of a fetch.
   *
   * @param missing what nobody served, or this peer has no room for
   * @param bytes how much was fetched for this call
   */
  record Fetched(List<Payload> missing, long bytes) {}

  /** How many bytes of these are not here. */
  long missingBytes(List<Payload> payloads);

  /** Gets those that are not here. The callback runs once, later, unless the hold is released. */
  Hold fetch(Job job, List<Payload> payloads, Consumer<Fetched> done);

  /** Keeps those that are here, as after a step whose report names them. */
  Hold hold(Job job, List<Payload> payloads);

  /** Whether any of these is missing because this peer had no room for it. */
  boolean lackedRoomFor(List<Payload> payloads);

  /** Whether this peer has lately dropped, for lack of room, a payload that the job needed. */
  boolean isOverfullWith(Job job);

  /**
   * Says which payloads the job's tasks here wait to use, in place of the last such word. For some
   * seconds, those that are here outlast all that nobody needs.
   */
  void need(Job job, Collection<Payload> payloads);

  /** Asks the same of those who hold the others. Call it each tick. */
  void tellNeeds(Job job);

  /** Notes who may hold these. The stock is a peer's word, and may be anything. */
  void heard(Job job, List<Payload> payloads, PeerId teller, List<Stock> stock);

  /** Notes a peer that should have these, as it has just run or checked a step on them. */
  void heldBy(Job job, List<Payload> payloads, PeerId holder);

  /** A few likely holders of each, this peer among them if it is one, to send along with them. */
  List<Stock> stock(List<Payload> payloads);
}
