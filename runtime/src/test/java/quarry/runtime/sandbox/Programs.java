package quarry.runtime.sandbox;

import java.util.List;
import java.util.random.RandomGenerator;

/** Writes random jobs for {@link PlainJavaTest}. */
interface Programs {
  /**
   * One job. Its value must not show what Java leaves open, such as the order of a hash table.
   *
   * @param members the body of a {@code record Name() implements Task<String>}, with its {@code
   *     run}
   * @param mustRun whether the manual says that it runs. Any other may also fail at a line.
   * @param mustRunMarked the same, once all its static fields are {@code @PerTask}
   */
  record Sample(String members, boolean mustRun, boolean mustRunMarked) {
    Sample(String members, boolean mustRun) {
      this(members, mustRun, mustRun);
    }
  }

  Sample next(RandomGenerator random);

  static <T> T pick(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
