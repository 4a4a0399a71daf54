package quarry.core.keepers.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.keepers.record.ListParts;
import quarry.core.keepers.storage.JobListIndex;
import quarry.core.keepers.storage.KeeperContext;
import quarry.model.Malformed;
import quarry.wire.Busy;
import quarry.wire.ClientReply;
import quarry.wire.JobListing;
import quarry.wire.KeepersMessage;
import quarry.wire.ListPart;

/**
 * A gateway merges the lists that several peers hold of one researcher's jobs, or of a part of
 * them.
 */
final class ListInquiry {
  private static final long RESEND_MS = 600;

  private final KeeperContext keeperContext;
  private final GatewayRequest gatewayRequest;
  private final OwnerId researcher;
  private final KeepersMessage.ListAsk ask;
  private final List<PeerId> silent;
  private final List<PeerId> holders;
  private final List<PeerId> standIns = new ArrayList<>();
  private final Map<ByteString, JobListing> listings = new LinkedHashMap<>();

  /** How many holders are not waited for. */
  private int spared;

  ListInquiry(
      KeeperContext keeperContext,
      GatewayRequest gatewayRequest,
      long number,
      OwnerId researcher,
      ListPart part) {
    this.keeperContext = keeperContext;
    this.gatewayRequest = gatewayRequest;
    this.researcher = researcher;
    ask =
        KeepersMessage.ListAsk.newBuilder()
            .setCall(number)
            .setOwnerKey(researcher.bytes())
            .setPart(part)
            .build();
    holders = keeperContext.listHolders(researcher);
    silent = new ArrayList<>(holders);
    // An acknowledged job's line is with one holder more than that.
    spared = part.hasSinceMs() ? keeperContext.charter().getLyingKeepers() : 0;
  }

  void begin() {
    ask(silent);
    if (ask.getPart().hasSinceMs()) {
      gatewayRequest.after(SaveInquiry.LISTING_WAIT_MS, this::hurry);
    }
    gatewayRequest.after(RESEND_MS, this::askAgain);
    gatewayRequest.after(2 * RESEND_MS, this::answer);
  }

  void receive(PeerId from, KeepersMessage.ListTell tell) {
    if (!silent.contains(from) && !standIns.remove(from)) {
      return;
    }
    ListParts.requireSplits(tell.getSplits());
    Malformed.unless(
        tell.getListingsCount() <= ListParts.mostLines(ask.getPart()), "a list is too long");
    if (ListParts.needsMore(ask.getPart(), tell.getSplits())) {
      gatewayRequest.answer(
          ClientReply.newBuilder()
              .setJobs(ClientReply.Jobs.newBuilder().setSplits(tell.getSplits())));
      return;
    }
    for (JobListing listing : tell.getListingsList()) {
      ByteString id = listing.getCard().getBody().getJobId();
      JobListing known = listings.get(id);
      if (known == null || JobListIndex.rankOf(listing) > JobListIndex.rankOf(known)) {
        JobListIndex.verify(listing, keeperContext.signatures());
        Malformed.unless(JobListIndex.ownerOf(listing).equals(researcher), "a list is another's");
        listings.put(id, listing);
      }
    }
    silent.remove(from);
    if (silent.size() <= spared) {
      answer();
    }
  }

  /** A submission waits no longer to read a line than it does to write one. */
  private void hurry() {
    spared = holders.size() - keeperContext.charter().getLyingKeepers() - 1;
    if (silent.size() <= spared) {
      answer();
    }
  }

  /** Those that answer may have been away, and only the silent and the next peers have the news. */
  private void askAgain() {
    standIns.addAll(keeperContext.closestToList(researcher, 2 * holders.size()));
    standIns.removeAll(holders);
    ask(silent);
    ask(standIns);
  }

  private void ask(List<PeerId> peers) {
    peers.forEach(peer -> keeperContext.send(peer, KeepersMessage.newBuilder().setListAsk(ask)));
  }

  private void answer() {
    if (holders.size() - silent.size() <= keeperContext.charter().getLyingKeepers()) {
      gatewayRequest.busy(
          Busy.Cause.TOO_FEW_PEERS, "too few of the peers that hold your list answer");
      return;
    }
    gatewayRequest.answer(
        ClientReply.newBuilder()
            .setJobs(ClientReply.Jobs.newBuilder().addAllListings(listings.values())));
  }
}
