package quarry.core.checks;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.checks.Specimens.Case;
import quarry.core.identity.Person;
import quarry.core.job.Job;
import quarry.wire.Specimen;

/**
 * What a keeper holds of one job's specimens: one for each convict, and one for each outbreak. So a
 * liar can take the place of no lie but its own.
 */
public final class JobSpecimens {
  /** Every voter must run them all. A job with so many is done again instead. */
  static final int MAX_LIES = 16;

  private final Job job;
  private final Specimens specimens;
  private final LargeItems largeItems;
  private final Runnable onChange;
  private final Map<Person, Case> lies = new LinkedHashMap<>(0);
  private final Map<Integer, Case> outbreaks = new TreeMap<>();

  JobSpecimens(Job job, Specimens specimens, LargeItems largeItems, Runnable onChange) {
    this.job = job;
    this.specimens = specimens;
    this.largeItems = largeItems;
    this.onChange = onChange;
  }

  public List<Specimen> all() {
    return cases().map(Case::specimen).toList();
  }

  public boolean mayLackSome() {
    return lies.size() >= MAX_LIES;
  }

  public void close() {
    specimens.drop(job, this);
  }

  Stream<Case> cases() {
    return Stream.concat(outbreaks.values().stream(), lies.values().stream())
        .filter(specimens::stands);
  }

  void hear(Case next) {
    if (add(next)) {
      onChange.run();
    }
  }

  boolean add(Case next) {
    boolean isNews = next.isOutbreak() && supersedes(next, outbreaks.get(next.outbreak()));
    if (isNews) {
      outbreaks.put(next.outbreak(), next);
    }
    lies.values().retainAll(cases().filter(specimens::mayShowMore).toList());
    if (!specimens.mayShowMore(next) || (mayLackSome() && !lies.containsKey(next.convict()))) {
      return isNews;
    }
    Case shortened = next.with(largeItems.shortened(next.specimen()));
    isNews = supersedes(shortened, lies.get(next.convict()));
    if (isNews) {
      lies.put(next.convict(), shortened);
    }
    return isNews;
  }

  /** As on the board, whose specimens the voters have run. Anyone can take an item out of one. */
  private static boolean supersedes(Case next, @Nullable Case known) {
    return known == null
        || known.rank() < next.rank()
        || (known.rank() == next.rank() && known.isLarge() && !next.isLarge());
  }
}
