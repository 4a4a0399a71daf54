package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.core.keepers.Statements;
import quarry.model.Malformed;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobCard;
import quarry.wire.JobListing;

/** Gets a researcher's jobs. A gateway can leave some out, so the lists of b + 1 are merged. */
final class Listing extends Errand<Answer<List<JobListing>>> {
  private static final long SECOND_OPINION_MS = 1_400;

  private final Trust trust;
  private final OwnerId self;
  private final BitSet answered = new BitSet();
  private final Map<ByteString, JobListing> listings = new LinkedHashMap<>();

  Listing(Rotation rotation, Trust trust, OwnerId self, Consumer<Answer<List<JobListing>>> done) {
    super(rotation, done);
    this.trust = trust;
    this.self = self;
  }

  @Override
  void attempt(int gateway) {
    int turn = turn();
    ask(
        gateway,
        ClientRequest.newBuilder().setListJobs(ClientRequest.ListJobs.getDefaultInstance()).build(),
        PATIENCE_MS,
        reply -> read(gateway, turn, reply));
  }

  @Override
  Answer<List<JobListing>> giveUp(String lastTrouble) {
    return answered.isEmpty() ? new Answer.Unknown<>(lastTrouble) : merged();
  }

  private void read(int gateway, int turn, ClientReply reply) {
    expect(reply, reply.hasJobs());
    for (JobListing listing : reply.getJobs().getListingsList()) {
      JobCard card = listing.getCard();
      JobListing known = listings.get(card.getBody().getJobId());
      if (known == null || known.getState() == JobListing.State.RUNNING) {
        OwnerId signer =
            trust.signatures().signer(Statements.card(card.getBody()), card.getSignature()).owner();
        Malformed.unless(
            signer.equals(self) && listing.getState() != JobListing.State.UNRECOGNIZED,
            "a peer listed a job that is not yours");
        listings.put(card.getBody().getJobId(), listing);
      }
    }
    if (answered.isEmpty()) {
      rotation.prefer(gateway);
      allow(SECOND_OPINION_MS);
    }
    answered.set(gateway);
    if (answered.cardinality() > trust.charter().getBody().getLyingKeepers() || hasTriedAll()) {
      finish(merged());
    } else {
      moveOn(turn, "no other peer answers");
    }
  }

  private Answer<List<JobListing>> merged() {
    Comparator<JobListing> byAge =
        Comparator.comparingLong(listing -> listing.getCard().getBody().getCreatedMs());
    return new Answer.Got<>(listings.values().stream().sorted(byAge.reversed()).toList());
  }
}
