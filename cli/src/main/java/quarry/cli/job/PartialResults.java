package quarry.cli.job;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.cli.Output;
import quarry.core.keepers.record.Chain;
import quarry.peer.client.Json;
import quarry.peer.client.PartialResult;

/** Shows the finished parts of a job's top join. */
final class PartialResults {
  private PartialResults() {}

  /**
   * For people, each part is a line with its index, a tab and its value. Returns the exit status.
   */
  static int show(PartialResult result, @Nullable Path file, Output output) throws IOException {
    Chain chain = result.status().chain();
    Map<String, @Nullable Object> object = result.json();
    if (file != null) {
      Path target = result.status().notFinal() == null ? file : Path.of(file + ".not-final");
      Json.write(object.remove("parts"), target);
      object.put("file", target.toString());
      output.answer(object, "The parts are in " + target);
    } else if (output.isJson()) {
      output.answerScripts(object);
    } else {
      long shown =
          output.answerLines(
              result.parts(), part -> part.index() + "\t" + Json.write(part.value()));
      if (shown < result.finished()) {
        output.note(
            "Values that no peer in reach serves, or that are too deep or large to print: %,d."
                .formatted(result.finished() - shown));
      }
    }
    output.note(
        result.total() == null
            ? "No parts are certified. Only a job whose root task returns Step.all has any."
            : "%,d of %,d parts are finished. %s"
                .formatted(result.finished(), result.total(), Results.assurance(chain)));
    output.note(
        "The job's state: "
            + object.get("state")
            + (object.containsKey("error") ? ", with " + object.get("error") : ""));
    ConvictedOption.warn(result.status(), output);
    Results.warnIfNotFinal(result.status(), output);
    return Results.exitStatus(chain);
  }
}
