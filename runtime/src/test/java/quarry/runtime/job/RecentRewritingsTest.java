package quarry.runtime.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.model.inputs.InputData;
import quarry.runtime.sandbox.Rewritten;
import quarry.wire.Task;

class RecentRewritingsTest {
  private final RecentRewritings recent = new RecentRewritings();
  private final AtomicInteger rewritings = new AtomicInteger();

  @TempDir Path cache;

  @Test
  void eachJarIsRewrittenOnceAndGivesTheSameRoots() throws Exception {
    Task first = root("Queens", "8");
    int once = rewritings.get();
    assertThat(once).isPositive();
    assertThat(root("Queens", "9")).isNotEqualTo(first);
    assertThat(root("Queens", "8")).isEqualTo(first);
    assertThat(rewritings).hasValue(once);

    root("Fib", "8");
    assertThat(rewritings).hasValueGreaterThan(once);
  }

  private Task root(String example, String argument) throws Exception {
    Path source = Path.of(System.getProperty("quarry.root"), "examples", example + ".java");
    byte[] jar = JobJar.build(source, new JarCache(cache));
    Rewritten.Cache counted =
        (code, leftOut, rewriting) ->
            recent.get(
                code,
                leftOut,
                () -> {
                  rewritings.incrementAndGet();
                  return rewriting.call();
                });
    return ScopedValue.where(Rewritten.CACHE, counted)
        .call(() -> JobPackage.start(jar, InputData.NONE, List.of(argument)))
        .root();
  }
}
