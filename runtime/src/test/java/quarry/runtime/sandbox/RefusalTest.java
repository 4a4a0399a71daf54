package quarry.runtime.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.classes.UnpackedJar;

class RefusalTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return new java.util.zip.Deflater(); | java.util.zip.Deflater | different bytes
          return System.nanoTime(); | java.lang.System.nanoTime() | count iterations
          return Math.random(); | java.lang.Math.random() | SplittableRandom(seed)
          return new Random().nextInt(); | new java.util.Random() | seed
          return new java.io.File(name).length(); | new java.io.File(String) | --input
          return new java.io.PrintStream(name); | new java.io.PrintStream(String) | docs/sandbox.md
          return new ProcessBuilder(name).start(); | ProcessBuilder.start() | cannot reach the machine
          new Thread(() -> {}).start(); return 0; | java.lang.Thread.start() | Step.all
          return Class.forName(name); | java.lang.Class.forName(String) | reflection
          return getClass().getClassLoader(); | getClassLoader() | reflection
          return java.lang.invoke.MethodHandles.lookup(); | MethodHandles.lookup() | reflection
          IntConsumer exit = System::exit; return exit; | java.lang.System.exit(int) | return a value
          return System.getenv(name); | getenv | arguments
          return new Error().getStackTrace(); | getStackTrace() | differ between machines
          return Locale.getDefault(); | Locale.getDefault() | Locale.ROOT
          return java.time.LocalDate.now(); | LocalDate.now() | time zone
          return Integer.getInteger(name); | getInteger | arguments
          return new Hashtable<>(); | Hashtable | use HashMap
          return new Vector<>().capacity(); | capacity() | docs/sandbox.md
          name.wait(); return 0; | wait() | one thread
          return System.in; | java.lang.System.in | --input
          return secret(); | native method secret | write it in Java
          return quarry.runtime.sandbox.support.Meter.current(); | quarry.runtime.sandbox.support.Meter | not in the job's jar
          return new Thread() {}; | new java.lang.Thread | Step.all
          """)
  void aRefusalNamesThePlaceTheCallAndWhatToDo(String statement, String call, String advice) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> Jobs.load(statement, "static native int secret();"))
        .withMessageStartingWith("Job")
        .withMessageContainingAll("(Job.java:2)", call, advice);
  }

  @Test
  void aJobsInterfaceIsNoWayToAnInheritedMethod() {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() ->
            Jobs.load(
                "Wide wide = new Both(); return wide.toArray(new Object[0]);",
                "interface Wide { <T> T[] toArray(T[] into); }"
                    + " static class Both extends ArrayList<Object> implements Wide {}"))
        .withMessageContaining("inherits java.util.ArrayList.toArray(Object[])");
  }

  @Test
  void aLibraryReachesNeitherFilesNorTheNetwork(@TempDir Path folder) throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String library =
          """
          package library;
          public class Library {
            public static Object use(String path) throws Exception {
              if (path.isEmpty()) return new java.net.Socket(java.net.InetAddress.getLoopbackAddress(), %d);
              return path.equals("safe") ? "fine" : new java.io.FileOutputStream(path);
            }
          }
          """
              .formatted(server.getLocalPort());
      JobCode code =
          Jobs.load(
              Jobs.jar(
                  Jobs.compile(Jobs.source("return library.Library.use(name);", ""), library)));
      assertThat(Jobs.run(code, "safe").text()).isEqualTo("fine");
      assertThat(Jobs.run(code, "").text())
          .startsWith("FORBIDDEN: library.Library.use (Library.java:4)");
      assertThat(Jobs.run(code, folder.resolve("out").toString()).text())
          .contains("new java.io.FileOutputStream");
      assertThat(folder).isEmptyDirectory();
      server.setSoTimeout(1);
      assertThatExceptionOfType(SocketTimeoutException.class).isThrownBy(server::accept);
    }
  }

  @Test
  void finalizersAreRemoved() throws Exception {
    JobCode code =
        Jobs.load("return 0;", "@SuppressWarnings(\"removal\") protected void finalize() {}");
    assertThat(code.mainClass().getDeclaredMethods())
        .noneMatch(m -> m.getName().equals("finalize"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static { if (true) throw new IllegalStateException("no table"); } | IllegalStateException no table
          static { for (int i = 0; i >= 0; ) StrictMath.pow(i, 0); } | about 10 s
          static final long[] HUGE = new long[1 << 30]; | 512 MiB
          """)
  void aFailingInitialiserRefusesTheJob(String initialiser, String why) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> Jobs.load("return 0;", initialiser))
        .withMessageContainingAll("the static initialiser of Job failed", why);
  }

  @Test
  void brokenAndOversizedJarsAreRefused() {
    Map<String, byte[]> classes = Jobs.compile(Jobs.source("return 0;", ""));
    byte[] good = Jobs.jar(classes);
    assertRefused("text".getBytes(UTF_8), "not a jar");
    assertRefused(Arrays.copyOf(good, good.length / 2), "damaged");
    assertRefused(new byte[UnpackedJar.MAX_JAR_BYTES + 1], "larger than 64 MiB");
    assertRefused(Jobs.zip(classes), "no Main-Class");
    assertRefused(Jobs.jar(Map.of()), "no class Job");
    assertRefused(
        Jobs.jar(Map.of("Job", new byte[UnpackedJar.MAX_CLASS_BYTES + 1])), "larger than 4 MiB");
    assertRefused(Jobs.jar(Map.of("Job", new byte[9])), "not valid");
    Map<String, byte[]> bomb = new HashMap<>();
    byte[] zeros = new byte[UnpackedJar.MAX_UNPACKED_BYTES / 8];
    for (int i = 0; i < 9; i++) {
      bomb.put("data" + i, zeros);
    }
    assertRefused(Jobs.zip(bomb), "unpacks to more than 128 MiB");
  }

  private static void assertRefused(byte[] jar, String why) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> Jobs.load(jar))
        .withMessageContaining(why);
  }
}
