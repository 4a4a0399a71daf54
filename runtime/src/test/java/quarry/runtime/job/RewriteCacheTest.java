package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.Hasher;
import quarry.runtime.ChildJvm;

class RewriteCacheTest {
  private static final String JOB =
      """
      import quarry.api.*;
      public record Job(int n) implements Task<Integer> {
        static final int[] TABLE = {FIRST, 2};
        public Step<Integer> run() {
          if (n > 0) TABLE[0]++;
          return Step.done(TABLE[0] + "\\ud800".charAt(0));
        }
      }
      """;

  private static SequentialRun.Result run(Path folder, Object first, int n) throws Exception {
    Path source = Files.writeString(folder.resolve("Job.java"), JOB.replace("FIRST", "" + first));
    return new RewriteCache(folder)
        .serve(() ->
            SequentialRun.run(
                JobPackage.prepare(source, List.of("" + n), List.of(), folder), System.err));
  }

  private static Path kept(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(it -> it.toString().endsWith(".rewritten")).findAny().orElseThrow();
    }
  }

  @Test
  void keptClassesGiveTheSameValueAndFuelAndStillGuardTables(@TempDir Path folder)
      throws Exception {
    SequentialRun.Result first = run(folder, 1, 0);
    Files.setLastModifiedTime(kept(folder), FileTime.fromMillis(0));

    assertThat(first.outcome().hasFailure()).isFalse();
    assertThat(run(folder, 1, 0)).isEqualTo(first);
    assertThat(run(folder, 1, 1).outcome().getFailure().toString()).contains("TABLE");
    assertThat(Files.getLastModifiedTime(kept(folder)).toMillis()).isZero();
    assertThat(run(folder, 5, 0).outcome()).isNotEqualTo(first.outcome());
  }

  @Test
  void soDoThoseWithAnAnyAndWritesToFields(@TempDir Path folder) throws Exception {
    String first =
        "new Object() { int n; int next() { return Step.any(java.util.List.of()) == null ? 0 : ++n; } }.next()";
    SequentialRun.Result made = run(folder, first, 0);
    assertThat(run(folder, first, 0)).isEqualTo(made);
  }

  @Test
  void keptClassesLoadInAJvmThatHasRewrittenNothing(@TempDir Path folder) throws Exception {
    WithOwnList.main(new String[] {folder.toString()});
    assertThat(ChildJvm.run(List.of(), WithOwnList.class, folder.toString()))
        .contains("failed: false");
  }

  static final class WithOwnList {
    private WithOwnList() {}

    static void main(String[] arguments) throws Exception {
      var result = run(Path.of(arguments[0]), "new java.util.ArrayList<String>() {}.size()", 0);
      System.out.println("failed: " + result.outcome().hasFailure());
    }
  }

  @Test
  void aCompiledJarThatIsCutShortIsMadeAgain(@TempDir Path folder) throws Exception {
    SequentialRun.Result first = run(folder, 1, 0);
    List<Path> jars;
    try (Stream<Path> files = Files.list(folder)) {
      jars = files.filter(it -> it.toString().endsWith(".jar")).toList();
    }
    assertThat(jars).isNotEmpty();
    for (Path jar : jars) {
      Files.write(jar, Arrays.copyOf(Files.readAllBytes(jar), 200));
    }
    assertThat(run(folder, 1, 0)).isEqualTo(first);
  }

  @Test
  void aDamagedOrUnreadableFileIsMadeAgain(@TempDir Path folder) throws Exception {
    SequentialRun.Result first = run(folder, 1, 0);
    byte[] flipped = Files.readAllBytes(kept(folder));
    flipped[flipped.length / 2] ^= 1;
    byte[] whole = "no serialized object".getBytes(UTF_8);
    ByteString sum = Hasher.of("cached file 1").add(whole).hash().bytes();
    byte[] unreadable = ByteString.copyFrom(whole).concat(sum).toByteArray();
    for (byte[] damaged : List.of(flipped, new byte[3], unreadable)) {
      Files.write(kept(folder), damaged);
      assertThat(run(folder, 1, 0)).isEqualTo(first);
      assertThat(Files.readAllBytes(kept(folder))).isNotEqualTo(damaged);
    }
  }
}
