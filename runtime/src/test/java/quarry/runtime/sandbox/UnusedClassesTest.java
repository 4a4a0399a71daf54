package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kotlin.collections.CollectionsKt;
import org.apache.commons.math3.special.Gamma;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.PlainRun;
import quarry.runtime.job.TestJobs;

class UnusedClassesTest {
  @ParameterizedTest
  @ValueSource(strings = {"commons-math.java.txt", "collections.java.txt"})
  void aJobLoadsToTheSameBytesWithoutThem(String source) throws Exception {
    Map<String, byte[]> classes = Jobs.compile(Jobs.resource(source));
    for (Class<?> library :
        List.of(Gamma.class, ImmutableList.class, IntArrayList.class, CollectionsKt.class)) {
      classes.putAll(Jobs.libraryOf(library));
    }
    byte[] whole = Jobs.jar(classes);
    classes.keySet().removeAll(UnusedClasses.of(whole));
    byte[] trimmed = Jobs.jar(classes);

    assertThat(trimmed.length).isLessThan(whole.length / 4);
    assertThat(rewrittenInEachRound(trimmed)).isNotEmpty().isEqualTo(rewrittenInEachRound(whole));
  }

  @Test
  void aJobTravelsWithoutThemAndStillRunsAsPlainJava(@TempDir Path folder) throws Exception {
    Path library = Path.of(Gamma.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    Files.copy(library, folder.resolve("math.jar"));
    Files.writeString(
        folder.resolve("Main.java"),
        """
        import org.apache.commons.math3.linear.*;
        import quarry.api.*;
        public record Main() implements Task<Double> {
          public Step<Double> run() {
            RealMatrix matrix = MatrixUtils.createRealDiagonalMatrix(new double[] {2, 3});
            return Step.done(new LUDecomposition(matrix).getDeterminant());
          }
        }
        """);
    JobPackage job = TestJobs.prepare(folder);

    assertThat(job.jar().length).isLessThan(400_000);
    assertThat(TestJobs.answerOf(job)).isEqualTo(6.0).isEqualTo(PlainRun.of(job, List.of()).run());
  }

  private static List<ByteString> rewrittenInEachRound(byte[] jar) throws Exception {
    List<ByteString> files = new ArrayList<>();
    Rewritten.Cache watcher =
        (_, _, rewriting) -> {
          Rewritten code = rewriting.call();
          code.classFiles.values().forEach(file -> files.add(ByteString.copyFrom(file)));
          return code;
        };
    var _ =
        Jobs.onStepThread(() ->
            ScopedValue.where(Rewritten.CACHE, watcher).call(() -> JobCode.load(jar, () -> {})));
    return files;
  }
}
