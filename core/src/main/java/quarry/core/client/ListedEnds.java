package quarry.core.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import quarry.core.kernel.Clock;
import quarry.model.Hash;
import quarry.wire.JobListing;

/**
 * Fetches the records behind a list's unverified ends, the first lines first. Any member can post a
 * line with any state, so agreement among the list's holders would prove nothing.
 */
final class ListedEnds {
  private static final int AT_ONCE = 16;

  private final List<JobListing> listings;
  private final BiConsumer<Hash, Consumer<Answer<JobStatus>>> status;
  private final Consumer<List<JobListing>> done;
  private final Queue<Integer> unasked = new ArrayDeque<>();
  private Clock.Timer limit = () -> {};
  private int asking;
  private boolean isOver;

  ListedEnds(
      List<JobListing> listings,
      BiConsumer<Hash, Consumer<Answer<JobStatus>>> status,
      Consumer<List<JobListing>> done) {
    this.listings = new ArrayList<>(listings);
    this.status = status;
    this.done = done;
    IntStream.range(0, listings.size())
        .filter(line -> listings.get(line).getUnverified())
        .forEach(unasked::add);
  }

  /** The lines that it has not settled by the limit keep their mark. */
  void verify(Clock clock, long limitMs) {
    limit = clock.after(limitMs, this::end);
    clock.after(0, this::proceed);
  }

  private void proceed() {
    while (!isOver && asking < AT_ONCE && !unasked.isEmpty()) {
      int line = unasked.remove();
      asking++;
      status.accept(SeenEnds.idOf(listings.get(line)), answer -> take(line, answer));
    }
    if (asking == 0) {
      end();
    }
  }

  private void take(int line, Answer<JobStatus> answer) {
    asking--;
    if (answer instanceof Answer.Got<JobStatus>(JobStatus found)) {
      JobListing.Builder listing = listings.get(line).toBuilder();
      listings.set(line, listing.setState(found.chain().state()).clearUnverified().build());
    }
    proceed();
  }

  private void end() {
    if (!isOver) {
      isOver = true;
      limit.cancel();
      done.accept(List.copyOf(listings));
    }
  }
}
