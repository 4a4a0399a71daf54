package quarry.core.transfer;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quarry.wire.Part;

/** The parts that a download lacks, who has announced them, and which to ask for next. */
final class PartPicker {
  /** A choice looks at only so many parts, which bounds its time. */
  private static final int LOOKAHEAD = 512;

  /** Of announced parts that are not wanted, or not yet. */
  private static final int MAX_UNWANTED = 1 << 14;

  /** The sources that have announced the parts with one short name. */
  static final class Holders {
    private long bits;
    private int wantedParts;

    boolean include(Source source) {
      return (bits & source.bit) != 0;
    }
  }

  /**
   * Sets of sources, as of one moment.
   *
   * @param nearHolders whose announcement of a part keeps it from being fetched from afar
   * @param mayImport which of the other parts may be, by their short names
   */
  record View(long usable, long presumed, long nearHolders, IntPredicate mayImport, long nowMs) {
    private boolean isLike(View earlier) {
      return usable == earlier.usable
          && presumed == earlier.presumed
          && nowMs - earlier.nowMs < Download.LOOK_AGAIN_MS;
    }
  }

  private final RandomGenerator random;
  private final Map<Part, Wanted> all = new HashMap<>();
  private final SequencedSet<Wanted> unasked = new LinkedHashSet<>();
  private final Map<Integer, Holders> holders = new HashMap<>();

  /** The sources that had nothing to give under that view, and need not be looked at again. */
  private long barren;

  private @Nullable View barrenUnder;

  PartPicker(RandomGenerator random) {
    this.random = random;
  }

  @Nullable Wanted find(Part part) {
    return all.get(part);
  }

  @Nullable Wanted firstUnasked() {
    return unasked.isEmpty() ? null : unasked.getFirst();
  }

  Wanted add(Fetch fetch, Part part) {
    Wanted wanted = new Wanted(fetch, part, holdersOf(Wanted.shortName(part)));
    if (all.putIfAbsent(part, wanted) != null) {
      throw new IllegalStateException("two fetches of one part");
    }
    wanted.holders.wantedParts++;
    set(wanted, Wanted.Plain.UNASKED);
    return wanted;
  }

  void set(Wanted wanted, Wanted.State state) {
    boolean isRetry = wanted.state != Wanted.Plain.UNASKED;
    wanted.state = state;
    unasked.remove(wanted);
    if (state == Wanted.Plain.UNASKED) {
      // One that a source lacks goes last, so that it holds up no others.
      if (isRetry && wanted.lacking == 0) {
        unasked.addFirst(wanted);
      } else {
        unasked.addLast(wanted);
      }
      barren &=
          ~(wanted.holders.bits
              | wanted.fetch.hinted
              | (barrenUnder == null ? 0 : barrenUnder.presumed));
    } else if (state == Wanted.Plain.OVER
        && all.remove(wanted.part, wanted)
        && --wanted.holders.wantedParts == 0) {
      holders.remove(wanted.shortName);
    }
  }

  void hurry(Wanted wanted) {
    if (unasked.size() > LOOKAHEAD && wanted.state == Wanted.Plain.UNASKED) {
      unasked.addFirst(wanted);
      barren = 0;
    }
  }

  void reconsider(Source source) {
    barren &= ~source.bit;
  }

  void announce(Source source, List<Integer> shortNames) {
    if (holders.size() > all.size() + MAX_UNWANTED) {
      holders.values().removeIf(some -> some.wantedParts == 0);
    }
    shortNames.forEach(name -> holdersOf(name).bits |= source.bit);
  }

  void retract(Source source, Wanted wanted) {
    wanted.holders.bits &= ~source.bit;
  }

  /** Frees the source's bit for another. */
  void forget(Source source) {
    reconsider(source);
    holders.values().forEach(some -> some.bits &= ~source.bit);
    for (Wanted wanted : all.values()) {
      wanted.lacking &= ~source.bit;
      wanted.fetch.hinted &= ~source.bit;
    }
  }

  /**
   * The part to ask of the source. In a crowd it is the one that fewest have announced, so that
   * neighbours come to hold different parts, and can all send at once. Otherwise it is the first.
   */
  @Nullable Wanted pick(Source source, View view, boolean rarestFirst) {
    if (barrenUnder == null || !view.isLike(barrenUnder)) {
      barren = 0;
      barrenUnder = view;
    }
    if ((barren & source.bit) != 0) {
      return null;
    }
    Wanted best = null;
    long bestRank = Long.MAX_VALUE;
    int count = Math.min(LOOKAHEAD, unasked.size());
    // Multiplying by a random odd number shuffles the places, with one draw.
    int shuffle = rarestFirst ? random.nextInt() | 1 : 0;
    int place = 0;
    for (Wanted wanted : unasked) {
      if (++place > count) {
        break;
      } else if (mayHave(source, wanted, view)) {
        long rank =
            ((long) Long.bitCount(wanted.holders.bits) << Integer.SIZE)
                + Integer.toUnsignedLong(place * shuffle);
        if (rank < bestRank && isNearEnough(source, wanted, view)) {
          best = wanted;
          bestRank = rank;
          count = rarestFirst ? count : 0;
        }
      }
    }
    barren |= best == null ? source.bit : 0;
    return best;
  }

  private static boolean mayHave(Source source, Wanted wanted, View view) {
    long announced = wanted.holders.bits & view.usable;
    long guesses = (wanted.fetch.hinted | view.presumed) & view.usable;
    // Those that lacked it are asked again only when nobody else is left.
    if ((announced | (guesses & ~wanted.lacking)) != 0) {
      guesses &= ~wanted.lacking;
    }
    return ((announced | (view.nowMs >= source.nextGuessMs ? guesses : 0)) & source.bit) != 0;
  }

  private static boolean isNearEnough(Source source, Wanted wanted, View view) {
    return source.distance == Distance.SAME_CAMPUS
        || ((wanted.holders.bits & view.nearHolders) == 0 && view.mayImport.test(wanted.shortName));
  }

  private Holders holdersOf(int shortName) {
    return holders.computeIfAbsent(shortName, _ -> new Holders());
  }
}
