package quarry.core.identity;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.model.Hash;
import quarry.wire.Charter;
import quarry.wire.CharterAdditions;

/** A charter's shares of the grid. Of two charters, a researcher's later count holds. */
public final class Shares {
  /** Only the latest changes have a date, since a charter's additions are small. */
  static final int MAX_DATED = 256;

  private final Charter.BodyOrBuilder charter;

  /** By the first eight bytes of a researcher's key. */
  private final Map<Long, Long> datesMs = new HashMap<>();

  private final long undatedMs;

  private Shares(Charter.BodyOrBuilder charter) {
    this.charter = charter;
    CharterDates.of(charter)
        .getSharesList()
        .forEach(it -> datesMs.merge(it.getResearcher(), it.getSetMs(), Math::max));
    undatedMs = datesMs.size() < MAX_DATED ? 0 : Collections.min(datesMs.values());
  }

  /** The count is later than the one that it replaces, whatever the clock says. */
  public static void set(Charter.Body.Builder charter, Hash researcher, int count, long wallMs) {
    Shares shares = new Shares(charter);
    shares.datesMs.put(researcher.a(), Math.max(wallMs, shares.dateMs(researcher.a()) + 1));
    List<Charter.Shares> others =
        charter.getSharesList().stream().filter(it -> idOf(it) != researcher.a()).toList();
    charter.clearShares().addAllShares(others);
    if (count > 1) {
      charter.addSharesBuilder().setOwnerKey(researcher.bytes()).setCount(count);
    }
    setDates(charter, shares.datesMs);
  }

  /** Whether one has every count of the other, or a later one. */
  static boolean areKept(Charter.Body one, Charter.Body other) {
    Shares ones = new Shares(one);
    return new Shares(other)
        .datesMs.entrySet().stream().allMatch(it -> ones.dateMs(it.getKey()) >= it.getValue());
  }

  /** Gives the merged charter the latest counts of all. The first of them decides a tie. */
  static void merge(Charter.Body.Builder merged, List<Charter.Body> charters) {
    List<Shares> all = charters.stream().map(Shares::new).toList();
    Map<Long, Long> datesMs = new HashMap<>();
    merged.clearShares();
    for (Shares one : all) {
      one.datesMs.forEach((researcher, ms) -> datesMs.merge(researcher, ms, Math::max));
      for (Charter.Shares count : one.charter.getSharesList()) {
        if (one.equals(
            Collections.max(all, Comparator.comparingLong(it -> it.dateMs(idOf(count)))))) {
          merged.addShares(count);
        }
      }
    }
    setDates(merged, datesMs);
  }

  static long idOf(Charter.Shares shares) {
    return Hash.from(shares.getOwnerKey()).a();
  }

  private long dateMs(long researcher) {
    return datesMs.getOrDefault(researcher, undatedMs);
  }

  private static void setDates(Charter.Body.Builder charter, Map<Long, Long> datesMs) {
    List<CharterAdditions.SharesDate> latest =
        datesMs.entrySet().stream()
            .sorted(
                Map.Entry.<Long, Long>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .limit(MAX_DATED)
            .map(it ->
                CharterAdditions.SharesDate.newBuilder()
                    .setResearcher(it.getKey())
                    .setSetMs(it.getValue())
                    .build())
            .toList();
    CharterDates.change(charter, it -> it.clearShares().addAllShares(latest));
  }
}
