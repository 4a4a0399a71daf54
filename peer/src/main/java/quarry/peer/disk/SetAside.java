package quarry.peer.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import quarry.peer.keys.Presence;

/** Damaged databases: damaged.db, then damaged-2.db and so on. None is ever replaced. */
public final class SetAside {
  private static final Pattern NAME = Pattern.compile("damaged(-[0-9]+)?\\.db(-wal)?");

  private SetAside() {}

  /** With their logs. */
  public static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> NAME.matcher(String.valueOf(file.getFileName())).matches())
          .sorted()
          .toList();
    }
  }

  /** Gives its new name. The log goes last, or the file might pass for whole without it. */
  static Path database(Path file) throws IOException {
    Path aside = name(file, firstFreeNumber(file));
    Files.move(file, aside);
    strayLog(file);
    return aside;
  }

  /** A log that SQLite must not get. Gives its new name. */
  static Path log(Path file) throws IOException {
    return Files.move(Database.logOf(file), Database.logOf(name(file, firstFreeNumber(file))));
  }

  /** Has a log follow its database, after a crash too. SQLite would delete one that it finds. */
  static void strayLog(Path file) throws IOException {
    Path log = Database.logOf(file);
    if (Presence.exists(log) && !Presence.exists(file, log)) {
      int free = firstFreeNumber(file);
      boolean lastLacksOne = free > 1 && !Presence.exists(Database.logOf(name(file, free - 1)));
      Files.move(log, Database.logOf(name(file, lastLacksOne ? free - 1 : free)));
    }
  }

  private static int firstFreeNumber(Path file) throws IOException {
    int number = 1;
    while (Presence.exists(name(file, number))
        || Presence.exists(Database.logOf(name(file, number)))) {
      number++;
    }
    return number;
  }

  private static Path name(Path file, int number) {
    return file.resolveSibling(number == 1 ? "damaged.db" : "damaged-" + number + ".db");
  }
}
