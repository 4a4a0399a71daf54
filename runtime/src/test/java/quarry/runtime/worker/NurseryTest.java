package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.runtime.ChildJvm;

class NurseryTest {
  /** Prints the size of the young generation after each event. */
  static final class Events {
    /** About what a worker holds. */
    static final byte[] LIVE = new byte[4 << 20];

    public static void main(String[] args) {
      ArrayDeque<Runnable> timers = new ArrayDeque<>();
      Nursery nursery = new Nursery(timers::add);
      System.gc();
      nursery.allocated(1 << 20, 1);
      print();
      nursery.allocated(1 << 30, 1);
      print();
      nursery.allocated(1 << 30, 64);
      print();
      timers.remove().run();
      System.gc();
      print();
      timers.remove().run();
      print();
    }

    private static void print() {
      System.out.println(
          ManagementFactory.getMemoryPoolMXBeans().stream()
                  .filter(pool -> pool.getName().equals("Eden Space"))
                  .mapToLong(pool -> pool.getUsage().getCommitted())
                  .sum()
              >> 20);
    }
  }

  /** A busy worker's caches fill, and its heap is once nearly full. */
  static final class LongBusy {
    static final List<byte[]> HELD = new ArrayList<>();

    public static void main(String[] args) {
      ArrayDeque<Runnable> timers = new ArrayDeque<>();
      new Nursery(timers::add).allocated(1 << 30, 1);
      for (int i = 0; i < 500; i++) {
        HELD.add(new byte[1 << 20]);
      }
      HELD.subList(30, HELD.size()).clear();
      System.gc();
      timers.remove().run();
      for (int i = 0; i < 5; i++) {
        System.gc();
      }
      Events.print();
    }
  }

  /** One step runs, and now and then a second beside it. */
  static final class Overlaps {
    public static void main(String[] args) {
      Nursery nursery = new Nursery(_ -> {});
      nursery.allocated(1 << 30, 1);
      Events.print();
      for (int i = 0; i < 1000; i++) {
        nursery.allocated(3 << 20, i % 10 == 0 ? 2 : 1);
      }
      Events.print();
    }
  }

  @Test
  void theYoungGenerationDoesNotGrowWithTheLengthOfAJob() throws Exception {
    List<Integer> mib = edenSizes(Overlaps.class);
    assertThat(mib.get(1)).isEqualTo(mib.get(0)).isGreaterThan(8);
  }

  @Test
  void theYoungGenerationDoesNotGrowWithWhatIsLive() throws Exception {
    assertThat(edenSizes(LongBusy.class)).singleElement().matches(mib -> mib > 25 && mib < 128);
  }

  private static List<Integer> edenSizes(Class<?> main) throws Exception {
    List<String> flags = new ArrayList<>(HeapTrimmer.JVM_FLAGS);
    flags.addAll(List.of("-Xmx1g", "-XX:NewSize=5m", "-Xlog:disable"));
    return ChildJvm.run(flags, main).stream().map(Integer::valueOf).toList();
  }

  @Test
  void theYoungGenerationIsLargeOnlyWhileStepsAllocate() throws Exception {
    List<Integer> mib = edenSizes(Events.class);
    assertThat(mib.get(0)).as("after a little").isLessThan(8);
    assertThat(mib.get(1)).as("with one busy step").isBetween(25, 128);
    assertThat(mib.get(2)).as("with many").isBetween(mib.get(1) + 1, 256);
    assertThat(mib.get(3)).as("after another full collection").isGreaterThan(mib.get(2) / 2);
    assertThat(mib.get(4)).as("once they have stopped").isLessThan(8);
  }
}
