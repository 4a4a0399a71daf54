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
  void aStreamWritesWhereItStoppedReading() throws Exception {
    assertLikeNative("update.cpp");
  }

  @Test
  void readsomeReadsAFile() throws Exception {
    assertLikeNative("readsome.cpp");
  }

  @Test
  void aComplexNumberMayHaveANegativeAmplitude() throws Exception {
    assertLikeNative("polar.cpp");
  }

  @Test
  void aWidthPadsABool() throws Exception {
    assertLikeNative("width.cpp");
  }

  @Test
  void aDayOfTheYearGivesTheDate() throws Exception {
    assertLikeNative("dayofyear.c");
  }

  @Test
  void aTimeZoneCounts() throws Exception {
    assertLikeNative("zone.c");
  }

  @Test
  void anExtendedPatternMayReferBack() throws Exception {
    assertLikeNative("repeats.c");
  }

  @Test
  void aPatternHasOnlyTheEscapesOfLinux() throws Exception {
    assertLikeNative("escapes.c");
  }

  @Test
  void datesAreReadAndWrittenAlikeInEachFixedZone() throws Exception {
    assertLikeNative("dates.c");
  }

  @Test
  void isinfGivesTheSign() throws Exception {
    assertLikeNative("isinf.c");
  }

  @Test
  void theDefaultLocaleIsC() throws Exception {
    assertLikeNative("wide.c");
  }

  @Test
  @ExpectedToFail(value = "PM is lost", withExceptions = AssertionError.class)
  void theHalfOfTheDayMayComeBeforeTheHour() throws Exception {
    assertLikeNative("afternoon.c");
  }

  @Test
  @ExpectedToFail(value = "such a reference differs", withExceptions = AssertionError.class)
  void aPatternRefersBackInAnyCaseButNotToAGroupThatIsLeftOut() throws Exception {
    assertLikeNative("references.c");
  }

  private void assertLikeNative(String name) throws Exception {
    String compiler = name.endsWith(".c") ? "gcc" : "g++";
    NativeProgram.build(compiler, PROGRAMS.resolve(name), folder).assertSameEnd(List.of());
  }
}
