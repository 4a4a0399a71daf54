package quarry.peer.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;

/** The events that an operator should hear of. */
public final class Alarms {
  /** By the event's name. */
  public static final Map<String, String> MEANINGS = read();

  private Alarms() {}

  private static Map<String, String> read() {
    try (InputStream in = Alarms.class.getResourceAsStream("alarms.txt")) {
      Properties lines = new Properties();
      lines.load(in);
      return lines.stringPropertyNames().stream()
          .collect(Collectors.toUnmodifiableMap(name -> name, lines::getProperty));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
