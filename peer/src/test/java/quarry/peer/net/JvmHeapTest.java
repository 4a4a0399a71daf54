package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.core.kernel.Heap;

class JvmHeapTest {
  private long liveBytes;
  private long garbageBytes;
  private long nowNanos;
  private int collections;
  private final Heap heap =
      new JvmHeap(1000, () -> liveBytes + garbageBytes, this::collect, () -> nowNanos);

  @Test
  void garbageRefusesNothing() {
    liveBytes = 300;
    for (int i = 0; i < 3; i++) {
      garbageBytes = 650;
      assertThat(heap.hasRoom(Heap.Use.LARGE_GRAPH, 100)).isTrue();
    }
  }

  @Test
  void aFullHeapIsSeldomCollectedAndStillServesChecks() {
    liveBytes = 590;
    for (int i = 0; i < 100; i++) {
      assertThat(heap.hasRoom(Heap.Use.LARGE_GRAPH, 20)).isFalse();
      assertThat(heap.hasRoom(Heap.Use.CHECK, 170)).isTrue();
    }
    assertThat(collections).isOne();

    garbageBytes = liveBytes;
    liveBytes = 0;
    nowNanos += 1_000_000_000;
    assertThat(heap.hasRoom(Heap.Use.LARGE_GRAPH, 20)).isTrue();
  }

  private void collect() {
    garbageBytes = 0;
    collections++;
  }
}
