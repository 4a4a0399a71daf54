package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.sandbox.Programs.Sample;

/**
 * A generated job gives the value that it has in plain Java, with no rewriting and no copying, or
 * fails at a line. {@code -Dplain.programs} and {@code -Dplain.seed} set how many, and the first.
 */
class PlainJavaTest {
  private static final int PROGRAMS = Integer.getInteger("plain.programs", 150);
  private static final long FIRST_SEED = Long.getLong("plain.seed", 0);

  /** So many share a source file, and each of them loads a class that lists all the others. */
  private static final int BATCH = 25;

  private static final String IMPORTS =
      "import java.math.*; import java.nio.*; import java.util.*; import java.util.function.*;"
          + " import java.util.concurrent.atomic.*; import java.util.stream.*; import quarry.api.*;";

  @TempDir static Path jars;

  @TestFactory
  List<DynamicTest> staticState() {
    return testsOf(new StaticPrograms());
  }

  private static List<DynamicTest> testsOf(Programs programs) {
    List<DynamicTest> tests = new ArrayList<>();
    for (int done = 0; done < PROGRAMS; done += BATCH) {
      tests.addAll(testsOf(programs, FIRST_SEED + done, Math.min(BATCH, PROGRAMS - done)));
    }
    return tests;
  }

  private static List<DynamicTest> testsOf(Programs programs, long first, int count) {
    Map<String, Sample> samples = new TreeMap<>();
    var source = new StringBuilder(IMPORTS + " public class Job {\n");
    for (long seed = first; seed < first + count; seed++) {
      Sample sample = programs.next(new SplittableRandom(seed));
      samples.put("Seed" + seed, sample);
      source.append(
          "public record Seed%d() implements Task<String> {\n%s\n}\n"
              .formatted(seed, sample.members()));
    }
    Map<String, byte[]> classes = Jobs.compile(source + "}");
    List<DynamicTest> tests = new ArrayList<>();
    samples.forEach(
        (name, sample) -> tests.add(dynamicTest(name, () -> check(name, sample, classes))));
    return tests;
  }

  private static void check(String name, Sample sample, Map<String, byte[]> classes)
      throws Exception {
    Map<String, byte[]> own = new TreeMap<>(classes);
    own.keySet().removeIf(type -> !type.matches("Job(\\$" + name + "(\\$.*)?|\\$\\d+)?"));
    Path jar = Files.write(jars.resolve(name + ".jar"), Jobs.jar(own, "Job$" + name));
    String title = name + "\n" + sample.members();
    PlainJava.complaintAbout(jar, title)
        .ifPresent(complaint -> {
          assertThat(sample.mustRun()).as("%s\nmust run: %s", title, complaint).isFalse();
          assertThat(complaint).as(title).containsPattern("Job\\.java:\\d+");
        });
  }

  @TestFactory
  List<DynamicTest> tablesThatLookLikeMemos() {
    return testsOf(new MemoPrograms());
  }

  @TestFactory
  List<DynamicTest> sharedObjects() {
    return testsOf(new SharingPrograms());
  }
}
