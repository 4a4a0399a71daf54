package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import quarry.runtime.sandbox.Corpus.Judgement;
import quarry.runtime.sandbox.Corpus.Marking;
import quarry.runtime.sandbox.Programs.Sample;

/**
 * A generated job has the oracle's value or fails at a line, with its static state marked and
 * without. {@code -Dplain.programs} and {@code -Dplain.seed} set how many, and the first.
 */
class PlainJavaTest {
  private static final int PROGRAMS = Integer.getInteger("plain.programs", 150);
  private static final long FIRST_SEED = Long.getLong("plain.seed", 0);

  /** So many share a source file, and each of them loads a class that lists all the others. */
  private static final int BATCH = 25;

  private static final String IMPORTS =
      "import java.math.*; import java.nio.*; import java.util.*; import java.util.function.*;"
          + " import java.util.concurrent.atomic.*; import java.util.stream.*; import quarry.api.*;";

  @TestFactory
  Stream<DynamicTest> staticState() {
    return testsOf(new StaticPrograms());
  }

  @TestFactory
  Stream<DynamicTest> tablesThatLookLikeMemos() {
    return testsOf(new MemoPrograms());
  }

  @TestFactory
  Stream<DynamicTest> sharedObjects() {
    return testsOf(new SharingPrograms());
  }

  private Stream<DynamicTest> testsOf(Programs programs) {
    return IntStream.iterate(0, done -> done < PROGRAMS, done -> done + BATCH)
        .boxed()
        .flatMap(done -> testsOf(programs, FIRST_SEED + done, Math.min(BATCH, PROGRAMS - done)));
  }

  private Stream<DynamicTest> testsOf(Programs programs, long first, int count) {
    Map<String, Sample> samples = new TreeMap<>();
    var text = new StringBuilder(IMPORTS + " public class Job {\n");
    for (long seed = first; seed < first + count; seed++) {
      Sample sample = programs.next(new SplittableRandom(seed));
      samples.put("Seed" + seed, sample);
      text.append("=== Seed%d\n%s\n".formatted(seed, sample.members()));
    }
    Corpus corpus = new Corpus(text.toString());
    return samples.keySet().stream()
        .flatMap(name ->
            Arrays.stream(Marking.values())
                .filter(marking -> corpus.changes(name, marking))
                .map(marking ->
                    dynamicTest(
                        name + " " + marking,
                        () -> check(corpus, name, marking, samples.get(name)))));
  }

  private static void check(Corpus corpus, String name, Marking marking, Sample sample)
      throws IOException {
    String title = name + " " + marking + "\n" + sample.members();
    Judgement found = corpus.judge(name, marking, title);
    assertThat(found.verdict())
        .as("%s\n%s", title, found.detail())
        .isNotIn(Verdict.OPEN, Verdict.DIFFERS);
    if (marking == Marking.UNMARKED ? sample.mustRun() : sample.mustRunMarked()) {
      assertThat(found.verdict()).as("%s\n%s", title, found.detail()).isEqualTo(Verdict.VALUE);
    }
  }
}
