package quarry.cli.job;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.core.client.JobStatus;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobJson;
import quarry.peer.keys.Profile;
import quarry.runtime.codec.PlainValues;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.Trace;
import quarry.wire.Failure;
import quarry.wire.Outcome;

/** Shows how a job ended. For people, standard output gets the value and nothing else. */
public final class Results {
  static final String NOT_FINAL =
      "Not final: the job's keepers cannot decide its end for now. It ends with this outcome when they can, unless it was cancelled.";

  private Results() {}

  /** Returns the exit status. */
  public static int show(
      JobStatus found, GridClient client, Profile profile, ConvictedOption convicted, Output output)
      throws IOException, InterruptedException {
    JobStatus status = client.withValue(convicted.applyTo(found));
    if (status.isWithheld()) {
      ConvictedOption.warn(status, output);
      output.answerScripts(JobJson.result(status));
      return ConvictedOption.exitStatus(status);
    } else if (status.notFinal() != null) {
      ConvictedOption.warn(status, output);
      return showNotFinal(status, status.notFinal().outcome(), output);
    }
    Chain chain = status.chain();
    Outcome outcome = chain.outcome();
    if (outcome == null) {
      output.note(
          chain.hasEnded()
              ? "The job was " + JobJson.cancelled(status) + "."
              : "The job is still running: " + ProgressText.line(status));
    } else if (outcome.hasFailure()) {
      output.note(explain(outcome.getFailure(), chain, client, profile));
    } else {
      output.note(assurance(chain));
    }
    ConvictedOption.warn(status, output);
    if (outcome != null && outcome.hasValue()) {
      output.answerValue(JobJson.result(status));
    } else {
      output.answerScripts(JobJson.result(status));
    }
    return exitStatus(chain);
  }

  /** Standard output has only a final value, so that no script takes this one for the job's end. */
  private static int showNotFinal(JobStatus status, Outcome outcome, Output output) {
    if (outcome.hasFailure()) {
      output.note("The job's failure, which is not final:");
      output.note(Failures.describe(outcome.getFailure(), List.of()));
    } else if (!output.isJson()) {
      output.note("The job's value, which is not final:");
      output.noteValue(PlainValues.decode(outcome.getValue()));
    }
    output.note(assurance(status.chain()));
    warnIfNotFinal(status, output);
    output.answerScripts(JobJson.result(status));
    return Exit.RUNNING;
  }

  static void warnIfNotFinal(JobStatus status, Output output) {
    if (status.notFinal() != null) {
      output.note(
          NOT_FINAL + "\nTo wait for that: quarry result --final " + status.chain().id().hex());
    }
  }

  /** For a run on this machine. Returns the exit status. */
  static int show(Outcome outcome, List<Trace> thrown, Output output) {
    if (outcome.hasValue()) {
      output.answerValue(JobJson.outcome(outcome));
      return Exit.OK;
    }
    output.note(Failures.describe(outcome.getFailure(), thrown));
    output.answerScripts(JobJson.outcome(outcome));
    return Exit.FAILED;
  }

  static String assurance(Chain chain) {
    int collusion = chain.job().collusion();
    return collusion == 0
        ? "Audited, not certified: at --collusion 0, one liar could have changed this result."
        : "Certified: right unless %d members agreed on a lie.".formatted(collusion + 1);
  }

  static int exitStatus(Chain chain) {
    return switch (chain.state()) {
      case DONE -> Exit.OK;
      case RUNNING -> Exit.RUNNING;
      default -> Exit.FAILED;
    };
  }

  static void requireCurrentRuntime(Job job) {
    if (!hasOwnRuntime(job)) {
      throw Problem.usage(
          "this job is of another release or JDK; `quarry run` runs it with this one");
    }
  }

  private static boolean hasOwnRuntime(Job job) {
    return JobPackage.runtimes().contains(job.runtime());
  }

  static Failures.Code download(Job job, GridClient client) throws IOException {
    requireCurrentRuntime(job);

    return new Failures.Code(client.download(job, job.body().getCode()), client.inputs(job));
  }

  private static String explain(Failure failure, Chain chain, GridClient client, Profile profile)
      throws InterruptedException {
    Job job = chain.job();
    // Another member's code runs in this process only if the user asks for that.
    List<Trace> thrown =
        job.owner().equals(profile.identity().owner())
            ? Failures.replayQuickly(
                () -> requireNonNull(client.whole(chain).outcome()).getFailure(),
                () -> download(job, client))
            : List.of();
    return Failures.describe(failure, thrown)
        + (failure.hasTask() && hasOwnRuntime(job)
            ? "\nTo run just that task here, as it is or with mended code: quarry replay %s [--with JOB]"
                .formatted(job.id())
            : "");
  }
}
