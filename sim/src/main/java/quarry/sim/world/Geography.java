package quarry.sim.world;

/** How far apart machines are. */
public interface Geography {
  /** 1 ms inside a campus and 5 to 40 ms between two, with up to a fifth more at random. */
  Geography CAMPUSES =
      new Geography() {
        @Override
        public long delayUs(Machine from, Machine to) {
          return campusDelayUs(from.campus(), to.campus());
        }

        @Override
        public long jitterUs(long delayUs) {
          return delayUs / 5 + 500;
        }
      };

  /** That of {@link #CAMPUSES}, by the campuses' numbers. */
  static long campusDelayUs(int from, int to) {
    int low = Math.min(from, to);
    int high = Math.max(from, to);
    return low == high ? 1000 : 5000 + Math.floorMod(Mix.of(low, high), 35_000L);
  }

  /** One way, without jitter. */
  long delayUs(Machine from, Machine to);

  /** The most that chance adds to such a delay. */
  long jitterUs(long delayUs);

  /** What a new link takes beyond its round trips. */
  default long handshakeUs() {
    return 0;
  }
}
