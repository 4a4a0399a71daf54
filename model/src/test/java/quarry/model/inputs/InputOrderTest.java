package quarry.model.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Each client adds inputs in an order of its own, and a job may be resumed through another. */
class InputOrderTest {
  @Test
  void theSameInputsMakeTheSameTreeInAnyOrder() throws IOException {
    assertThat(packed("y", "b", "k").tree()).isEqualTo(packed("b", "k", "y").tree());
  }

  private static InputData packed(String... names) throws IOException {
    InputPacker packer = new InputPacker();
    for (String name : names) {
      packer.add(name, ByteString.copyFromUtf8("the bytes of " + name));
    }
    return packer.pack(InputPacker.Progress.NONE);
  }
}
