package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.runtime.job.TestJobs.answerOf;

import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarInputStream;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobPackageTest {
  private static final String ECHO =
      """
      public record Job(int n, double eps, Mode mode, BigInteger big, List<Long> sizes)
          implements Task<Object> {
        enum Mode { QUICK_SORT, SLOW }
        public Job { if (n == 13) throw new IllegalArgumentException("unlucky"); }
        public Step<Object> run() { return Step.done(List.of(n, eps, mode, big, sizes)); }
      }
      """;
  private static final String SQUARE =
      """
      package sums;
      import quarry.api.*;
      public record Square(int n) implements Task<Integer> {
        public Step<Integer> run() { return Step.done(Helper.square(n)); }
      }
      """;
  private static final String HELPER =
      "package sums; public class Helper { public static int square(int n) { return n * n; } }";

  @TempDir Path folder;

  @Test
  void argumentsParseAsPeopleTypeThem() throws Exception {
    JobPackage job = TestJobs.source(ECHO, "-1_000_000", "1e-9", "Quick-Sort", "1e20", "0xff, 2");
    assertThat(answerOf(job))
        .isEqualTo(
            List.of(-1_000_000, 1e-9, "QUICK_SORT", BigInteger.TEN.pow(20), List.of(255L, 2L)));
    assertThat(job.title()).startsWith("Job[n=-1000000, eps=1.0E-9, mode=QUICK_SORT,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.5 1 slow 1 1        | parameter n must be a whole number
          3000000000 1 slow 1 1 | parameter n must be a whole number from -2147483648
          1 1,5 slow 1 1        | parameter eps must be a number, not "1,5"
          1 1e999 slow 1 1      | parameter eps must be a number that fits a double
          1 1 fast 1 1          | parameter mode must be one of quick_sort, slow
          1 1 slow 1e999999999 1 | parameter big must be a whole number
          1 1 slow 1 1,x        | parameter sizes must be a whole number
          13 1 slow 1 1         | does not accept its arguments: unlucky
          1                     | Job takes <n> <eps> <mode> <big> <sizes>; it was given 1 argument
          """)
  void aWrongArgumentIsNamed(String args, String message) {
    assertThatThrownBy(() -> TestJobs.source(ECHO, args.split(" ")))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"8, 8", "four, 4"})
  void theWordsGoToAConstructorThatTheyFit(String word, int rows) throws Exception {
    String job =
        """
        public record Job(double[][] matrix) implements Task<Integer> {
          public Job(long n) { this(new double[(int) n][1]); }
          public Job(String name) { this(name.length()); }
          public Step<Integer> run() { return Step.done(matrix.length); }
        }
        """;
    assertThat(answerOf(TestJobs.source(job, word))).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource({
    "5, 32.0",
    "5.0, 5.0",
    "1e1, 10.0",
    "0x1e, 1073741824.0",
    "5L, -1.0",
    "5000000000, -1.0",
    "five, 4.0"
  })
  void aNumberPicksTheConstructorThatItsLiteralWould(String word, double x) throws Exception {
    String job =
        """
        public record Job(double x) implements Task<Double> {
          public Job(byte n) { this(0.0); }
          public Job(int n) { this(Math.pow(2, n)); }
          public Job(long n) { this(-1.0); }
          public Job(String name) { this((double) name.length()); }
          public Step<Double> run() { return Step.done(x); }
        }
        """;
    assertThat(answerOf(TestJobs.source(job, word))).isEqualTo(x);
  }

  @Test
  void anotherConstructorsParametersAreNamedToo() {
    Path tree = TestJobs.ROOT.resolve("examples/Tree.java");
    assertThatThrownBy(() -> TestJobs.prepare(tree, "binary", "many", "1"))
        .hasMessageStartingWith("Tree's parameter leaves must be a whole number");
  }

  @Test
  void whatAnEditorAddsToAProjectDoesNoHarm() throws Exception {
    Path project = Files.createDirectory(folder.resolve("project"));
    Files.copy(TestJobs.ROOT.resolve("examples/Fib.java"), project.resolve("Fib.java"));
    Files.writeString(project.resolve("module-info.java"), "module fib {}");
    JobPackage job = TestJobs.prepare(project, "10");
    assertThat(answerOf(job)).isEqualTo(55L);

    Path jar = folder.resolve("runnable.jar");
    try (JarInputStream in = new JarInputStream(new ByteArrayInputStream(job.jar()))) {
      Manifest manifest = in.getManifest();
      manifest.getMainAttributes().putValue("Class-Path", ".");
      try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
        for (JarEntry entry; (entry = in.getNextJarEntry()) != null; in.transferTo(out)) {
          out.putNextEntry(new JarEntry(entry.getName()));
        }
      }
    }
    assertThat(answerOf(TestJobs.prepare(jar, "10"))).isEqualTo(55L);
  }

  @Test
  void anErrorFromTheRootsOwnCodeIsARefusal() {
    String job =
        """
        public record Job() implements Task<Integer>, Measured {
          public double work() { throw new AssertionError("no measure"); }
          public Step<Integer> run() { return Step.done(1); }
        }
        """;
    assertThatThrownBy(() -> TestJobs.source(job))
        .isInstanceOf(RefusedJob.class)
        .hasMessage("Job cannot start: no measure");
  }

  @Test
  void aTaskThatHasUsedUpWhatItMeasuresKeepsItsValue() throws Exception {
    String job =
        """
        public record Job() implements Task<Integer> {
          record Leaf(LinkedList<Integer> rows) implements Task<Integer>, Measured {
            public double work() { return rows.getLast(); }
            public Step<Integer> run() { return Step.done(rows.pop()); }
          }
          public Step<Integer> run() { return Step.all(1, i -> new Leaf(new LinkedList<>(List.of(5)))).then(all -> Step.done(all.get(0))); }
        }
        """;
    assertThat(answerOf(TestJobs.source(job))).isEqualTo(5);
  }

  @Test
  void anEarlierBuildInTheFolderHidesNoNewerLibrary() throws Exception {
    Path project = Files.createDirectory(folder.resolve("bill"));
    Files.writeString(
        project.resolve("Bill.java"),
        """
        import quarry.api.*;
        public record Bill() implements Task<Integer> { public Step<Integer> run() { return new Job().run(); } }
        """);
    String library =
        "public record Job() implements Task<Integer> { public Step<Integer> run() { return Step.done(RATE); } }";
    for (int rate : List.of(16, 19)) {
      Files.write(
          project.resolve("tax.jar"), TestJobs.source(library.replace("RATE", "" + rate)).jar());
      JobPackage job = TestJobs.prepare(project);
      assertThat(answerOf(job)).isEqualTo(rate);
      Files.write(project.resolve("bill.jar"), job.jar());
    }
  }

  @Test
  void aCompileErrorReadsLikeJavacs() {
    assertThatThrownBy(() -> TestJobs.source("public record Job() {\n  static int n = m;\n}"))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining("Job.java:3: error: cannot find symbol\n  static int n = m;\n")
        .hasMessageEndingWith("1 error");
  }

  @Test
  void whatIsNotAJobIsRefusedWithTheReason() throws Exception {
    assertThatThrownBy(() -> TestJobs.prepare(folder.resolve("Missing.java")))
        .hasMessageContaining("there is no file");
    assertThatThrownBy(() -> TestJobs.prepare(folder)).hasMessageContaining("no .java file");
    assertThatThrownBy(() -> TestJobs.source("class Job {}"))
        .hasMessageContaining("no public record that implements");
    Path jar = Files.writeString(folder.resolve("job.jar"), "not a zip");
    assertThatThrownBy(() -> TestJobs.prepare(jar)).hasMessageContaining("not a sound jar");
  }

  @Test
  void sourcesWorkAsWindowsSavesThemAndGiveTheSameJarAnywhere() throws Exception {
    Path plain = Files.createDirectories(folder.resolve("plain"));
    Files.writeString(plain.resolve("Square.java"), SQUARE);
    Files.writeString(plain.resolve("Helper.java"), HELPER);
    Path windows = Files.createDirectories(folder.resolve("My Jobs"));
    Files.writeString(windows.resolve("Square.java"), "\uFEFF" + SQUARE.replace("\n", "\r\n"));
    Files.writeString(windows.resolve("Helper.java"), HELPER, UTF_16);
    JobPackage job = TestJobs.prepare(windows, "7");
    assertThat(answerOf(job)).isEqualTo(49);
    assertThat(job.jar()).isEqualTo(TestJobs.prepare(plain, "7").jar());
    Files.writeString(windows.resolve("Helper.java"), HELPER.replace("n * n", "n + n"));
    assertThat(answerOf(TestJobs.prepare(windows, "7"))).as("after an edit").isEqualTo(14);
  }

  @Test
  void hiddenFoldersAreSkippedThoughTheJobMayBeInOneOrBehindALink() throws Exception {
    Path job = Files.createDirectories(folder.resolve(".work/.job"));
    for (Path place : List.of(job, Files.createDirectory(job.resolve(".ipynb_checkpoints")))) {
      Files.writeString(place.resolve("Square.java"), SQUARE);
      Files.writeString(place.resolve("Helper.java"), HELPER);
    }
    Files.writeString(job.resolve("._Helper.java"), "\0");
    assertThat(answerOf(TestJobs.prepare(job, "7"))).isEqualTo(49);
    Path link = Files.createSymbolicLink(folder.resolve("link"), job);
    assertThat(answerOf(TestJobs.prepare(link, "7"))).isEqualTo(49);
  }

  @ParameterizedTest
  @CsvSource({"windows-1252, not UTF-8 text at line 2", "UTF-16LE, not UTF-8", "UTF-32, not UTF-8"})
  void aSourceInAnotherEncodingIsRefusedForThat(Charset charset, String message) throws Exception {
    String text = (charset.name().startsWith("UTF") ? "\n" : "\n// café\n") + SQUARE;
    Path job = Files.write(folder.resolve("Square.java"), text.getBytes(charset));
    assertThatThrownBy(() -> TestJobs.prepare(job, "7")).hasMessageContaining(message);
  }

  @Test
  void aJarBringsTheLibrariesOnItsClassPath() throws Exception {
    Files.writeString(folder.resolve("Square.java"), SQUARE);
    Files.writeString(folder.resolve("Helper.java"), HELPER);
    byte[] both = TestJobs.prepare(folder, "0").jar();
    copyClass(both, "sums/Helper.class", "", "my lib.jar");
    Path job =
        copyClass(
            both,
            "sums/Square.class",
            "Main-Class: sums.Square\nClass-Path: my%20lib.jar\n",
            "a.jar");
    assertThat(answerOf(TestJobs.prepare(job, "-3"))).isEqualTo(9);
    Files.delete(folder.resolve("Helper.java"));
    Files.delete(job);
    assertThat(answerOf(TestJobs.prepare(folder, "4"))).as("a folder with a library").isEqualTo(16);
  }

  private Path copyClass(byte[] from, String name, String manifest, String to) throws Exception {
    byte[] text = ("Manifest-Version: 1.0\n" + manifest).getBytes(UTF_8);
    Path jar = folder.resolve(to);
    try (var in = new JarInputStream(new ByteArrayInputStream(from));
        var out =
            new JarOutputStream(
                Files.newOutputStream(jar), new Manifest(new ByteArrayInputStream(text)))) {
      for (JarEntry entry; (entry = in.getNextJarEntry()) != null; ) {
        if (entry.getName().equals(name)) {
          out.putNextEntry(new JarEntry(name));
          in.transferTo(out);
        }
      }
    }
    return jar;
  }

  @Test
  void inputsAreReadByNameInTasksAndInitialisers() throws Exception {
    Path job =
        Files.writeString(
            folder.resolve("Job.java"),
            """
            import java.util.*; import quarry.api.*;
            public record Job() implements Task<Object>, Measured {
              static final String TEXT = Inputs.text("my data.csv");
              public double work() { return TEXT.length(); }
              public Step<Object> run() {
                return Step.done(List.of(Inputs.names(), TEXT, Inputs.bytes("my data.csv").limit()));
              }
            }
            """);
    Path input = Files.writeString(folder.resolve("my data.csv"), "\uFEFFa,b");
    JobPackage prepared = JobPackage.prepare(job, List.of(), List.of(input), folder);
    assertThat(answerOf(prepared)).isEqualTo(List.of(List.of("my data.csv"), "a,b", 6));
    assertThat(prepared.workTotal()).isEqualTo(3);
    assertThatThrownBy(() -> JobPackage.prepare(job, List.of(), List.of(input, input), folder))
        .hasMessageContaining("two inputs are named my data.csv");
  }

  @Test
  void aLibraryNeitherRunsInTheCompilerNorNamesOtherClasses() throws Exception {
    Path outside = Files.createDirectory(folder.resolve("outside"));
    Path marker = folder.resolve("marker");
    Path plugin =
        Files.writeString(
            outside.resolve("Marker.java"),
            """
            import com.sun.source.util.*;
            public class Marker implements Plugin {
              public static final int OUTSIDE = 1;
              public String getName() { return "marker"; }
              public boolean autoStart() { return true; }
              public void init(JavacTask task, String... args) { new java.io.File("%s").mkdir(); }
            }
            """
                .formatted(marker));
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "" + plugin)).isZero();
    Path job = Files.createDirectory(folder.resolve("job"));
    try (var jar = new JarOutputStream(Files.newOutputStream(job.resolve("lib.jar")))) {
      jar.putNextEntry(new JarEntry("META-INF/MANIFEST.MF"));
      jar.write("Manifest-Version: 1.0\nClass-Path: ../outside/\n".getBytes(UTF_8));
      jar.putNextEntry(new JarEntry("META-INF/services/com.sun.source.util.Plugin"));
      jar.write("Marker\n".getBytes(UTF_8));
      jar.putNextEntry(new JarEntry("Marker.class"));
      jar.write(Files.readAllBytes(outside.resolve("Marker.class")));
    }
    Files.writeString(job.resolve("Square.java"), SQUARE);
    Files.writeString(job.resolve("Helper.java"), HELPER);
    assertThat(answerOf(JobPackage.prepare(job, List.of("3"), List.of(), folder))).isEqualTo(9);
    assertThat(marker).doesNotExist();

    Files.writeString(plugin, "public class Marker {} class Mine { static final int N = 1; }");
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "" + plugin)).isZero();
    Files.writeString(job.resolve("Reader.java"), "class Reader { int n = Mine.N; }");
    assertThatThrownBy(() -> TestJobs.prepare(job, "3")).hasMessageContaining("cannot find symbol");
  }

  @Test
  void codeThatCrashesTheCompilerOrNamesNoFileIsRefused() throws Exception {
    String nested = "(".repeat(200_000) + "1" + ")".repeat(200_000);
    assertThatThrownBy(() -> TestJobs.source("class Job { int n = " + nested + "; }"))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining("nested too deeply");
    Path jar = copyClass(new byte[0], "", "Main-Class: A\nClass-Path: a%zz.jar\n", "a.jar");
    assertThatThrownBy(() -> TestJobs.prepare(jar))
        .isInstanceOf(RefusedJob.class)
        .hasMessageContaining("a%zz.jar in its Class-Path");
  }
}
