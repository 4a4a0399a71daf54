package quarry.model;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a rope small on the wire. Long literal stretches become payloads, and many small payloads
 * become a few larger ones. A large payload is never copied, so data that passes up through joins
 * is packed at most two or three times.
 */
public final class Packing {
  /** Naming a shorter stretch would take about as much as it does. */
  private static final int MIN_STORED_BYTES = 128;

  private static final int LARGE_BYTES = 1 << 20;

  /**
   * Small payloads stay as they are, to be shared, until merging would save more than this many.
   */
  private static final int MAX_SPARE_PIECES = 16;

  private Packing() {}

  /** Whether {@link #of} would change it. It reads no payload. */
  public static boolean isLoose(Rope rope) {
    return isLoose(rope, Piece.LOOSE_BYTES);
  }

  private static boolean isLoose(Rope rope, int literalBytes) {
    return rope.size() > Piece.LOOSE_BYTES
        && (longLiteralBytes(rope) > literalBytes || isScattered(rope));
  }

  /** The same bytes in other pieces. It reads and hashes nothing yet. */
  public static Rope of(Rope rope) {
    return of(rope, Piece.LOOSE_BYTES);
  }

  /** The same, if long literal stretches may take only so many bytes. */
  public static Rope of(Rope rope, int literalBytes) {
    if (!isLoose(rope, literalBytes)) {
      return rope;
    }
    boolean merges = isScattered(rope);
    Rope.Builder packed = new Rope.Builder();
    for (List<Piece> run : runs(rope)) {
      if (merges && countStored(run) > 1) {
        store(run, packed);
        continue;
      }
      for (Piece piece : run) {
        if (isLongLiteral(piece)) {
          store(List.of(piece), packed);
        } else {
          packed.add(piece);
        }
      }
    }
    return packed.build();
  }

  private static void store(List<Piece> run, Rope.Builder packed) {
    Rope.Builder builder = new Rope.Builder();
    run.forEach(builder::add);
    Rope whole = builder.build();
    int share = Piece.shareOf(whole.size());
    for (int at = 0; at < whole.size(); at += share) {
      Rope part = whole.slice(at, Math.min(whole.size(), at + share));
      packed.add(new Piece(Piece.Role.STORED, part.size(), part::bytes, null));
    }
  }

  private static int longLiteralBytes(Rope rope) {
    return rope.pieces().stream().filter(Packing::isLongLiteral).mapToInt(it -> it.size).sum();
  }

  private static boolean isScattered(Rope rope) {
    return rope.pieces().size() > MAX_SPARE_PIECES
        && runs(rope).stream().mapToLong(run -> Math.max(0, countStored(run) - 1)).sum()
            > MAX_SPARE_PIECES;
  }

  /** Each large payload by itself, and what lies between them. */
  private static List<List<Piece>> runs(Rope rope) {
    List<List<Piece>> runs = new ArrayList<>();
    boolean afterLarge = true;
    for (Piece piece : rope.pieces()) {
      boolean large = !piece.isLiteral() && piece.size >= LARGE_BYTES;
      if (large || afterLarge) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(piece);
      afterLarge = large;
    }
    return runs;
  }

  private static long countStored(List<Piece> run) {
    return run.stream().filter(it -> !it.isLiteral() || isLongLiteral(it)).count();
  }

  private static boolean isLongLiteral(Piece piece) {
    return piece.isLiteral() && piece.size >= MIN_STORED_BYTES;
  }
}
