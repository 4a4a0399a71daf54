package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.commons.math3.special.Gamma;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewrittenTest {
  /** A field that the bytes lacked would make a worker differ from one that rewrites for itself. */
  @ParameterizedTest
  @ValueSource(strings = {"commons-math.java.txt", "programs.java.txt", "applications.java.txt"})
  void itsBytesHoldEveryField(String source) throws Exception {
    Map<String, byte[]> classes = Jobs.compile(Jobs.resource(source));
    classes.putAll(Jobs.libraryOf(Gamma.class));
    classes.putAll(Jobs.libraryOf(ImmutableList.class));
    byte[] jar = Jobs.jar(classes);

    Rewritten made =
        Jobs.onStepThread(() -> Rewritten.of(jar, ByteBuffer.wrap(Rewritten.termsOf(Map.of()))));
    Rewritten read = Rewritten.parse(ByteBuffer.wrap(made.toBytes())).orElseThrow();

    for (var field : Rewritten.class.getDeclaredFields()) {
      field.setAccessible(true);
      if (field.getName().equals("classFiles")) {
        made.classFiles.forEach(
            (name, file) -> assertThat(read.classFiles.get(name)).isEqualTo(file));
      } else {
        assertThat(field.get(read)).as(field.getName()).isEqualTo(field.get(made));
      }
    }
    assertThat(read.classFiles.keySet()).containsExactlyElementsOf(made.classFiles.keySet());
  }
}
