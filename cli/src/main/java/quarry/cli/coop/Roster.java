package quarry.cli.coop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;
import quarry.cli.Problem;
import quarry.cli.Spreadsheet;
import quarry.cli.Units;
import quarry.core.identity.Identity;
import quarry.peer.keys.MemberNames;

/**
 * The people whom a table names, each with a name and a file that nobody else has.
 *
 * @param faults what is wrong with each other row, by its line
 * @param ignored the columns that are no term of a membership
 */
record Roster(List<Entry> entries, SortedMap<Long, String> faults, List<String> ignored) {
  private static final List<String> COLUMNS =
      List.of("name", "campus", "researcher", "always_on", "machines", "valid");
  private static final int MAX_ROWS = 200_000;
  private static final int MAX_FILE_NAME_BYTES = 255;

  record Entry(long line, String name, GivenTerms terms) {}

  static Roster read(Path file, MemberNames names) throws IOException {
    Spreadsheet table = Spreadsheet.read(file, "name");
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
    Map<String, Entry> byFile = new HashMap<>();
    for (Spreadsheet.Row row : table.rows()) {
      try {
        Entry entry = entryOf(row, header);
        requireOwnFile(entry, byFile);
        names.add(entry.name());
        entries.add(entry);
      } catch (IOException | TypeConversionException bad) {
        faults.put(row.line(), String.valueOf(bad.getMessage()));
      }
    }
    List<String> ignored =
        header.stream().filter(it -> !it.isEmpty() && !COLUMNS.contains(it)).toList();
    return new Roster(entries, faults, ignored);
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
    int count = cell.matches("\\d{1,9}") ? Integer.parseInt(cell) : 0;
    if (!cell.isEmpty() && (count < Identity.USUAL_MACHINES || count > Identity.MAX_MACHINES)) {
      throw new IOException(
          "machines must be from %d to %d"
              .formatted(Identity.USUAL_MACHINES, Identity.MAX_MACHINES));
    }
    return cell.isEmpty() ? null : count;
  }

  private static @Nullable Boolean yesOrNo(String column, String cell) throws IOException {
    return switch (cell.toLowerCase(Locale.ROOT)) {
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
