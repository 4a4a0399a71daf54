package quarry.cli.coop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;
import quarry.cli.Output;
import quarry.cli.Problem;
import quarry.cli.Spreadsheet;
import quarry.cli.TableOptions;
import quarry.cli.Totals;
import quarry.cli.Units;
import quarry.core.identity.Identity;
import quarry.peer.keys.MemberNames;

/**
 * The people whom a table names, each with a name and a file that nobody else has.
 *
 * @param faults what is wrong with each other row, by its line
 * @param ignored the columns that are no term of a membership
 * @param totals the lines that sum up others
 */
record Roster(
    List<Entry> entries, SortedMap<Long, String> faults, List<String> ignored, List<Long> totals) {
  private static final List<String> COLUMNS =
      List.of("name", "campus", "researcher", "always_on", "machines", "valid");
  private static final int MAX_ROWS = 200_000;
  private static final int MAX_FILE_NAME_BYTES = 255;

  /** Spreadsheets and pandas write a whole number as 128.0, 128,00 or 1,000 too. */
  private static final Pattern WHOLE = Pattern.compile("([1-9][.,'\\h]\\d{3}|\\d{1,9})(?:[.,]0+)?");

  record Entry(long line, String name, GivenTerms terms) {}

  static Roster read(Path file, TableOptions options, MemberNames names) throws IOException {
    Spreadsheet table = Spreadsheet.read(file, COLUMNS, options);
    List<String> header = table.header();
    for (String column : COLUMNS) {
      if (Collections.frequency(header, column) > 1) {
        throw Problem.usage(file + " has two columns named " + column);
      }
    }
    if (table.rows().isEmpty() || table.rows().size() > MAX_ROWS) {
      throw Problem.usage("%s must have from 1 to %,d rows".formatted(file, MAX_ROWS));
    }
    List<Entry> entries = new ArrayList<>();
    SortedMap<Long, String> faults = new TreeMap<>();
    List<Long> totals = new ArrayList<>();
    Map<String, Entry> byFile = new HashMap<>();
    for (Spreadsheet.Row row : table.rows()) {
      if (isSummary(row.cell(header.indexOf("name")), row)) {
        totals.add(row.line());
        continue;
      }
      try {
        Entry entry = entryOf(row, header);
        requireOwnFile(entry, byFile);
        names.add(entry.name());
        entries.add(entry);
      } catch (IOException | TypeConversionException bad) {
        faults.put(row.line(), String.valueOf(bad.getMessage()));
      }
    }
    Set<Long> summing = Set.copyOf(totals);
    List<Spreadsheet.Row> others =
        table.rows().stream().filter(it -> !summing.contains(it.line())).toList();
    for (Spreadsheet.Row row : new Footer(others, header).rows()) {
      faults.putIfAbsent(
          row.line(),
          "it may be a remark below the table. Delete it, or move it to the top if it is a member");
    }
    if (endsWithASum(entries)) {
      faults.put(
          entries.getLast().line(),
          "its machines are the sum of the others'. Delete it if it is a total, or give it a campus");
    }
    List<String> ignored =
        header.stream().filter(it -> !it.isEmpty() && !COLUMNS.contains(it)).toList();
    return new Roster(entries, faults, ignored, totals);
  }

  private static Entry entryOf(Spreadsheet.Row row, List<String> header) throws IOException {
    if (row.cells().size() > header.size()) {
      throw new IOException("it has more cells than the header; put a name with a comma in quotes");
    }
    Function<String, String> cell = column -> row.cell(header.indexOf(column));
    String name = MemberNames.plain(cell.apply("name"), "name");
    if (name.equalsIgnoreCase("name")) {
      throw new IOException("it repeats the header");
    }
    String campus = cell.apply("campus");
    String valid = cell.apply("valid");
    return new Entry(
        row.line(),
        name,
        new GivenTerms(
            campus.isEmpty() ? null : MemberNames.plain(campus, "campus"),
            yesOrNo("researcher", cell.apply("researcher")),
            yesOrNo("always_on", cell.apply("always_on")),
            valid.isEmpty() ? null : Units.parseDuration(valid),
            machinesIn(cell.apply("machines"))));
  }

  /** A row of totals has its label in any column, and may count the names. */
  private static boolean isSummary(String name, Spreadsheet.Row row) {
    Stream<String> labels = name.matches("[\\d.,]*") ? row.cells().stream() : Stream.of(name);
    return labels.anyMatch(Totals::isLabel);
  }

  /** In a language that {@link Totals} lacks, the sum itself gives such a row away. */
  private static boolean endsWithASum(List<Entry> entries) {
    if (entries.size() < 3 || entries.getLast().terms().campus() != null) {
      return false;
    }
    List<Entry> above = entries.subList(0, entries.size() - 1);
    int sum = above.stream().mapToInt(it -> requireNonNullElse(it.terms().machines(), 0)).sum();
    return above.stream().filter(it -> it.terms().machines() != null).count() > 1
        && Integer.valueOf(sum).equals(entries.getLast().terms().machines());
  }

  /** Says what of the table is not used. */
  void noteUnused(Output output) {
    if (!ignored.isEmpty()) {
      output.note("These columns were ignored: " + String.join("; ", ignored) + ".");
    }
    if (!totals.isEmpty()) {
      output.note(
          "These lines look like totals, and were left out: %s. If one is a member, give its NAME in place of --from."
              .formatted(totals.stream().map(String::valueOf).collect(Collectors.joining(", "))));
    }
  }

  /** Throws if there are faults, which are by line. {@code done} is what then happens to nobody. */
  static void requireNone(SortedMap<Long, String> faults, String done) {
    if (!faults.isEmpty()) {
      String lines =
          faults.entrySet().stream()
              .map(fault -> "\n  line " + fault.getKey() + ": " + fault.getValue())
              .collect(Collectors.joining());
      throw Problem.usage("nobody was " + done + ", as the roster has bad rows:" + lines)
          .with("bad_lines", List.copyOf(faults.keySet()));
    }
  }

  private static @Nullable Integer machinesIn(String cell) throws IOException {
    if (cell.isEmpty()) {
      return null;
    }
    Matcher whole = WHOLE.matcher(cell);
    int count = whole.matches() ? Integer.parseInt(whole.group(1).replaceAll("\\D", "")) : 0;
    if (count < Identity.USUAL_MACHINES || count > Identity.MAX_MACHINES) {
      throw new IOException(
          "machines is \"%s\"; write a whole number from %d to %d, or nothing for up to %d"
              .formatted(
                  cell, Identity.USUAL_MACHINES, Identity.MAX_MACHINES, Identity.USUAL_MACHINES));
    }
    return count;
  }

  private static @Nullable Boolean yesOrNo(String column, String cell) throws IOException {
    return switch (cell.toLowerCase(Locale.ROOT).replaceFirst("(?<=^[01])[.,]0+$", "")) {
      case "" -> null;
      case "yes", "y", "true", "1", "x" -> true;
      case "no", "n", "false", "0" -> false;
      default -> throw new IOException("%s is \"%s\"; write yes or no".formatted(column, cell));
    };
  }

  /** Windows and macOS take names that differ in case or in composition for one file. */
  private static void requireOwnFile(Entry entry, Map<String, Entry> byFile) throws IOException {
    String file = InviteCommand.fileName(entry.name());
    if (file.startsWith(".") || file.getBytes(UTF_8).length > MAX_FILE_NAME_BYTES) {
      throw new IOException("\"%s\" makes no file's name".formatted(entry.name()));
    }
    String folded = Normalizer.normalize(file, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    Entry other = byFile.putIfAbsent(folded, entry);
    if (other != null) {
      throw new IOException(
          "\"%s\" is too like \"%s\" on line %d. One name is one person, so drop a row or add something that tells them apart"
              .formatted(entry.name(), other.name(), other.line()));
    }
  }
}
