package quarry.runtime.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.collect.Multimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** What would fail at a line in the job's own package does so in any other too. */
class OtherPackagesTest {
  @TempDir static Path folder;

  /** A case starts with its name, and with what its failure says if it has no value. */
  @TestFactory
  List<DynamicTest> aHelperOrALibraryShowsNoCopy() throws IOException {
    String[] parts = Jobs.resource("helped.java.txt").split("(?m)^=== ", -1);
    List<String[]> cases = Arrays.stream(parts).skip(1).map(it -> it.split("[ \\n]", 2)).toList();
    StringBuilder source = new StringBuilder(parts[0]);
    for (String[] each : cases) {
      source.append(
          "public record %s() implements Task<String> { %s }\n".formatted(each[0], each[1]));
    }
    Map<String, byte[]> classes = Jobs.compile(source + "}", Jobs.resource("helpers.java.txt"));
    Map<String, byte[]> withGuava = new TreeMap<>(classes);
    withGuava.putAll(Jobs.libraryOf(Multimap.class));
    return cases.stream()
        .map(each ->
            dynamicTest(
                each[0],
                () -> check(each[0], each[1], each[0].contains("Guava") ? withGuava : classes)))
        .toList();
  }

  private static void check(String name, String text, Map<String, byte[]> classes)
      throws Exception {
    Path jar = Files.write(folder.resolve(name + ".jar"), Jobs.jar(classes, "Job$" + name));
    String expected =
        text.startsWith("// fails: ") ? text.split("fails: |\n", 3)[1] : "no complaint";
    assertThat(PlainJava.complaintAbout(jar, name).orElse("no complaint"))
        .as(name)
        .contains(expected);
  }
}
