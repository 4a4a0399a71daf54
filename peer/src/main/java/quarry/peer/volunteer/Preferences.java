package quarry.peer.volunteer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.transport.DefaultCaps;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.SettingLines;

/** What a volunteer lets the grid use: the defaults, changed by lines in the data folder's file. */
public record Preferences(
    int cores,
    int memoryMb,
    int diskMb,
    int trafficMbPerDay,
    Hours hours,
    boolean onBattery,
    boolean onMetered,
    boolean whenBusy,
    boolean updates,
    boolean unconfined) {
  public static final String FILE_NAME = "limits.txt";

  /**
   * These settings have files of their own, since a peer that goes back to the release before each
   * would refuse it in the main file.
   */
  public static final String UNCONFINED_FILE_NAME = "unconfined.txt";

  public static final String HOURS_FILE_NAME = "hours.txt";

  private static final String NONE = "none";

  /**
   * Quiet and cool: a quarter of the cores, and only when nothing else wants them.
   *
   * <p>{@code onBattery} and {@code whenBusy} gain the hours in which the machine is unplugged or
   * in use, and spare the steps that each stop drops. Neither gain was measured. They are off
   * because a volunteer gives only idle capacity (journal/volunteer.md). Turn the first on if the
   * battery does not matter, and the second if other programs keep a machine busy but can share it.
   *
   * <p>{@code unconfined} gains the cores of a machine whose system cannot confine a worker. It is
   * off because a job that breaks the JVM would then have all the user's rights
   * (journal/bugs/unconfined-by-default.md). Turn it on for a machine or a container that holds
   * nothing of value.
   */
  public static Preferences volunteer(int machineCores) {
    return new Preferences(
        Math.max(1, machineCores / 4),
        2048,
        DefaultCaps.DISK_MB,
        DefaultCaps.TRAFFIC_MB_PER_DAY,
        Hours.ANY,
        false,
        false,
        false,
        true,
        false);
  }

  /** For this machine, before the file is read. {@code cores} is null unless it was given. */
  public static Preferences defaults(boolean dedicated, @Nullable Integer cores) {
    int machineCores = Runtime.getRuntime().availableProcessors();
    Preferences defaults = dedicated ? dedicated(machineCores) : volunteer(machineCores);
    return cores == null ? defaults : defaults.withCores(cores);
  }

  private static Preferences dedicated(int machineCores) {
    return new Preferences(
        machineCores,
        2048,
        DefaultCaps.DEDICATED_DISK_MB,
        Integer.MAX_VALUE,
        Hours.ANY,
        true,
        true,
        true,
        true,
        false);
  }

  /** These, as changed by the folder's file if it has one. */
  public Preferences in(Path folder) throws IOException {
    try {
      return with(saved(folder));
    } catch (IllegalArgumentException e) {
      throw new IOException(folder.resolve(FILE_NAME) + ": " + e.getMessage(), e);
    }
  }

  /** Saves settings such as {@code cores=2}, or throws IllegalArgumentException and saves none. */
  public static void change(Path folder, List<String> changes) throws IOException {
    Map<String, String> changed = new LinkedHashMap<>();
    changes.forEach(change -> changed.putAll(setting(change)));
    Map<String, String> settings = saved(folder);
    settings.putAll(changed);
    int cores = volunteer(1).with(settings).cores();
    int machineCores = Runtime.getRuntime().availableProcessors();
    if (changed.containsKey("cores") && cores > machineCores) {
      throw new IllegalArgumentException(
          "cores must be at most " + machineCores + ", which this machine has");
    }
    saveApart(folder, UNCONFINED_FILE_NAME, "unconfined", changed);
    saveApart(folder, HOURS_FILE_NAME, "hours", changed);
    save(folder, FILE_NAME, changed);
  }

  private static void saveApart(
      Path folder, String fileName, String name, Map<String, String> changed) throws IOException {
    String value = changed.remove(name);
    if (value != null) {
      save(folder, fileName, Map.of(name, value));
    }
  }

  private static void save(Path folder, String fileName, Map<String, String> changed)
      throws IOException {
    Path file = folder.resolve(fileName);
    String text = Presence.exists(file, folder) ? PrivateFiles.read(file) : "# quarry limits 1";
    List<String> lines = new ArrayList<>(text.lines().toList());
    changed.forEach((name, value) -> put(name, value, lines));
    PrivateFiles.write(file, String.join("\n", lines) + "\n");
  }

  /** Changes the setting's lines and keeps their comments, or adds a line. */
  private static void put(String name, String value, List<String> lines) {
    boolean found = false;
    for (int i = 0; i < lines.size(); i++) {
      String[] parts = lines.get(i).split("#", 2);
      if (!SettingLines.tidy(parts[0]).isEmpty() && setting(parts[0]).containsKey(name)) {
        lines.set(i, name + " = " + value + (parts.length > 1 ? " #" + parts[1] : ""));
        found = true;
      }
    }
    if (!found) {
      lines.add(name + " = " + value);
    }
  }

  /** By the names that the file uses. */
  public Map<String, Object> byName() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("cores", cores);
    values.put("memory_mb", memoryMb);
    values.put("disk_mb", diskMb);
    values.put("traffic_mb_per_day", trafficMbPerDay == Integer.MAX_VALUE ? NONE : trafficMbPerDay);
    values.put("hours", hours.toString());
    values.put("on_battery", onBattery);
    values.put("on_metered", onMetered);
    values.put("when_busy", whenBusy);
    values.put("updates", updates);
    values.put("unconfined", unconfined);
    return values;
  }

  long trafficBytesPerDay() {
    return (long) trafficMbPerDay << 20;
  }

  private Preferences withCores(int cores) {
    return new Preferences(
        cores,
        memoryMb,
        diskMb,
        trafficMbPerDay,
        hours,
        onBattery,
        onMetered,
        whenBusy,
        updates,
        unconfined);
  }

  private Preferences with(Map<String, String> settings) {
    Map<String, Object> values = byName();
    settings.forEach((name, value) -> {
      if (values.replace(name, value) == null) {
        throw new IllegalArgumentException(
            "\"" + name + "\" is not one of " + String.join(", ", byName().keySet()));
      }
    });
    return new Preferences(
        number(values, "cores", 0, 1024),
        number(values, "memory_mb", 256, 1 << 20),
        number(values, "disk_mb", 1, Integer.MAX_VALUE),
        NONE.equals(values.get("traffic_mb_per_day"))
            ? Integer.MAX_VALUE
            : number(values, "traffic_mb_per_day", 1, Integer.MAX_VALUE),
        Hours.parse(String.valueOf(values.get("hours"))),
        flag(values, "on_battery"),
        flag(values, "on_metered"),
        flag(values, "when_busy"),
        flag(values, "updates"),
        flag(values, "unconfined"));
  }

  private static Map<String, String> saved(Path folder) throws IOException {
    Map<String, String> settings = new LinkedHashMap<>();
    for (String name : List.of(FILE_NAME, UNCONFINED_FILE_NAME, HOURS_FILE_NAME)) {
      Path file = folder.resolve(name);
      if (Presence.exists(file, folder)) {
        SettingLines.read(file, Preferences::setting).forEach(settings::putAll);
      }
    }
    return settings;
  }

  private static Map<String, String> setting(String line) {
    String[] parts = SettingLines.tidy(line).toLowerCase(Locale.ROOT).split("=", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException("\"" + line + "\" is not a setting such as cores=2");
    }
    return Map.of(parts[0].strip(), parts[1].strip());
  }

  private static int number(Map<String, Object> values, String name, int least, int most) {
    String text = String.valueOf(values.get(name));
    if (!text.matches("\\d{1,10}") || Long.parseLong(text) < least || Long.parseLong(text) > most) {
      throw new IllegalArgumentException(
          "%s must be a whole number from %d to %d, not \"%s\"".formatted(name, least, most, text));
    }
    return Integer.parseInt(text);
  }

  private static boolean flag(Map<String, Object> values, String name) {
    return switch (String.valueOf(values.get(name))) {
      case "true", "yes" -> true;
      case "false", "no" -> false;
      default -> throw new IllegalArgumentException(name + " must be yes or no");
    };
  }
}
