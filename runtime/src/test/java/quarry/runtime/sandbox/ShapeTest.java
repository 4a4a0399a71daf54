package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import quarry.runtime.job.TestJobs;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.Shape;

class ShapeTest {
  @Test
  void aRecordIsReadAndBuiltWithoutItsAuthorsCode() throws Refusal {
    JobCode code =
        Jobs.load(
            "return R.class;",
            "record R(int a, String b) { R { for (;a != 0;) {} } public int a() { throw new Error(); } }");
    Shape shape = Shape.of(TestJobs.classNamed(code, "Job$R"));
    assertThat(shape.read(shape.build(new Object[] {7, "x"}))).containsExactly(7, "x");
    assertThatIllegalArgumentException().isThrownBy(() -> shape.build(new Object[] {"7", "x"}));
    assertThatIllegalArgumentException().isThrownBy(() -> shape.build(new Object[] {null, "x"}));
    assertThat(code.classes()).doesNotContain(String.class);
  }

  @Test
  void aLambdaIsANamedRecordOfItsCaptures() throws Refusal {
    JobCode code =
        Jobs.load(
            "long n = name.length(); Supplier<Object> s = () -> name.repeat((int) n); return s;",
            "");
    Class<?> lambda = TestJobs.classNamed(code, "Job$$Lambda$0");
    assertThat(Shape.isLambda(lambda)).isTrue();
    Object value =
        Jobs.onStepThread(() -> {
          code.installMeter(Jobs::outOfFuel, _ -> {}).begin(Jobs.FUEL);
          Object[] captures = Shape.of(lambda).read(Jobs.instantiate(code.mainClass()).apply("ab"));
          assertThat(captures).containsExactly("ab", 2L);
          return ((Supplier<?>) Shape.of(lambda).build(new Object[] {"c", 3L})).get();
        });
    assertThat(value).isEqualTo("ccc");
  }
}
