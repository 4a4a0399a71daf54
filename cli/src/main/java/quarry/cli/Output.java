package quarry.cli;

import java.io.PrintWriter;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quarry.peer.client.EscapingWriter;
import quarry.peer.client.Json;

/** Where a command speaks: its answer to standard output, and all else to standard error. */
public final class Output {
  @Option(names = "--json", description = "Print one JSON object on standard output.")
  private boolean json;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  public boolean isJson() {
    return json;
  }

  /** Prints the object for scripts, or the text for people. */
  public void answer(Object object, Object text) {
    PrintWriter out = command.commandLine().getOut();
    if (json) {
      Json.write(object, out);
    } else {
      out.print(harmless(text.toString()));
    }
    out.println();
    out.flush();
  }

  /** Prints the object for scripts, or just its "value" for people, as it is written. */
  public void answerValue(Map<String, @Nullable Object> object) {
    Object value = object.get("value");
    PrintWriter out = command.commandLine().getOut();
    if (!json && value instanceof String text) {
      boolean exact = Boolean.getBoolean("quarry.redirected");
      try (PrintWriter fit = new PrintWriter(new EscapingWriter(out, it -> !exact && steers(it)))) {
        fit.print(text);
      }
    } else {
      Json.write(json ? object : value, out);
    }
    out.println();
    out.flush();
  }

  /** Prints a line for each, as they come, and gives their number. */
  public <T> long answerLines(Iterable<T> items, Function<T, String> line) {
    PrintWriter out = command.commandLine().getOut();
    long count = 0;
    for (T item : items) {
      out.print(harmless(line.apply(item)) + System.lineSeparator());
      count++;
    }
    out.flush();
    return count;
  }

  /** Prints a value for people on standard error, where no script takes it for the answer. */
  public void noteValue(@Nullable Object value) {
    if (value instanceof String text) {
      note(text);
    } else {
      Json.write(value, err());
      note("");
    }
  }

  /** Whether standard output has failed to take something. */
  public boolean isLost() {
    return command.commandLine().getOut().checkError();
  }

  /** For an answer that people have already had as a note. */
  public void answerScripts(Object object) {
    if (json) {
      answer(object, "");
    }
  }

  public void note(String text) {
    err().println(harmless(text));
    err().flush();
  }

  public PrintWriter err() {
    return command.commandLine().getErr();
  }

  /** Jobs and peers write some of the text, and must not be able to steer the terminal. */
  public static String harmless(String text) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      if (steers(chars[i])) {
        chars[i] = '?';
      }
    }
    return new String(chars);
  }

  private static boolean steers(int letter) {
    return Character.isISOControl(letter) && letter != '\n' && letter != '\t';
  }
}
