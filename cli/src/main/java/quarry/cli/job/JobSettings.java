package quarry.cli.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.inputs.InputPacker;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobOptions;
import quarry.peer.disk.NativeSha256;
import quarry.runtime.job.RefusedJob;

/** The options of the commands that save a job. */
final class JobSettings {
  /** Finds the job that an ID or a name means. */
  interface Lookup {
    Hash resolve(String reference) throws IOException;
  }

  @Option(
      names = "--input-result",
      paramLabel = "NAME=ID",
      description =
          "Another job's value as an input. The grid waits for that job to end; may be repeated.")
  private List<String> results = new ArrayList<>();

  @Option(
      names = "--collusion",
      paramLabel = "F",
      description =
          "How many members may agree on a lie without changing the result (default: 1)."
              + " At 0 the result is audited, not certified.")
  private @Nullable Integer collusion;

  @Option(names = "--name", paramLabel = "NAME", description = "A name to use in place of the ID.")
  private @Nullable String name;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "Among your own jobs, the higher goes first (default: 0). It may be negative.")
  private @Nullable Integer priority;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "The heap that one task needs, such as 2g. The job goes only where that fits.")
  private @Nullable String memory;

  JobOptions options(@Nullable String resume) {
    if (collusion != null) {
      Problem.requireRange("--collusion", collusion, 0, Job.MAX_COLLUSION);
    }
    try {
      Integer memoryMib = memory == null ? null : JobOptions.parseMemoryMib(memory);
      return new JobOptions(name, collusion, priority, memoryMib, resume);
    } catch (IllegalArgumentException e) {
      throw Problem.usage("--memory: " + e.getMessage());
    }
  }

  boolean hasInputs() {
    return !results.isEmpty();
  }

  /** The source's inputs, which are to be hashed. */
  InputPacker files(JobSource source, InputPacker.Filter filter, Output output)
      throws IOException, RefusedJob {
    NativeSha256.install();
    return source.inputs(filter, output);
  }

  /** Gives their jobs by their names, in order. See {@link GridClient#addResult}. */
  Map<String, Hash> addResults(
      InputPacker inputs, GridClient client, Lookup lookup, List<Hash> awaited) throws IOException {
    Map<String, Hash> jobs = new TreeMap<>();
    for (Map.Entry<String, String> result : resultsByName().entrySet()) {
      Hash job = lookup.resolve(result.getValue());
      client.addResult(inputs, result.getKey(), job, awaited);
      jobs.put(result.getKey(), job);
    }
    return jobs;
  }

  private Map<String, String> resultsByName() {
    Map<String, String> byName = new TreeMap<>();
    for (String result : results) {
      String[] parts = result.split("=", 2);
      if (parts.length < 2) {
        throw Problem.usage("--input-result takes NAME=ID, not " + result);
      } else if (byName.put(parts[0], parts[1]) != null) {
        throw Problem.usage("two inputs are named " + parts[0] + "; a job finds them by name");
      }
    }
    return byName;
  }
}
