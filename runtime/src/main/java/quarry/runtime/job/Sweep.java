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
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SequencedMap;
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

  /**
   * Finds a table for a root task that has these components. With none, cells are arguments in
   * order. A list's type is given as that of an array.
   */
  public interface Source {
    Table open(SequencedMap<String, Class<?>> components) throws IOException;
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

  /** Null for a job in another language, whose arguments have no names. */
  private final @Nullable Arguments arguments;

  private final List<String> components;
  private final Table table;
  private final List<String> shared;
  private final List<WordForm> sharedForms;

  /** For each component, its column, or -1 if it is the next of the shared arguments. */
  private final List<Integer> columnOf = new ArrayList<>();

  private Sweep(Program program, byte[] jar, Source source, Row shared)
      throws RefusedJob, IOException {
    this.program = program;
    this.shared = shared.cells();
    sharedForms = shared.forms();
    arguments =
        program.code().foreign() == null ? new Arguments(program.code().mainClass(), jar) : null;
    components = arguments == null ? List.of() : arguments.components();
    SequencedMap<String, Class<?>> types = new LinkedHashMap<>();
    for (String component : components) {
      Class<?> type = Objects.requireNonNull(arguments).typeOf(types.size());
      types.put(
          component, type == List.class ? arguments.elementTypeOf(types.size()).arrayType() : type);
    }
    table = source.open(types);
    if (!table.columns().isEmpty() && !components.isEmpty()) {
      matchColumns();
    }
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
        List<String> words = wordsOf(row);
        JobPackage alone =
            JobPackage.withRoot(
                program, jar, inputs, table.columns(), words, () -> construct(words, row));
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

  private void matchColumns() throws RefusedJob {
    List<String> missing = new ArrayList<>();
    for (String component : components) {
      int column = find(component, String::strip);
      // Of components such as n and N, each needs its exact name.
      if (column < 0 && components.stream().filter(it -> names(it, component)).count() == 1) {
        column = find(component, Sweep::loosely);
      }
      columnOf.add(column);
      if (column < 0) {
        missing.add(component);
      }
    }
    // Nothing shows a tuple's other fields again, so none may be dropped.
    boolean hasOtherFields = table.columns().size() > components.size() - missing.size();
    if ((missing.size() > shared.size() || hasOtherFields)
        && table.hasTuples()
        && IntStream.range(0, columnOf.size())
            .allMatch(i -> columnOf.get(i) < 0 || columnOf.get(i) == i)) {
      columnOf.clear();
    } else if (missing.size() != shared.size()) {
      throw new RefusedJob(
          missing.isEmpty()
              ? "the table has all of " + jobName() + "'s components, so it takes no arguments"
              : "the table has no column for %s's %s: add each as a column, or give each as an argument for all rows"
                  .formatted(jobName(), String.join(", ", missing)));
    }
  }

  private int find(String component, UnaryOperator<String> form) throws RefusedJob {
    List<String> titles = table.columns().stream().map(form).toList();
    int column = titles.indexOf(form.apply(component));
    if (column != titles.lastIndexOf(form.apply(component))) {
      throw new RefusedJob("the table has two columns for " + component);
    }
    return column;
  }

  private Object construct(List<String> words, Row row) throws RefusedJob {
    Arguments parser = Objects.requireNonNull(arguments);
    if (!columnOf.isEmpty()) {
      List<WordForm> byComponent = new ArrayList<>();
      int nextShared = 0;
      for (int column : columnOf) {
        byComponent.add(
            column < 0 ? formAt(sharedForms, nextShared++) : formAt(row.forms(), column));
      }
      return parser.constructFromComponents(words, byComponent);
    }
    List<WordForm> forms = new ArrayList<>(row.forms());
    forms.addAll(
        Collections.nCopies(words.size() - shared.size() - forms.size(), WordForm.ANY_WORD));
    forms.addAll(sharedForms);
    return parser.constructFromFields(words, forms, table.columns());
  }

  private static WordForm formAt(List<WordForm> forms, int index) {
    return index < forms.size() ? forms.get(index) : WordForm.ANY_WORD;
  }

  private List<String> wordsOf(Row row) throws RefusedJob {
    List<String> cells = row.cells();
    List<String> words = new ArrayList<>();
    int width = table.columns().isEmpty() ? cells.size() : table.columns().size();
    if (cells.size() > width) {
      throw new RefusedJob(
          "it has more cells than the header: give each column a title, and put a list in quotes");
    }
    if (columnOf.isEmpty()) {
      for (int i = 0; i < width; i++) {
        words.add(i < cells.size() ? cells.get(i) : "");
      }
      words.addAll(shared);
    }
    Iterator<String> rest = shared.iterator();
    for (int i = 0; i < columnOf.size(); i++) {
      int column = columnOf.get(i);
      words.add(column < 0 ? rest.next() : word(column < cells.size() ? cells.get(column) : "", i));
    }
    return words;
  }

  private String word(String cell, int component) {
    Class<?> type = Objects.requireNonNull(arguments).typeOf(component);
    if (type == String.class || type == char.class || type == Character.class) {
      return cell;
    }
    return cell.replace('\u00a0', ' ').strip();
  }

  private String jobName() {
    return program.code().mainClass().getSimpleName();
  }
}
