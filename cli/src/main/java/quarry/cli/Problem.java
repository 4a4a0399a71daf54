package quarry.cli;

import java.util.LinkedHashMap;
import java.util.Map;

/** Ends a command with a message for its user and an exit status. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient Map<String, Object> details = new LinkedHashMap<>();

  public Problem(int status, String message) {
    super(message);
    this.status = status;
  }

  public static Problem usage(String message) {
    return new Problem(Exit.USAGE, message);
  }

  public static void requireRange(String option, long value, long least, long most) {
    if (value < least || value > most) {
      throw usage(option + " must be from " + least + " to " + most);
    }
  }

  /** Adds a key to the object that {@code --json} prints. */
  public Problem with(String key, Object value) {
    details.put(key, value);
    return this;
  }

  public int status() {
    return status;
  }

  Map<String, Object> details() {
    return details;
  }
}
