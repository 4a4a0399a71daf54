package quarry.runtime.search;

import java.util.ArrayList;
import java.util.List;
import quarry.wire.TeamNote;

/**
 * What one of a team says about a position's score. It may rest on other claims, and may be false.
 *
 * @param isLower whether the score is at least {@code bound}, or else at most
 * @param move the one that gets a lower bound, if any
 * @param effort the logarithm of the fuel that finding it without hearsay would take, roughly. It
 *     is never below that of a claim that it rests on
 * @param fresh the same for the fuel that its finder spent on it
 */
record Claim(long key, boolean isLower, int bound, int move, int effort, int fresh) {
  static final int MAX_EFFORT = 63;

  private static final int NUMBERS = 3;
  private static final int EFFORT_BITS = 6;

  /** Whether it says that the score is above the number, or that it is not. */
  boolean decides(int above) {
    return isLower == (bound > above);
  }

  void addTo(TeamNote.Builder note) {
    note.addKeys(key).addClaims(bound).addClaims(move);
    note.addClaims((fresh << EFFORT_BITS | effort) << 1 | (isLower ? 1 : 0));
  }

  /** Takes as much as makes sense. */
  static List<Claim> allIn(TeamNote note) {
    List<Claim> claims = new ArrayList<>();
    for (int i = 0; i < Math.min(note.getKeysCount(), note.getClaimsCount() / NUMBERS); i++) {
      int flags = note.getClaims(NUMBERS * i + 2);
      claims.add(
          new Claim(
              note.getKeys(i),
              (flags & 1) == 1,
              Math.clamp(note.getClaims(NUMBERS * i), -Visit.BEYOND, Visit.BEYOND),
              Math.clamp(note.getClaims(NUMBERS * i + 1), Ply.NONE, Calls.MAX_BRANCHES),
              flags >>> 1 & MAX_EFFORT,
              flags >>> (1 + EFFORT_BITS) & MAX_EFFORT));
    }
    return claims;
  }
}
