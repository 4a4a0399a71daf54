package quarry.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.MissingParameterException;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;
import quarry.peer.client.GridException;
import quarry.peer.client.Json;
import quarry.runtime.job.RefusedJob;

/** Turns whatever ends a command into a message and an exit status. */
public final class Errors {
  private Errors() {}

  /** What the user would be told. */
  public static String reason(Throwable cause) {
    return messageOf(explain(cause));
  }

  static int badUsage(ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    int status = report(Problem.usage(messageOf(mistake)), command, List.of(args));
    UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
    if (mistake instanceof MissingParameterException && command.getCommandName().equals("status")) {
      command.getErr().println("It shows a job. `quarry volunteer` shows what this machine does.");
    }
    command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    return status;
  }

  static int report(Throwable cause, CommandLine command, List<String> args) {
    // Gains the stack trace; there is no figure or journal entry for that. Off, because the trace
    // hides the message. Turn it on to report a bug.
    if (System.getenv("QUARRY_DEBUG") != null) {
      cause.printStackTrace(command.getErr());
    }
    Problem problem = explain(cause);
    command.getErr().println("quarry: " + Output.harmless(messageOf(problem)));
    command.getErr().flush();
    if (args.stream().takeWhile(arg -> !arg.equals("--")).anyMatch("--json"::equals)) {
      Map<String, Object> object = new LinkedHashMap<>(problem.details());
      object.put("error", messageOf(problem));
      command.getOut().println(Json.write(object));
      command.getOut().flush();
    }
    return problem.status();
  }

  private static Problem explain(Throwable cause) {
    return switch (cause) {
      case Problem problem -> problem;
      case GridException e -> explain(e);
      case RefusedJob e -> Problem.usage(messageOf(e));
      case UncheckedIOException e -> explain(Objects.requireNonNull(e.getCause()));
      case NoSuchFileException e -> Problem.usage("there is no file or folder " + e.getFile());
      case AccessDeniedException e -> Problem.usage("you have no permission for " + e.getFile());
      case FileAlreadyExistsException e -> Problem.usage(e.getFile() + " is in the way");
      case NotDirectoryException e -> Problem.usage(e.getFile() + " is not a folder");
      case IOException e -> Problem.usage(messageOf(e));
      case OutOfMemoryError _ ->
          new Problem(Exit.FAILED, "out of memory; give Java more with QUARRY_JAVA_OPTS=-Xmx16g");
      default ->
          new Problem(
              Exit.FAILED, "this is a bug in Quarry (QUARRY_DEBUG=1 shows where): " + cause);
    };
  }

  private static Problem explain(GridException e) {
    return switch (e) {
      case GridException.Busy busy ->
          new Problem(
                  Exit.BUSY,
                  "busy: %s. Nothing was saved; try again in %s."
                      .formatted(messageOf(e), Units.time(busy.retryAfter().toMillis())))
              .with("retry_after_s", busy.retryAfter().toMillis() / 1000.0);
      case GridException.NoAnswer _ -> new Problem(Exit.NO_ANSWER, messageOf(e));
      case GridException.Convicted _ -> new Problem(Exit.CONVICTED, messageOf(e));
      case GridException.Refused _ -> Problem.usage(messageOf(e));
    };
  }

  private static String messageOf(Throwable cause) {
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
