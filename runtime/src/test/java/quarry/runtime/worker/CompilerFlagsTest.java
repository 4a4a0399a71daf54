package quarry.runtime.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

class CompilerFlagsTest {
  /** The JVM says nothing of a flag that names no method. */
  @Test
  void eachSeamIsAMethod() throws ClassNotFoundException {
    for (String seam : CompilerFlags.SEAMS) {
      String[] names = seam.split("::", 2);
      assertThat(Class.forName("quarry.runtime." + names[0]).getDeclaredMethods())
          .extracting(Method::getName)
          .as(seam)
          .contains(names[1]);
    }
  }
}
