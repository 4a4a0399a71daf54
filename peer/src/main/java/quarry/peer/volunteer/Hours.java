package quarry.peer.volunteer;

import java.time.LocalTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The part of each day in which a machine may work. Equal ends mean the whole day. */
public record Hours(LocalTime from, LocalTime until) {
  static final Hours ANY = new Hours(LocalTime.MIDNIGHT, LocalTime.MIDNIGHT);

  private static final String TIME = "([01]?\\d|2[0-3]|24(?![:.](?!00)))(?:[:.]([0-5]\\d))?";
  private static final Pattern RANGE = Pattern.compile(TIME + " *(?:-|–|to) *" + TIME);

  /** Throws {@link IllegalArgumentException}. */
  static Hours parse(String text) {
    Matcher range = RANGE.matcher(text);
    if (text.equals("any")) {
      return ANY;
    } else if (!range.matches()) {
      throw new IllegalArgumentException(
          "hours must be any, or two times of a 24-hour clock such as 22-7:30, not \""
              + text
              + '"');
    }
    return new Hours(timeAt(range, 1), timeAt(range, 3));
  }

  private static LocalTime timeAt(Matcher range, int group) {
    String minutes = range.group(group + 1);
    return LocalTime.of(
        Integer.parseInt(range.group(group)) % 24, minutes == null ? 0 : Integer.parseInt(minutes));
  }

  boolean include(LocalTime time) {
    return from.isBefore(until)
        ? !time.isBefore(from) && time.isBefore(until)
        : !time.isBefore(from) || time.isBefore(until);
  }

  @Override
  public String toString() {
    return from.equals(until) ? "any" : from + "-" + until;
  }
}
