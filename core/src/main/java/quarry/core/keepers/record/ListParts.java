package quarry.core.keepers.record;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.Locale;
import quarry.model.Malformed;
import quarry.wire.JobCard;
import quarry.wire.ListPart;

/** A long list of jobs is read in parts, so that no part keeps a peer's thread for long. */
public final class ListParts {
  private static final int MAX_SPLITS = 6;

  /** Each line of a part is verified twice, unless only a few can match. */
  private static final int LINES = 1_000;

  private static final int LINES_TO_MATCH = 4_000;

  private ListParts() {}

  public static boolean isNamed(JobCard.Body card, String text) {
    return !text.isEmpty() && card.getName().equals(text);
  }

  public static boolean startsItsId(JobCard.Body card, String text) {
    String id = HexFormat.of().formatHex(card.getJobId().toByteArray());
    return !text.isEmpty() && id.startsWith(text.toLowerCase(Locale.ROOT));
  }

  public static void requireSplits(int splits) {
    Malformed.unless(splits >= 0 && splits <= MAX_SPLITS, "a list has too many parts");
  }

  /** Whether to begin again with so many splits. A submission has no time for that. */
  public static boolean needsMore(ListPart part, int splits) {
    return splits > part.getSplits() && !part.hasSinceMs();
  }

  /** How often a list of so many lines must be halved. */
  public static int splitsFor(ListPart part, int lines) {
    int splits = 0;
    while (splits < MAX_SPLITS && lines >> splits > mostLines(part) / 2) {
      splits++;
    }
    return splits;
  }

  /** Twice what a part has on average. */
  public static int mostLines(ListPart part) {
    return 2 * (part.hasMatching() ? LINES_TO_MATCH : LINES);
  }

  public static boolean holds(ListPart part, ByteString id) {
    return (id.byteAt(0) & ((1 << part.getSplits()) - 1)) == part.getNumber();
  }
}
