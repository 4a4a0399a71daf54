package quarry.runtime.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;
import quarry.wire.Payload;

class InputCacheTest {
  private final InputCache cache = new InputCache();

  private WeakReference<Object> readTwice(Payload root) {
    cache.wholeFile(root, "file", 10);
    return new WeakReference<>(cache.wholeFile(root, "file", 10));
  }

  @Test
  void aFileThatIsReadAgainStaysOnlyAsLongAsItsJob() {
    Payload gone = Payload.newBuilder().setSize(1).build();
    WeakReference<Object> ofGone = readTwice(gone);
    WeakReference<Object> ofRunning = readTwice(Payload.newBuilder().setSize(2).build());
    cache.release(gone);
    System.gc();
    assertThat(ofGone.get()).isNull();
    assertThat(ofRunning.get()).isNotNull();
  }
}
