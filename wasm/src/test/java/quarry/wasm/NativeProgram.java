package quarry.wasm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import quarry.runtime.job.SequentialRun;
import tools.jackson.databind.json.JsonMapper;

/** A program that is built both natively and by Quarry, in that folder. */
record NativeProgram(Path folder) {
  static NativeProgram build(String compiler, Path source, Path folder) throws Exception {
    Files.write(folder.resolve("job.wasm"), Tools.prepare(source, List.of()).jar());
    List<String> command = List.of(compiler, source + "", "-o", folder + "/native", "-l", "m");
    Path said = folder.resolve("warnings");
    int status = new ProcessBuilder(command).redirectError(said.toFile()).start().waitFor();
    assertThat(status).as(Files.readString(said)).isZero();
    return new NativeProgram(folder);
  }

  /** Both have the input data.txt, and standard input. */
  void assertSameEnd(List<String> args) throws Exception {
    Path home = Files.createTempDirectory(folder, "home");
    Path data = Files.writeString(home.resolve("data.txt"), "first line\nend\n");
    Path input = Files.writeString(folder.resolve("stdin"), "to be or\nnot to be\n");
    var job = Tools.prepare(folder.resolve("job.wasm"), args, data, input);
    String text = Tools.text(SequentialRun.run(job, Tools.SILENT).outcome());
    assertThat(text).startsWith("{");
    Map<?, ?> value = JsonMapper.shared().readValue(text, Map.class);

    List<String> command = new ArrayList<>(args);
    command.addFirst(folder + "/native");
    Path output = folder.resolve("stdout");
    Path errors = folder.resolve("stderr");
    ProcessBuilder process = new ProcessBuilder(command).directory(home.toFile());
    process.environment().clear();
    process.redirectInput(input.toFile());
    int status =
        process.redirectOutput(output.toFile()).redirectError(errors.toFile()).start().waitFor();
    Files.delete(data);
    Map<String, String> files = new TreeMap<>();
    try (Stream<Path> all = Files.walk(home)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        files.put(home.relativize(file).toString(), Files.readString(file));
      }
    }
    // This shows the lines that differ.
    assertThat(output).as("with %s", args).hasContent(String.valueOf(value.get("stdout")));
    assertThat(value)
        .as("with %s", args)
        .isEqualTo(
            Map.of(
                "stdout",
                Files.readString(output),
                "stderr",
                Files.readString(errors),
                "status",
                status,
                "files",
                files));
  }
}
