package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.ListParts;
import quarry.core.keepers.record.Statements;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.ListPart;

/**
 * Adds one part of a researcher's list to the listings, and gives how often the list must be
 * halved. A gateway can leave some jobs out, so the lists of b + 1 are merged. Fewer must do only
 * if every other gateway has failed or is silent, or the time is up.
 */
final class JobListFetch extends GatewayRetry<Answer<Integer>> {
  /** Even those that were silent before get this long. */
  private static final long SECOND_OPINION_MS = 1_400;

  private static final long LOOK_AGAIN_MS = 200;

  private final Trust trust;
  private final Identity self;
  private final BitSet answered = new BitSet();
  private final Map<ByteString, JobListing> listings;
  private final ListPart part;
  private final long endMs;

  /** The gateways whose try has ended, with a list or without. */
  private final BitSet passed = new BitSet();

  private int asked = -1;

  JobListFetch(
      GatewayRotation rotation,
      Trust trust,
      Identity self,
      ListPart part,
      Map<ByteString, JobListing> listings,
      Consumer<Answer<Integer>> done) {
    super(rotation, done);
    this.trust = trust;
    this.self = self;
    this.part = part;
    this.listings = listings;
    // A submission needs most of its time for the save.
    endMs = clock.nowMs() + (part.hasSinceMs() ? 0 : LIMIT_MS);
  }

  @Override
  void attempt(int gateway) {
    if (asked >= 0) {
      passed.set(asked);
    }
    asked = gateway;
    int turn = turn();
    ask(
        gateway,
        ClientRequest.newBuilder().setListJobs(part).build(),
        part.hasSinceMs() ? Reservation.PROPOSER_PATIENCE_MS : PATIENCE_MS,
        reply -> read(gateway, turn, reply));
  }

  @Override
  Answer<Integer> giveUp(String lastTrouble) {
    return answered.isEmpty()
        ? new Answer.Unknown<>(lastTrouble)
        : new Answer.Got<>(part.getSplits());
  }

  private void read(int gateway, int turn, ClientReply reply) {
    expect(reply, reply.hasJobs());
    int splits = reply.getJobs().getSplits();
    ListParts.requireSplits(splits);
    if (ListParts.needsMore(part, splits)) {
      finish(new Answer.Got<>(splits));
      return;
    }
    for (JobListing listing : reply.getJobs().getListingsList()) {
      JobCard card = listing.getCard();
      JobListing known = listings.get(card.getBody().getJobId());
      if (known == null || known.getState() == JobListing.State.RUNNING) {
        OwnerId signer =
            trust.signatures().signer(Statements.card(card.getBody()), card.getSignature()).owner();
        Malformed.unless(
            (signer.equals(self.owner()) || self.earlierKeys().contains(signer))
                && listing.getState() != JobListing.State.UNRECOGNIZED,
            "a peer listed a job that is not yours");
        listings.put(
            card.getBody().getJobId(),
            listing.toBuilder().setOfRevokedKey(!signer.equals(self.owner())).build());
      }
    }
    if (answered.isEmpty()) {
      if (!part.hasSinceMs()) {
        rotation.prefer(gateway);
      }
      allow(Math.max(SECOND_OPINION_MS, endMs - clock.nowMs()));
      clock.after(SECOND_OPINION_MS, this::finishIfNobodyIsLeft);
    }
    answered.set(gateway);
    if (answered.cardinality() > trust.charter().getBody().getLyingKeepers()
        || (turn == turn() && hasTriedAll())) {
      finish(new Answer.Got<>(part.getSplits()));
    } else {
      moveOn(turn, "no other peer answers");
    }
  }

  private void finishIfNobodyIsLeft() {
    if (IntStream.range(0, rotation.count()).noneMatch(this::mayYetAnswer)) {
      finish(new Answer.Got<>(part.getSplits()));
    } else if (!isFinished()) {
      clock.after(LOOK_AGAIN_MS, this::finishIfNobodyIsLeft);
    }
  }

  private boolean mayYetAnswer(int gateway) {
    return !answered.get(gateway) && !passed.get(gateway) && !rotation.roll().isSilent(gateway);
  }
}
