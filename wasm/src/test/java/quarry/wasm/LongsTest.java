package quarry.wasm;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A computation with longs gives what gcc gives on 64 bits. */
class LongsTest {
  @TempDir Path folder;

  @TestFactory
  List<DynamicTest> signed() throws Exception {
    return casesOf("longs.cpp", "g++");
  }

  @TestFactory
  List<DynamicTest> unsigned() throws Exception {
    return casesOf("unsigned-longs.c", "gcc");
  }

  @Test
  @ExpectedToFail(value = "Rust's usize has 32 bits", withExceptions = AssertionError.class)
  void aSizeInRustKeepsItsBitsOrFails() throws Exception {
    String job = "quarry::main!(|args| quarry::done(((args.len() as u64 + 5) << 32) as usize));";
    assertThat(Tools.endOf(Files.writeString(folder.resolve("job.rs"), job))).isNotEqualTo("0");
  }

  @Test
  @ExpectedToFail(value = "it has 128 bits, and 80 on x86", withExceptions = AssertionError.class)
  void aLongDoubleHasTheDigitsOfLinuxOrIsRefused() throws Exception {
    String job = "#include <stdio.h>\nint main(int c, char **v) { printf(\"%.22Lf\", c / 3.0L); }";
    assertThat(Tools.endOf(Files.writeString(folder.resolve("job.c"), job)))
        .doesNotContain("0.3333333333333333333333");
  }

  private List<DynamicTest> casesOf(String file, String compiler) throws Exception {
    Path source = Tools.JOBS.resolve(file);
    Path module = Files.write(folder.resolve("job.wasm"), Tools.prepare(source, List.of()).jar());
    String program = folder.resolve("native").toString();
    output(compiler, "-O2", "-w", source.toString(), "-o", program);
    List<DynamicTest> cases = new ArrayList<>();
    for (String line : Files.readAllLines(source)) {
      if (line.startsWith("  CASE")) {
        String name = line.split("\"", -1)[1];
        String value = output(program, name);
        cases.add(dynamicTest(name, () -> assertThat(Tools.run(module, name)).isEqualTo(value)));
      }
    }
    return cases;
  }

  private static String output(String... command) throws Exception {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(printed).isZero();
      return printed;
    } catch (IOException e) {
      return abort(command[0] + " is missing");
    }
  }
}
