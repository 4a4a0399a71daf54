package quarry.runtime.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TableTest {
  private static final int WORDS = 4;

  /** Small values and notes, as real ones are, in every mixture that a race could leave. */
  @Test
  void anEntryOfWordsFromTwoWritesGivesNoFalseValue() {
    SplittableRandom random = new SplittableRandom(1);
    int found = 0;
    for (int pair = 0; pair < 5_000; pair++) {
      long high = random.nextLong();
      long low = random.nextLong();
      long value = random.nextInt(16);
      long[] own = written(high, low, value, random);
      long[] other = written(random.nextLong(), random.nextLong(), random.nextInt(16), random);
      for (int mixture = 0; mixture < 1 << WORDS; mixture++) {
        long[] words = own.clone();
        for (int word = 0; word < WORDS; word++) {
          words[word] = (mixture >> word & 1) == 0 ? own[word] : other[word];
        }
        Table.Cursor reader = cursorOn(words);
        if (reader.find(high, low)) {
          assertThat(reader.value).isEqualTo(value);
          found++;
        }
      }
    }
    assertThat(found).isGreaterThanOrEqualTo(5_000);
  }

  private static long[] written(long high, long low, long value, SplittableRandom random) {
    long[] bucket = new long[2 * WORDS];
    cursorOn(bucket).put(high, low, value, 0, 0, 1L << random.nextInt(16));
    return bucket;
  }

  private static Table.Cursor cursorOn(long[] bucket) {
    MemorySegment words = MemorySegment.ofArray(bucket);
    return new Table(words, words.byteSize()).cursor();
  }
}
