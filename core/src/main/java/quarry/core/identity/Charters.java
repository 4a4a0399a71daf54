package quarry.core.identity;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import quarry.model.Hash;
import quarry.wire.Charter;

/**
 * How charters combine. Copies of the operator's folder can each sign some, unaware of the rest.
 */
public final class Charters {
  /** The bytes decide a tie, so that the order in which charters were seen never does. */
  private static final Comparator<Charter.Body> BY_SERIAL =
      Comparator.comparingLong(Charter.Body::getSerial)
          .thenComparing(
              Charter.Body::toByteString, ByteString.unsignedLexicographicalComparator());

  private Charters() {}

  /** One that has the changes of all. It is the newest of them, if that has them and no equal. */
  public static Charter.Body merge(List<Charter.Body> charters) {
    List<Charter.Body> all = charters.stream().distinct().sorted(BY_SERIAL.reversed()).toList();
    Charter.Body newest = all.getFirst();
    if (all.stream()
        .skip(1)
        .allMatch(it -> it.getSerial() < newest.getSerial() && covers(newest, it))) {
      return newest;
    }
    Charter.Body.Builder merged =
        newest.toBuilder()
            .setSerial(newest.getSerial() + 1)
            .clearRevoked()
            .addAllRevoked(union(all, Charter.Body::getRevokedList))
            .clearLifted()
            .addAllLifted(union(all, Charter.Body::getLiftedList))
            .clearRetiredRuntimes()
            .addAllRetiredRuntimes(union(all, Charter.Body::getRetiredRuntimesList))
            .setOldestProtocol(
                all.stream().mapToInt(Charter.Body::getOldestProtocol).max().orElseThrow());
    Shares.merge(merged, all);
    Charter.Body keyed = withLatestReleaseKey(all);
    if (!keyed.equals(newest)) {
      setReleaseKey(merged, keyed.getReleaseKey(), releaseKeyMs(keyed));
    }
    return merged.build();
  }

  /** Whether one is at least as new as the other, and has all of it that must never be undone. */
  public static boolean covers(Charter.Body one, Charter.Body other) {
    return one.getSerial() >= other.getSerial() && keepsAllOf(one, other);
  }

  static boolean keepsAllOf(Charter.Body one, Charter.Body other) {
    return one.getOldestProtocol() >= other.getOldestProtocol()
        && releaseKeyMs(one) >= releaseKeyMs(other)
        && Shares.areKept(one, other)
        && one.getRetiredRuntimesList().containsAll(other.getRetiredRuntimesList())
        && Set.copyOf(one.getRevokedList()).containsAll(other.getRevokedList())
        && Set.copyOf(one.getLiftedList()).containsAll(other.getLiftedList());
  }

  /** The key counts as later than the one that it replaces, whatever the clock says. */
  public static void nameReleaseKey(Charter.Body.Builder charter, Hash key, long wallMs) {
    setReleaseKey(charter, key.bytes(), Math.max(wallMs, releaseKeyMs(charter) + 1));
  }

  /**
   * The same with that key, which may be empty, and with no additions, in which a thief may have
   * set a date far ahead, or left no room for one.
   */
  public static Charter.Body withFirstReleaseKey(Charter.Body charter, ByteString key) {
    return charter.toBuilder().setReleaseKey(key).clearAdditions().build();
  }

  static Charter.Body withLatestReleaseKey(List<Charter.Body> charters) {
    return Collections.max(
        charters,
        Comparator.<Charter.Body>comparingLong(Charters::releaseKeyMs).thenComparing(BY_SERIAL));
  }

  static long releaseKeyMs(Charter.BodyOrBuilder charter) {
    return CharterDates.of(charter).getReleaseKeyMs();
  }

  private static void setReleaseKey(Charter.Body.Builder charter, ByteString key, long namedMs) {
    CharterDates.change(charter.setReleaseKey(key), it -> it.setReleaseKeyMs(namedMs));
  }

  private static <T> List<T> union(List<Charter.Body> all, Function<Charter.Body, List<T>> field) {
    return all.stream().flatMap(it -> field.apply(it).stream()).distinct().toList();
  }
}
