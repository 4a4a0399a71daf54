package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.collect.ImmutableList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import kotlin.collections.CollectionsKt;
import org.apache.commons.math3.special.Gamma;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The unchanged classes, run as plain Java, are the oracle. */
class OrdinaryJavaTest {
  @TestFactory
  List<DynamicTest> ordinaryCodeGivesWhatItGivesInPlainJava() throws Exception {
    String source = Jobs.resource("ordinary.java.txt");
    Map<String, byte[]> classes = Jobs.compile(source);
    return compare(source, Jobs.plain(classes), Jobs.load(Jobs.jar(classes)));
  }

  @TestFactory
  List<DynamicTest> commonsMathRunsFromTheJobsJar() throws Exception {
    String source = Jobs.resource("commons-math.java.txt");
    Map<String, byte[]> classes = Jobs.compile(source);
    classes.putAll(Jobs.libraryOf(Gamma.class));
    JobCode code = Jobs.load(Jobs.jar(classes));
    List<DynamicTest> tests = compare(source, Jobs.plain(classes), code);
    tests.add(
        dynamicTest(
            "a forbidden call in the library fails only the step that gets there",
            () ->
                assertThat(Jobs.run(code, "clock").text())
                    .startsWith("FORBIDDEN: org.apache.commons.math3.random.")
                    .contains("System.currentTimeMillis")));
    tests.add(
        dynamicTest(
            "the library's exception is the step's failure",
            () ->
                assertThat(Jobs.run(code, "reversed bounds").text())
                    .startsWith("org.apache.commons.math3.exception.NumberIsTooLargeException")));
    return tests;
  }

  @TestFactory
  List<DynamicTest> collectionLibrariesRunFromTheJobsJar() throws Exception {
    String source = Jobs.resource("collections.java.txt");
    Map<String, byte[]> classes = Jobs.compile(source);
    for (Class<?> library : List.of(ImmutableList.class, IntArrayList.class, CollectionsKt.class)) {
      classes.putAll(Jobs.libraryOf(library));
    }
    JobCode code = Jobs.load(Jobs.jar(classes));
    List<DynamicTest> tests = compare(source, Jobs.plain(classes), code);
    tests.add(
        dynamicTest(
            "no listed cache lets a task change a library's static object",
            () -> {
              assertThat(Jobs.run(code, "lazy").text())
                  .contains("Job.UNMARKED, which is read-only");
              assertThat(Jobs.run(code, "write").text())
                  .contains("Job.SQUARES, which is read-only");
            }));
    for (String name : Jobs.cases(source)) {
      tests.add(
          dynamicTest(
              name + ", among other tasks",
              () ->
                  assertThat(Jobs.runAmongOthers(code, name, Jobs.FUEL).text())
                      .isEqualTo(Jobs.run(code, name).text())));
    }
    return tests;
  }

  private static List<DynamicTest> compare(
      String source, Function<String, Object> plain, JobCode code) {
    List<DynamicTest> tests = new ArrayList<>();
    for (String name : Jobs.cases(source)) {
      tests.add(
          dynamicTest(
              name,
              () -> {
                Jobs.Run first = Jobs.run(code, name);
                assertThat(first.text()).as(name).isEqualTo(String.valueOf(plain.apply(name)));
                assertThat(Jobs.run(code, name)).as("a second step of " + name).isEqualTo(first);
              }));
    }
    assertThat(tests).hasSizeGreaterThan(10);
    return tests;
  }
}
