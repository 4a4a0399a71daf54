package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.ChildJvm;

class HeapTrimmerTest {
  /** Prints the heap's greatest size under churn, its size when full, and its size once idle. */
  static final class Churn {
    private static final int BLOCKS_PER_MIB = 64;

    public static void main(String[] args) {
      AtomicLong nanos = new AtomicLong();
      HeapTrimmer trimmer =
          new HeapTrimmer(() -> nanos.addAndGet(Long.getLong("starved")), () -> 0);
      Deque<byte[]> live = new ArrayDeque<>();
      long peakMiB = 0;
      for (int mib = 0; mib < 300; mib++) {
        keep(live, 1, 10);
        peakMiB = Math.max(peakMiB, heapMiB());
        trimmer.look();
      }
      System.out.println(peakMiB);
      keep(live, 100, 100);
      trimmer.look();
      System.out.println(heapMiB());
      live.clear();
      for (int minute = 0; minute < 20; minute++) {
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        trimmer.look();
      }
      System.out.println(heapMiB());
    }

    private static void keep(Deque<byte[]> live, int newMiB, int keptMiB) {
      for (int i = 0; i < newMiB * BLOCKS_PER_MIB; i++) {
        live.add(new byte[(1 << 20) / BLOCKS_PER_MIB]);
        if (live.size() > keptMiB * BLOCKS_PER_MIB) {
          live.remove();
        }
      }
    }

    private static long heapMiB() {
      return Runtime.getRuntime().totalMemory() >> 20;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000_000})
  void theHeapFollowsWhatIsLiveAndNotWhatHasPassedThrough(long pauseNanos) throws Exception {
    List<String> flags = new ArrayList<>(HeapTrimmer.JVM_FLAGS);
    flags.addAll(List.of("-Xmx1g", "-Xlog:disable", "-Dstarved=" + pauseNanos));
    List<Integer> mib = ChildJvm.run(flags, Churn.class).stream().map(Integer::valueOf).toList();
    assertThat(mib.get(0)).as("after 300 MiB, of which 10 were live at a time").isLessThan(150);
    assertThat(mib.get(1)).as("with 100 MiB live").isGreaterThan(100);
    assertThat(mib.get(2)).as("20 minutes after they died").isLessThan(32);
  }
}
