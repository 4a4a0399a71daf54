package quarry.runtime.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputNames;
import quarry.model.inputs.InputPacker;
import quarry.runtime.engine.Program;
import quarry.runtime.engine.RowTasks;
import quarry.runtime.inputs.JobInputs;
import quarry.runtime.sandbox.support.ForeignCode;
import quarry.runtime.sandbox.support.Parameter;
import quarry.wire.WordForm;

/**
 * One job with a root task for each row of a table. Its value is the list of their attempts. All
 * the tasks are constructed first, so a bad row is refused before anything runs.
 */
public final class Sweep {
  /** {@code number} is what a refusal calls it. {@code forms} may be shorter than the cells. */
  public record Row(long number, List<String> cells, List<WordForm> forms) {
    public Row(long number, List<String> cells) {
      this(number, cells, List.of());
    }
  }

  /**
   * Rows, which are read once.
   *
   * @param columns their titles. If there are none, the cells are the first arguments in order
   * @param hasTuples whether the cells go in order if the titles are not the components' names
   */
  public record Table(List<String> columns, Iterator<Row> rows, boolean hasTuples) {}

  /** Finds a table for a root task that has these components. With none, cells go in order. */
  public interface Source {
    Table open(List<Parameter> components) throws IOException;

    /** Is told the components that neither a column nor a shared argument gives. */
    default void takeDefaults(List<String> components) {}
  }

  /** Knows the values of rows that have run before. */
  public interface Memory {
    Memory NONE = _ -> null;

    /**
     * Is asked once for each row, in order. Gives the encoded value, or null if the row must run.
     *
     * @param row stands for the task, the code and the runtime, but not for the inputs
     */
    @Nullable ByteString valueOf(Hash row) throws IOException;
  }

  private static final int MAX_ROWS = 10_000_000;
  private static final Pattern GAPS = Pattern.compile("[\\h\\v_-]+");

  private final Program program;

  /** Null for a job in another language, which parses its own arguments. */
  private final @Nullable Arguments arguments;

  private final List<Parameter> components;
  private final Table table;
  private final Row shared;

  /** The components that get a word. It is empty if the cells go in order. */
  private final List<Parameter> given = new ArrayList<>();

  /** For each of those, its column, or -1 if it is the next of the shared arguments. */
  private final List<Integer> columnOf = new ArrayList<>();

  private final List<String> givenNames;

  private Sweep(Program program, byte[] jar, Source source, Row shared)
      throws RefusedJob, IOException {
    this.program = program;
    this.shared = shared;
    ForeignCode foreign = program.code().foreign();
    arguments = foreign == null ? new Arguments(program.code().mainClass(), jar) : null;
    components =
        foreign == null ? Objects.requireNonNull(arguments).components() : foreign.parameters();
    table = source.open(components);
    if (!table.columns().isEmpty() && !components.isEmpty()) {
      source.takeDefaults(matchColumns());
    }
    givenNames = namesOf(given);
    int untitled = table.columns().stream().map(String::strip).toList().indexOf("");
    if (components.isEmpty() && untitled >= 0) {
      throw new RefusedJob(
          "column %d has no title, and this job takes each column as an argument: delete it if it only numbers the rows, or else give it a title"
              .formatted(untitled + 1));
    }
  }

  /** Whether a column's title names a component, as "Step size" does {@code stepSize}. */
  public static boolean names(String title, String component) {
    return loosely(title).equals(loosely(component));
  }

  private static String loosely(String name) {
    return GAPS.matcher(InputNames.composed(name).toLowerCase(Locale.ROOT)).replaceAll("");
  }

  /** The code that a job of one row would have. */
  public static byte[] jarOf(Path job, JobFlags flags, Path cacheDir)
      throws RefusedJob, IOException {
    return TrimmedJar.of(JobPackage.jarOf(job, flags, cacheDir), new JarCache(cacheDir));
  }

  /**
   * As {@link JobPackage#prepare}, for a jar that {@link #jarOf} has made.
   *
   * @param shared the arguments that the table lacks
   * @param tasks a file to write, which must stay until the job is saved
   */
  public static JobPackage prepare(
      byte[] jar,
      List<String> shared,
      InputPacker inputs,
      Source source,
      Memory memory,
      Path tasks,
      InputPacker.Progress progress)
      throws RefusedJob, IOException {
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(tasks))) {
      JobPackage job = start(jar, inputs.pack(progress), new Row(0, shared), source, memory, out);
      InputData all =
          inputs
              .add(JobInputs.LARGE_ROOT, tasks, 0, Files.size(tasks))
              .pack(InputPacker.Progress.NONE);
      return new JobPackage(jar, all, job.root(), job.title(), job.workTotal());
    } catch (Malformed pastLimit) {
      throw new RefusedJob(String.valueOf(pastLimit.getMessage()));
    }
  }

  /**
   * Runs job code. The package still lacks what was written to {@code tasks}, as its root's data.
   */
  static JobPackage start(
      byte[] jar, InputData inputs, Row shared, Source source, Memory memory, OutputStream tasks)
      throws RefusedJob, IOException {
    try {
      return OnStepThread.call(() -> {
        try {
          return new Sweep(JobPackage.load(jar, inputs), jar, source, shared)
              .write(jar, inputs, memory, new RowTasks(tasks));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private JobPackage write(byte[] jar, InputData inputs, Memory memory, RowTasks tasks)
      throws RefusedJob, IOException {
    double work = 0;
    String first = "";
    String runtime = JobPackage.runtimeOf(jar);
    Hash scope = Hasher.of("sweep 1").add(jar).add(runtime.getBytes(UTF_8)).hash();
    while (table.rows().hasNext()) {
      if (tasks.count() == MAX_ROWS) {
        throw new RefusedJob("a sweep has at most 10 million rows");
      }
      Row row = table.rows().next();
      try {
        Words words = wordsOf(row);
        JobPackage alone = JobPackage.withRoot(program, jar, inputs, words, () -> construct(words));
        first = tasks.count() == 0 ? alone.title() : first;
        if (alone.root().getBody().size() > RowTasks.MAX_ROW_BYTES) {
          throw new RefusedJob("its task takes more than 4 MiB: give large data as an input");
        }
        ByteString known = memory.valueOf(Hasher.of("row 1").add(scope).add(alone.root()).hash());
        if (known == null || !tasks.addKnown(alone.root(), known)) {
          tasks.add(alone.root());
          work += alone.workTotal();
        }
      } catch (RefusedJob e) {
        throw new RefusedJob("row " + row.number() + ": " + e.getMessage());
      }
    }
    if (tasks.count() == 0) {
      throw new RefusedJob("the table has no rows");
    }
    String title = "a sweep of " + tasks.count() + ", from " + first;
    return new JobPackage(
        jar, inputs, tasks.finish(program.codec()), title, Double.isFinite(work) ? work : 0);
  }

  /** Gives the components that are left to their defaults. */
  private List<String> matchColumns() throws RefusedJob {
    List<Integer> found = new ArrayList<>();
    List<Parameter> missing = new ArrayList<>();
    for (Parameter component : components) {
      found.add(columnFor(component.name()));
      if (found.getLast() < 0) {
        missing.add(component);
      }
    }
    int sharedCount = shared.cells().size();
    List<Parameter> left = missing.stream().skip(sharedCount).toList();
    boolean lacksValues = !left.stream().allMatch(Parameter::hasDefault);
    // Nothing shows a tuple's other fields again, so none may be dropped.
    boolean hasOtherFields =
        table.hasTuples() && table.columns().size() > components.size() - missing.size();
    if ((hasOtherFields || (lacksValues && table.hasTuples()))
        && IntStream.range(0, found.size()).allMatch(i -> found.get(i) < 0 || found.get(i) == i)) {
      return List.of();
    } else if (sharedCount > missing.size()
        || lacksValues
        || (!left.isEmpty() && (hasOtherFields || missing.size() == components.size()))) {
      throw new RefusedJob(
          missing.isEmpty()
              ? "the table has all of " + jobName() + "'s components, so it takes no arguments"
              : "the table has no column for %s's %s: add each as a column, or give each as an argument for all rows"
                  .formatted(jobName(), String.join(", ", namesOf(missing))));
    }
    for (int i = 0; i < found.size(); i++) {
      if (!left.contains(components.get(i))) {
        given.add(components.get(i));
        columnOf.add(found.get(i));
      }
    }
    return namesOf(left);
  }

  private static List<String> namesOf(List<Parameter> components) {
    return components.stream().map(Parameter::name).toList();
  }

  private int columnFor(String component) throws RefusedJob {
    int column = find(component, title -> InputNames.composed(title.strip()));
    // Of components such as n and N, each needs its exact name.
    return column < 0 && components.stream().filter(it -> names(it.name(), component)).count() == 1
        ? find(component, Sweep::loosely)
        : column;
  }

  private int find(String component, UnaryOperator<String> form) throws RefusedJob {
    List<String> titles = table.columns().stream().map(form).toList();
    int column = titles.indexOf(form.apply(component));
    if (column != titles.lastIndexOf(form.apply(component))) {
      throw new RefusedJob("the table has two columns for " + component);
    }
    return column;
  }

  private Object construct(Words words) throws RefusedJob {
    Arguments parser = Objects.requireNonNull(arguments);
    return given.isEmpty()
        ? parser.constructFromFields(words.texts(), words.forms(), table.columns())
        : parser.constructFromComponents(words.texts(), words.forms());
  }

  private Words wordsOf(Row row) throws RefusedJob {
    int width = table.columns().isEmpty() ? row.cells().size() : table.columns().size();
    if (row.cells().size() > width) {
      throw new RefusedJob(
          "it has more cells than the header: give each column a title, and put a list in quotes");
    }
    List<String> texts = new ArrayList<>();
    List<WordForm> forms = new ArrayList<>();
    int count = given.isEmpty() ? width + shared.cells().size() : given.size();
    int nextShared = 0;
    for (int i = 0; i < count; i++) {
      int column = !given.isEmpty() ? columnOf.get(i) : i < width ? i : -1;
      Row from = column < 0 ? shared : row;
      int at = column < 0 ? nextShared++ : column;
      String text = at < from.cells().size() ? from.cells().get(at) : "";
      texts.add(column < 0 || given.isEmpty() ? text : word(text, given.get(i)));
      forms.add(at < from.forms().size() ? from.forms().get(at) : WordForm.ANY_WORD);
    }
    return new Words(givenNames, texts, forms);
  }

  private static String word(String cell, Parameter component) {
    return component.kind() == Parameter.Kind.TEXT && !component.isList()
        ? cell
        : cell.replace('\u00a0', ' ').strip();
  }

  private String jobName() {
    return arguments == null ? JobPackage.FOREIGN_ROOT : program.code().mainClass().getSimpleName();
  }
}
