package quarry.core.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;

/**
 * Holds a profile to the first end that it saw of each job, and hands that end back to a grid that
 * has forgotten it. Keepers decide twice only when more of their disks go back in time than the
 * charter allows for, and no protocol among them could notice that.
 *
 * <p>A job's ID is the key of one byte for its state, followed by its record.
 */
final class SeenEnds {
  /** A known end needs the grid only for later convictions, and must leave time to hand it back. */
  private static final long SECOND_LOOK_MS = 4_000;

  /** More than can lie or be cut off by chance. Each passes the end on to where it belongs. */
  private static final int GATEWAYS_TOLD = 4;

  /** Asks the grid where a job stands. */
  interface Question {
    void ask(
        ClientRequest.Find request, long waitMs, long limitMs, Consumer<Answer<JobStatus>> done);
  }

  private final ProfileMemory profileMemory;
  private final Trust trust;
  private final GatewayRotation gatewayRotation;
  private final Clock clock;
  private final Question grid;
  private final SeenConvictions convictions;

  SeenEnds(
      ProfileMemory profileMemory, Trust trust, GatewayRotation gatewayRotation, Question grid) {
    this.profileMemory = profileMemory;
    this.trust = trust;
    this.gatewayRotation = gatewayRotation;
    this.clock = gatewayRotation.clock();
    this.grid = grid;
    convictions = new SeenConvictions(profileMemory, trust, clock);
  }

  void follow(ClientRequest.Find request, long waitMs, Consumer<Answer<JobStatus>> done) {
    find(
        request,
        waitMs,
        answer -> answer.then(done, status -> convictions.note(status, () -> done.accept(answer))));
  }

  private void find(ClientRequest.Find request, long waitMs, Consumer<Answer<JobStatus>> done) {
    Hash id = Hash.from(request.getJobId());
    profileMemory.read(
        id,
        read ->
            read.then(
                done,
                stored -> {
                  Chain seen = decode(id, stored);
                  if (seen == null) {
                    grid.ask(
                        request, waitMs, GatewayRetry.LIMIT_MS, it -> note(id, stored, it, done));
                  } else {
                    // A cancellation would give keepers that forgot this end another one.
                    ClientRequest.Find.Builder look = request.toBuilder();
                    if (isFromOwner(request, seen)) {
                      look.clearCancellation();
                    }
                    grid.ask(look.build(), 0, SECOND_LOOK_MS, it -> prefer(seen, it, done));
                  }
                }));
  }

  /** The listings, each with the end that was seen. Any other end is marked as unverified. */
  void correct(List<JobListing> listings, Consumer<Answer<List<JobListing>>> done) {
    profileMemory.read(
        listings.stream().map(SeenEnds::idOf).toList(),
        1,
        read -> {
          Map<Hash, ByteString> states =
              read instanceof Answer.Got<Map<Hash, ByteString>> got ? got.value() : Map.of();
          done.accept(
              new Answer.Got<>(
                  listings.stream().map(it -> withState(it, states.get(idOf(it)))).toList()));
        });
  }

  /** Another client of the profile may have seen an end while this one waited. */
  private void note(
      Hash id, ByteString stored, Answer<JobStatus> answer, Consumer<Answer<JobStatus>> done) {
    Consumer<Answer<ByteString>> compare =
        latest -> {
          // Storage that is full or read-only must not keep a researcher from a result.
          Chain seen =
              latest instanceof Answer.Got<ByteString> got ? decode(id, got.value()) : null;
          if (seen == null) {
            done.accept(answer);
          } else {
            prefer(seen, answer, done);
          }
        };
    if (answer instanceof Answer.Got<JobStatus>(JobStatus status) && status.chain().hasEnded()) {
      profileMemory.compareAndSet(id, stored, encode(status.chain()), compare);
    } else {
      profileMemory.read(id, compare);
    }
  }

  private void prefer(Chain seen, Answer<JobStatus> answer, Consumer<Answer<JobStatus>> done) {
    Runnable show =
        () ->
            convictions.recall(
                seen.id(),
                convicted ->
                    done.accept(
                        new Answer.Got<>(
                            new JobStatus(
                                seen, seen.account().getProgress(), 0, 0, 0, convicted))));
    switch (answer) {
      case Answer.Refused<JobStatus> _ -> done.accept(answer);
      case Answer.Got<JobStatus>(JobStatus status) when status.chain().endsAs(seen) ->
          done.accept(answer);
      case Answer.Unknown<JobStatus> _ when hasExpired(seen) -> show.run();
      default -> handBack(seen, show);
    }
  }

  private boolean isFromOwner(ClientRequest.Find request, Chain seen) {
    return request.hasCancellation()
        && trust
            .signatures()
            .identify(request.getCancellation().getSigner())
            .owner()
            .equals(seen.job().owner());
  }

  private boolean hasExpired(Chain seen) {
    long ageMs = clock.wallMs() - seen.account().getEndedMs();
    return ageMs > trust.charter().getBody().getRetentionMs();
  }

  /** It waits for the gateways, since a command exits as soon as it has its answer. */
  void handBack(Chain seen, Runnable then) {
    int count = Math.min(GATEWAYS_TOLD, gatewayRotation.count());
    if (count == 0) {
      then.run();
      return;
    }
    ClientRequest request = ClientRequest.newBuilder().setHandBack(seen.record()).build();
    boolean[] hasAnswered = new boolean[count];
    int[] awaited = {count};
    // A gateway that says "running" has just lost its place to the next.
    int first = gatewayRotation.preferred() + gatewayRotation.count() - 1;
    for (int i = 0; i < count; i++) {
      int place = i;
      Consumer<@Nullable ClientReply> over =
          _ -> {
            if (!hasAnswered[place]) {
              hasAnswered[place] = true;
              if (--awaited[0] == 0) {
                clock.after(0, then);
              }
            }
          };
      int gateway = (first + i) % gatewayRotation.count();
      gatewayRotation.ask(
          gateway, request, GatewayRetry.PATIENCE_MS, over::accept, _ -> over.accept(null));
    }
  }

  private static ByteString encode(Chain ended) {
    return ByteString.copyFrom(new byte[] {(byte) ended.state().getNumber()})
        .concat(ended.record().toByteString());
  }

  /** Null if nothing is stored, or if the signatures show it to be damaged. */
  private @Nullable Chain decode(Hash id, ByteString stored) {
    if (stored.isEmpty()) {
      return null;
    }
    try {
      JobRecord record = Incoming.parseAsClient(JobRecord.parser(), stored.substring(1));
      Chain chain = Chain.verify(record, trust.signatures());
      boolean isWhole =
          chain.hasEnded()
              && chain.id().equals(id)
              && chain.state().getNumber() == stored.byteAt(0);
      return isWhole ? chain : null;
    } catch (InvalidProtocolBufferException | Malformed damaged) {
      return null;
    }
  }

  static Hash idOf(JobListing listing) {
    return Hash.from(listing.getCard().getBody().getJobId());
  }

  private static JobListing withState(JobListing listing, @Nullable ByteString stored) {
    JobListing.State state =
        stored == null || stored.isEmpty() ? null : JobListing.State.forNumber(stored.byteAt(0));
    return state == null || state == JobListing.State.RUNNING
        ? listing.toBuilder().setUnverified(listing.getState() != JobListing.State.RUNNING).build()
        : listing.toBuilder().setState(state).clearUnverified().build();
  }
}
