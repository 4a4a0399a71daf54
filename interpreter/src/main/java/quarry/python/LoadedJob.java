package quarry.python;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.python.bridge.Call;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.codec.Titles;
import quarry.runtime.sandbox.JobCode;
import quarry.runtime.sandbox.classes.Refusal;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.Parameter;

/** The interpreter once it has imported a job's main module. Each run of a task starts from it. */
final class LoadedJob implements ForeignCode {
  private static final long IMPORT_FUEL = 60_000 * Meter.FUEL_PER_MILLI;

  /** A worker keeps it for as long as the job, and copies it for each run. */
  private static final int MAX_IMPORTED_BYTES = 256 << 20;

  private static final int MAX_TITLE_CHARS = 120;
  private static final PrintStream SILENT = new PrintStream(OutputStream.nullOutputStream());

  private final Image image;
  private final String main;
  private final Folders folders;
  private final Snapshot imported;
  private final List<Parameter> parameters;

  /** Only a client parses arguments, on one thread, and a sweep may have millions of rows. */
  private @Nullable Guest parser;

  private LoadedJob(
      Image image, String main, Folders folders, Snapshot imported, List<Parameter> parameters) {
    this.image = image;
    this.main = main;
    this.folders = folders;
    this.imported = imported;
    this.parameters = parameters;
  }

  /** Call it on a step thread, whose meter it replaces. */
  static LoadedJob load(Image image, Sources sources, JobCode bridge, Runnable checkpoint)
      throws Refusal {
    boolean namesNumpy =
        sources.files().values().stream()
            .anyMatch(it -> new String(it, ISO_8859_1).contains("numpy"));
    Snapshot start = image.snapshot(namesNumpy ? Image.Start.NUMPY : Image.Start.PLAIN);
    Folders folders = new Folders(image, sources.files());
    Meter meter = bridge.installMeter(used -> allowance(used, checkpoint), _ -> {});
    meter.begin(0);
    try (Guest guest = new Guest(image, start, folders, meter::charge, SILENT)) {
      var flags = sources.flags();
      Parts loaded =
          reply(
              guest,
              List.of("load", sources.main(), flags.stillClock(), List.copyOf(flags.perTask())));
      Snapshot imported = guest.snapshot();
      if (imported.bytes() > MAX_IMPORTED_BYTES) {
        throw new Refusal("importing the job takes more than 256 MiB: read its data in the tasks");
      }
      List<Parameter> parameters =
          loaded.list(1).each().stream().map(LoadedJob::parameter).toList();
      return new LoadedJob(image, sources.main(), folders, imported, parameters);
    } catch (TaskFailure e) {
      throw new Refusal(
          sources.main() + " cannot be imported: " + e.kind() + ": " + e.getMessage());
    }
  }

  private static Parameter parameter(Parts it) {
    Parameter.Kind kind =
        Stream.of(Parameter.Kind.values())
            .filter(each -> each.name().equals(it.text(1)))
            .findFirst()
            .orElseThrow(Marshal::malformed);
    return new Parameter(it.text(0), kind, it.isTrue(2), it.isTrue(3), it.isTrue(4));
  }

  private static long allowance(long usedFuel, Runnable checkpoint) {
    if (usedFuel > IMPORT_FUEL) {
      throw TaskFailure.limit("it may compute for about a minute; move the work into a task");
    }
    checkpoint.run();
    return usedFuel + Meter.FUEL_PER_MILLI;
  }

  private static Parts reply(Guest guest, List<?> order) {
    Parts last = guest.serve(order, List.of());
    if (!last.text(0).equals("reply")) {
      throw Marshal.malformed();
    }
    return last;
  }

  @Override
  public List<Parameter> parameters() {
    return parameters;
  }

  @Override
  public List<String> bind(List<String> names, List<String> args) {
    Guest guest = parser;
    if (guest == null) {
      guest = new Guest(image, imported, folders, used -> Meter.current().charge(used), SILENT);
    }
    parser = null;
    try {
      List<String> bound = reply(guest, List.of("bind", names, args)).list(1).texts();
      parser = guest;
      return bound;
    } catch (TaskFailure e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  @Override
  public String title(List<String> args) {
    return Titles.clip((main + " " + String.join(" ", args)).strip(), MAX_TITLE_CHARS);
  }

  @Override
  public Object[] call(String function, Object state, @Nullable Object input) {
    List<?> answers = Parts.of(Objects.requireNonNullElse(input, List.of())).all();
    Parts last = run(List.of("run", state, Optional.empty()), answers, Meter.current().out());
    if (last.text(0).equals("changed")) {
      // The interpreter finds the line by running the task again, and then fails it.
      last = run(List.of("run", state, last.text(1)), answers, SILENT);
    }
    return switch (last.text(0)) {
      case Call.DONE -> new Object[] {Call.DONE, last.get(1)};
      case "found" -> new Object[] {Call.DONE, Optional.of(last.bytes(1))};
      case Call.ALL, Call.ANY, Call.FIRST -> stepOf(last.text(0), last.list(1).each());
      case Call.FORWARD -> stepOf(Call.FORWARD, List.of(last.list(1)));
      default -> throw Marshal.malformed();
    };
  }

  private static Object[] stepOf(String kind, List<Parts> calls) {
    List<Object> step = new ArrayList<>(List.of(kind));
    for (Parts call : calls) {
      step.add(call.text(0));
      step.add(call.bytes(1));
    }
    return step.toArray();
  }

  private Parts run(List<?> order, List<?> answers, PrintStream out) {
    Meter meter = Meter.current();
    try (Guest guest = new Guest(image, imported, folders, meter::charge, out)) {
      guest.charge(guest.memory.length);
      return guest.serve(order, answers);
    } catch (RuntimeException e) {
      meter.throwIfStopped();
      throw e;
    }
  }
}
