package quarry.core.payloads;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.PayloadDisk.Written;
import quarry.model.Hash;
import quarry.wire.Payload;
import quarry.wire.Stock;

/**
 * All bytes that are named by their hash: those that are here, and who is said to hold the others.
 * A <em>value</em> is a large part of a task or of its result, and is made again if nobody serves
 * it. A <em>file</em> is a piece of a job's code or inputs, which nothing can make again.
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

  /** How many bytes of these that peer is said to hold, or this one does. */
  long bytesAt(PeerId peer, List<Payload> payloads);

  /** Gets those that are not here. The callback runs once, later, unless the hold is released. */
  Hold fetch(Job job, List<Payload> payloads, Consumer<Fetched> done);

  /** The same for a job that is known only by its ID, from whom the teller's stock names. */
  Hold fetchTold(
      Hash job, List<Payload> payloads, PeerId teller, List<Stock> stock, Consumer<Fetched> done);

  /** Keeps those that are here, as after a step whose report names them. */
  Hold hold(Job job, List<Payload> payloads);

  /** Gets files, with far more patience than values. The likeliest sources come first. */
  Hold fetchFiles(Hash job, List<Payload> files, List<PeerId> sources, Consumer<Fetched> done);

  /** Keeps those files that are here or that come. */
  Hold holdFiles(Hash job, List<Payload> files);

  /** Checks and caches a file of one part, as from a client. The callback runs once, later. */
  void put(Hash job, Payload file, ByteString bytes, Consumer<Written> done);

  /** Gives a payload of one part, later, or null if it is not here. */
  void read(Payload payload, Consumer<@Nullable ByteString> done);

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
