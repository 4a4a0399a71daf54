package quarry.wasm;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Programs that must end as gcc's build does. Any argument leaves out the call in question. */
class LibraryDifferencesTest {
  private static final Path PROGRAMS = Tools.ROOT.resolve("wasm/src/test/programs/differences");

  @TempDir Path folder;

  @Test
  void localTimeWorks() throws Exception {
    assertLikeNative("localtime.c");
  }

  @Test
  void aDateWithNoZoneIsFormatted() throws Exception {
    assertLikeNative("zonename.c");
  }

  @Test
  @ExpectedToFail(
      value = "it writes at the end of its buffer",
      withExceptions = AssertionError.class)
  void aStreamWritesWhereItStoppedReading() throws Exception {
    assertLikeNative("update.cpp");
  }

  @Test
  @ExpectedToFail(value = "it gives nothing", withExceptions = AssertionError.class)
  void readsomeReadsAFile() throws Exception {
    assertLikeNative("readsome.cpp");
  }

  @Test
  @ExpectedToFail(value = "polar gives NaN", withExceptions = AssertionError.class)
  void aComplexNumberMayHaveANegativeAmplitude() throws Exception {
    assertLikeNative("polar.cpp");
  }

  @Test
  @ExpectedToFail(value = "the width goes to the next item", withExceptions = AssertionError.class)
  void aWidthPadsABool() throws Exception {
    assertLikeNative("width.cpp");
  }

  @Test
  @ExpectedToFail(
      value = "strptime leaves the month and day at 0",
      withExceptions = AssertionError.class)
  void aDayOfTheYearGivesTheDate() throws Exception {
    assertLikeNative("dayofyear.c");
  }

  @Test
  @ExpectedToFail(value = "TZ is ignored", withExceptions = AssertionError.class)
  void aTimeZoneCounts() throws Exception {
    assertLikeNative("zone.c");
  }

  @Test
  @ExpectedToFail(value = "the reference is read as a digit", withExceptions = AssertionError.class)
  void anExtendedPatternMayReferBack() throws Exception {
    assertLikeNative("repeats.c");
  }

  @Test
  @ExpectedToFail(value = "fetestexcept always gives 0", withExceptions = AssertionError.class)
  void aDivisionByZeroSetsItsFlag() throws Exception {
    assertLikeNative("fpe.c");
  }

  @Test
  @ExpectedToFail(value = "it gives 1 for both signs", withExceptions = AssertionError.class)
  void isinfGivesTheSign() throws Exception {
    assertLikeNative("isinf.c");
  }

  @Test
  @ExpectedToFail(value = "it is C.UTF-8", withExceptions = AssertionError.class)
  void theDefaultLocaleIsC() throws Exception {
    assertLikeNative("wide.c");
  }

  private void assertLikeNative(String name) throws Exception {
    String compiler = name.endsWith(".c") ? "gcc" : "g++";
    NativeProgram.build(compiler, PROGRAMS.resolve(name), folder).assertSameEnd(List.of());
  }
}
