package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.Trust;
import quarry.core.keepers.record.ListParts;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.ListPart;

/**
 * While keepers are sought for a job, looks for one of the same name whose date is no earlier. A
 * name means the latest date, and another machine's clock may be ahead of this one's.
 */
final class LastOfName {
  private final ListPart part;
  private final Map<ByteString, JobListing> listings = new LinkedHashMap<>();
  private @Nullable Answer<Integer> fetched;
  private @Nullable Consumer<Answer<Optional<JobCard>>> waiter;

  LastOfName(String name, long dateMs) {
    part = ListPart.newBuilder().setMatching(name).setSinceMs(dateMs).build();
  }

  void seek(GatewayRotation rotation, Trust trust, Identity self, long limitMs) {
    if (part.getMatching().isEmpty()) {
      take(new Answer.Got<>(0));
    } else {
      new JobListFetch(rotation, trust, self, part, listings, this::take).start(limitMs);
    }
  }

  /** Calls back once, and at once if the search is over. */
  void await(Consumer<Answer<Optional<JobCard>>> done) {
    if (fetched == null) {
      waiter = done;
    } else {
      done.accept(fetched.map(_ -> newest()));
    }
  }

  private void take(Answer<Integer> answer) {
    fetched = answer;
    if (waiter != null) {
      await(waiter);
    }
  }

  private Optional<JobCard> newest() {
    return listings.values().stream()
        .map(JobListing::getCard)
        .filter(card -> ListParts.isNamed(card.getBody(), part.getMatching()))
        .max(Comparator.comparingLong(card -> card.getBody().getCreatedMs()));
  }
}
