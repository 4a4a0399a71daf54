package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.runtime.ChildJvm;
import quarry.runtime.sandbox.support.Buckets;

/** Hash tables with keys that collide, in JVMs that have the agent, as workers do. */
class BucketsTest {
  private static final String SOURCE = Jobs.resource("buckets.java.txt");
  private static final Map<String, byte[]> CLASSES = Jobs.compile(SOURCE);
  private static final String RANDOM_ADDRESSES = "-XX:hashCode=5";
  private static final String ONE_ADDRESS = "-XX:hashCode=2";

  @TempDir Path folder;

  @Test
  void aTableFindsItsKeysWhateverTheirOrderSays() throws Exception {
    List<String> cases = Jobs.cases(SOURCE);
    assertThat(valuesOf(cases, RANDOM_ADDRESSES))
        .isEqualTo(cases.stream().map(Jobs.plain(CLASSES)).map(String::valueOf).toList());
  }

  @Test
  void alsoInASubmittersJvmWhichHasNoAgent() throws Exception {
    String statements =
        """
        record Genome(int[] genes) implements Comparable<Genome> { public int compareTo(Genome o) { return Arrays.compare(genes, o.genes); } }
        List<Genome> all = new ArrayList<>();
        for (int i = 1; i <= 100; i++) all.add(new Genome(new int[] {i}));
        Set<Genome> herd = new HashSet<>(all);
        for (Genome one : all) one.genes[0] = one.genes[0] * 37 % 101;
        return all.stream().filter(herd::contains).count();
        """;
    assertThat(Jobs.run(Jobs.load(statements, ""), "").text()).isEqualTo("100");
  }

  @Test
  void addressesDoNotDecideWhatAKeyIsAsked() throws Exception {
    assertThat(valuesOf(List.of("log"), RANDOM_ADDRESSES))
        .isEqualTo(valuesOf(List.of("log"), ONE_ADDRESS))
        .allMatch(log -> log.startsWith("001012"));
  }

  private List<String> valuesOf(List<String> cases, String addresses) throws Exception {
    Path agent = Buckets.temporaryJar();
    return ChildJvm.run(
        List.of("-javaagent:" + agent + "=" + agent, "-XX:+UnlockExperimentalVMOptions", addresses),
        Values.class,
        Files.write(folder.resolve("job.jar"), Jobs.jar(CLASSES)).toString(),
        String.join(",", cases));
  }

  static final class Values {
    private Values() {}

    static void main(String[] arguments) throws Exception {
      JobCode code = Jobs.load(Files.readAllBytes(Path.of(arguments[0])));
      for (String name : arguments[1].split(",", -1)) {
        System.out.println(Jobs.run(code, name).text());
      }
    }
  }
}
