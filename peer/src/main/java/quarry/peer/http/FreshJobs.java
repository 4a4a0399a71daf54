package quarry.peer.http;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quarry.wire.JobCard;
import quarry.wire.JobListing;

/**
 * The jobs that were just saved here. If the holders of a list are slow, a job is acknowledged
 * before it is listed, and until then its name would find nothing, or an older job.
 */
final class FreshJobs {
  private static final int MAX_KEPT = 1_000;
  private static final long KEPT_NANOS = Duration.ofMinutes(1).toNanos();

  private record Added(JobCard card, long atNanos) {}

  private final LinkedHashMap<ByteString, Added> cards = new LinkedHashMap<>();

  synchronized void add(JobCard card) {
    cards.put(card.getBody().getJobId(), new Added(card, System.nanoTime()));
    if (cards.size() > MAX_KEPT) {
      cards.pollFirstEntry();
    }
  }

  synchronized boolean hasName(String name) {
    return !name.isEmpty() && fresh().anyMatch(card -> card.getBody().getName().equals(name));
  }

  /** The grid's list and those that it lacks, the newest first. */
  synchronized List<JobListing> addedTo(List<JobListing> listed) {
    Map<ByteString, JobListing> all = new LinkedHashMap<>();
    JobListing.Builder running = JobListing.newBuilder().setState(JobListing.State.RUNNING);
    Stream.concat(listed.stream(), fresh().map(card -> running.setCard(card).build()))
        .forEach(job -> all.putIfAbsent(job.getCard().getBody().getJobId(), job));
    return all.values().stream()
        .sorted(Comparator.comparingLong(job -> -job.getCard().getBody().getCreatedMs()))
        .toList();
  }

  private Stream<JobCard> fresh() {
    long nowNanos = System.nanoTime();
    return cards.values().stream()
        .filter(it -> nowNanos - it.atNanos() <= KEPT_NANOS)
        .map(Added::card);
  }
}
