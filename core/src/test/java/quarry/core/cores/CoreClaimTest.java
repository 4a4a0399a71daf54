package quarry.core.cores;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.Predicate;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import quarry.core.cores.CoreClaim.OfJob;
import quarry.core.cores.CoreClaim.Running;
import quarry.core.identity.OwnerId;
import quarry.model.Hash;

/** The laws of pausing between jobs, on jobs drawn from few values, so that ties are common. */
class CoreClaimTest {
  private static final Predicate<OwnerId> IS_RICH = researcher(0)::equals;
  private static final long LONG_MS = 10_000;

  /** A small job may take a core from any larger one, but only until it is small no more. */
  @Property
  void twoJobsThatAreAlikeInSmallnessNeverPauseEachOther(
      @ForAll long seed, @ForAll boolean isSmall) {
    SplittableRandom random = new SplittableRandom(seed);
    OfJob one = job(random, isSmall);
    OfJob other = job(random, isSmall);
    assertThat(one.pauses(step(other, LONG_MS)) && other.pauses(step(one, LONG_MS))).isFalse();
  }

  @Property
  void aPriorityGainsNothingAgainstAnotherResearcher(@ForAll long seed, @ForAll boolean isSmall) {
    SplittableRandom random = new SplittableRandom(seed);
    Running step = step(job(random, false), LONG_MS);
    OfJob low = new OfJob(researcher(9), 0, micros(random), isSmall, IS_RICH);
    OfJob high = new OfJob(researcher(9), 5, low.attainedMicros(), isSmall, IS_RICH);
    assertThat(high.pauses(step)).isEqualTo(low.pauses(step));
  }

  @Property
  void aShortStepPausesOnlyForASmallJob(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Running step = new Running(researcher(random.nextInt(3)), 0, 0, 100, 60_000_000, 0);
    assertThat(job(random, false).pauses(step)).isFalse();
    assertThat(job(random, true).pauses(step)).isTrue();
  }

  private static OfJob job(SplittableRandom random, boolean isSmall) {
    return new OfJob(
        researcher(random.nextInt(3)), random.nextInt(2), micros(random), isSmall, IS_RICH);
  }

  private static long micros(SplittableRandom random) {
    return 1_000_000L * random.nextInt(8);
  }

  private static Running step(OfJob job, long ranMs) {
    return new Running(job.researcher(), 0, job.priority(), ranMs, job.attainedMicros(), 0);
  }

  private static OwnerId researcher(int number) {
    return new OwnerId(new Hash(number, 0, 0, 0));
  }
}
