package quarry.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a command did, as a user's shell sees it. */
record Shell(int status, String out, String err) {
  private static final Path ROOT = Path.of(System.getProperty("quarry.root"));

  static Shell quarry(Object... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] words = Stream.of(args).map(Object::toString).toArray(String[]::new);
    int status = Quarry.run(new PrintWriter(out), new PrintWriter(err), words);
    Shell shell = new Shell(status, out.toString(), err.toString());
    GridJudge.note(List.of(words), shell);
    return shell;
  }

  static Path example(String name) {
    return ROOT.resolve("examples/" + name + ".java");
  }

  static Path testJob(String name) {
    return ROOT.resolve("cli/src/test/resources/jobs/" + name + ".java");
  }

  JsonNode json() {
    return JsonMapper.shared().readTree(out);
  }

  String text(String key) {
    return json().required(key).asString();
  }

  Shell expect(int expected) {
    if (status != expected) {
      throw new AssertionError("expected status " + expected + ", but got " + this);
    }
    return this;
  }
}
