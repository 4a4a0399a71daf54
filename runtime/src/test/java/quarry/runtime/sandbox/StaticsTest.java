package quarry.runtime.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.collect.Multimap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.math3.special.Gamma;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each job gives the value that it has in plain Java, or stops at the line that is marked. */
class StaticsTest {
  private static final Pattern JOB = Pattern.compile("^  public record (\\w+)\\(\\)");
  private static final String MARK = "// stops: ";
  private static final String ELSEWHERE = "// stops elsewhere: ";

  @TempDir static Path jars;

  @TestFactory
  List<DynamicTest> staticFieldsMeanWhatTheyMeanInPlainJava() {
    List<DynamicTest> tests = testsIn("statics.java.txt");
    assertThat(tests).hasSizeGreaterThan(50);
    return tests;
  }

  @TestFactory
  List<DynamicTest> whatIsNeverReadNeverShows() {
    return testsIn("never-read.java.txt");
  }

  @TestFactory
  List<DynamicTest> scratchSpaceIsSetFirstOrPutBack() {
    return testsIn("scratch.java.txt");
  }

  @TestFactory
  List<DynamicTest> initialisersAndOtherPackagesMeanWhatTheyMeanInPlainJava() {
    return testsIn("initialisers.java.txt", "second-package.java.txt");
  }

  @TestFactory
  List<DynamicTest> aLibrarysResetsAndCachesShowNothingOfOtherTasks() throws IOException {
    Map<String, Map<String, byte[]>> libraries =
        Map.of(
            "com/google/", Jobs.libraryOf(Multimap.class),
            "it/unimi/", Jobs.libraryOf(IntList.class),
            "org/apache/", Jobs.libraryOf(Gamma.class));
    return testsIn(libraries, "libraries.java.txt");
  }

  private static List<DynamicTest> testsIn(String... resources) {
    return testsIn(Map.of(), resources);
  }

  /** A job gets each library whose package its class names. */
  private static List<DynamicTest> testsIn(
      Map<String, Map<String, byte[]>> libraries, String... resources) {
    String[] sources = Arrays.stream(resources).map(Jobs::resource).toArray(String[]::new);
    Map<String, byte[]> classes = Jobs.compile(sources);
    List<DynamicTest> tests = new ArrayList<>();
    List<String> lines = sources[0].lines().toList();
    for (int start = 0; start < lines.size(); start++) {
      Matcher job = JOB.matcher(lines.get(start));
      if (job.find()) {
        String name = job.group(1);
        List<String> expected = new ArrayList<>();
        for (int at = start; !lines.get(at).equals("  }"); at++) {
          String[] parts = lines.get(at).split(MARK, 2);
          if (parts.length == 2) {
            expected.addAll(List.of("(Job.java:" + (at + 1) + ")", parts[1]));
          }
          Arrays.stream(lines.get(at).split(ELSEWHERE, 2)).skip(1).forEach(expected::add);
        }
        Map<String, byte[]> used = new TreeMap<>(classes);
        String own = new String(classes.get("Job$" + name), ISO_8859_1);
        libraries.forEach(
            (prefix, library) -> used.putAll(own.contains(prefix) ? library : Map.of()));
        tests.add(dynamicTest(name, () -> check(name, used, expected)));
      }
    }
    assertThat(tests).isNotEmpty();
    return tests;
  }

  @ParameterizedTest
  @ValueSource(strings = {"keySet", "values", "entrySet"})
  void aViewOfTheJobsOwnMapCostsEveryStepTheSame(String view) throws Refusal {
    JobCode code =
        Jobs.load(
            "return ONE." + view + "().size();",
            """
            static final Map<Integer, Integer> ONE = Collections.unmodifiableMap(new AbstractMap<>() {
              public Set<Entry<Integer, Integer>> entrySet() { return Set.of(Map.entry(1, 2)); }
              public Set<Integer> keySet() { return Set.of(1); }
              public Collection<Integer> values() { return List.of(2); }
            });
            """);
    Jobs.Run first = Jobs.runAmongOthers(code, "", Jobs.FUEL);
    assertThat(first.text()).isEqualTo("1");
    assertThat(Jobs.runAmongOthers(code, "", Jobs.FUEL)).isEqualTo(first);
  }

  @Test
  void aMissNeverSeesALargeListThatIsChangedByAnUnseenWay() throws Exception {
    String source =
        """
        import java.util.*; import quarry.api.*;
        public record Job() implements Task<String> {
          static final List<Integer> ALL = new ArrayList<>(Collections.nCopies(1000, 1));
          static final int[] MEMO = new int[2];
          static int f(int n) { if (MEMO[n] == 0) MEMO[n] = ALL.size(); return MEMO[n]; }
          record Box(List<Integer> list) {}
          record Part(int i) implements Task<Integer> {
            public Step<Integer> run() {
              Box box = new Box(ALL);
              f(1);
              if (i > 0) box.list.add(i);
              int size = f(0);
              if (i > 0) box.list.removeLast();
              return Step.done(size);
            }
          }
          public Step<String> run() { return Step.all(2, Part::new).then(v -> Step.done("" + v)); }
        }
        """;
    Path jar = Files.write(jars.resolve("Unseen.jar"), Jobs.jar(Jobs.compile(source), "Job"));
    PlainJava.complaintAbout(jar, "a large list")
        .ifPresent(complaint -> assertThat(complaint).contains("Job.java:"));
  }

  private static void check(String name, Map<String, byte[]> classes, List<String> complaint)
      throws Exception {
    Path jar = Files.write(jars.resolve(name + ".jar"), Jobs.jar(classes, "Job$" + name));
    Optional<String> stopped = PlainJava.complaintAbout(jar, name);
    assertThat(stopped.isPresent())
        .as("%s stops: %s", name, stopped)
        .isEqualTo(!complaint.isEmpty());
    stopped.ifPresent(message -> assertThat(message).as(name).contains(complaint));
  }
}
