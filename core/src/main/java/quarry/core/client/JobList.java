package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Trust;
import quarry.wire.JobListing;
import quarry.wire.ListPart;

/** Gets a researcher's jobs, the newest first, one part of the list after another. */
final class JobList {
  private final GatewayRotation gatewayRotation;
  private final Trust trust;
  private final Identity self;
  private final Iterator<OwnerId> earlierKeys;
  private final Consumer<Answer<List<JobListing>>> done;
  private final Map<ByteString, JobListing> listings = new LinkedHashMap<>();

  JobList(
      GatewayRotation gatewayRotation,
      Trust trust,
      Identity self,
      Consumer<Answer<List<JobListing>>> done) {
    this.gatewayRotation = gatewayRotation;
    this.trust = trust;
    this.self = self;
    earlierKeys = self.earlierKeys().iterator();
    this.done = done;
  }

  void read(ListPart part) {
    new JobListFetch(gatewayRotation, trust, self, part, listings, answer -> heard(part, answer))
        .start(GatewayRetry.LIMIT_MS);
  }

  private void heard(ListPart part, Answer<Integer> answer) {
    switch (answer) {
      case Answer.Got<Integer>(Integer splits) when splits > part.getSplits() ->
          read(part.toBuilder().setSplits(splits).setNumber(0).build());
      case Answer.Got<Integer> _ when part.getNumber() + 1 < 1 << part.getSplits() ->
          read(part.toBuilder().setNumber(part.getNumber() + 1).build());
      case Answer.Got<Integer> _ when earlierKeys.hasNext() && !part.hasSinceMs() ->
          read(
              part.toBuilder()
                  .clearSplits()
                  .clearNumber()
                  .setEarlierKey(earlierKeys.next().bytes())
                  .build());
      case Answer.Got<Integer> _ -> done.accept(new Answer.Got<>(newestFirst()));
      case Answer.Refused<Integer> no -> done.accept(new Answer.Refused<>(no.reason()));
      case Answer.Unknown<Integer> no -> done.accept(new Answer.Unknown<>(no.reason()));
    }
  }

  private List<JobListing> newestFirst() {
    Comparator<JobListing> byAge =
        Comparator.comparingLong(listing -> listing.getCard().getBody().getCreatedMs());
    return listings.values().stream().sorted(byAge.reversed()).toList();
  }
}
