package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.runtime.ChildJvm;

class MemoryGaugeTest {
  /** Prints whether a task of 40 MiB crowds a heap in which another has made 140. */
  static final class Tasks {
    public static void main(String[] args) {
      List<byte[]> earlier = new ArrayList<>();
      for (int mib = 0; mib < 140; mib++) {
        earlier.add(new byte[1 << 20]);
      }
      if (args[0].equals("dropped")) {
        earlier.clear();
      }
      MemoryGauge gauge = new MemoryGauge(_ -> {});
      earlier.add(new byte[40 << 20]);
      System.out.println(gauge.news(0).getCrowds() + " " + earlier.size());
    }
  }

  @Test
  void whatIsLiveCrowdsAHeapAndGarbageDoesNot() throws Exception {
    List<String> flags = List.of("-Xms256m", "-Xmx256m", "-Xmn8m");
    assertThat(ChildJvm.run(flags, Tasks.class, "dropped")).containsExactly("false 1");
    assertThat(ChildJvm.run(flags, Tasks.class, "kept")).containsExactly("true 141");
  }
}
