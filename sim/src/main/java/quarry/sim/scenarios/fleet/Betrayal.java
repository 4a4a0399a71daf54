package quarry.sim.scenarios.fleet;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import quarry.sim.liars.Lie;
import quarry.sim.scenarios.Hazards;
import quarry.sim.scenarios.fleet.FleetOptions.Ingredient;

/** A seat's first machine begins to lie, by itself, so long after the first job. */
public record Betrayal(long atMs, int seat, Lie lie) {
  private static final List<Lie> WASTES =
      List.of(Lie.NEEDLESS_LOANS, Lie.ENDLESS_CHECKS, Lie.LONG_BATCHES);

  /** Every kind in turn. A small fleet has too few, so a wrong one and a waster come first. */
  static List<Betrayal> draw(List<Seat> seats, FleetOptions options, RandomGenerator random) {
    List<Lie> lies = new ArrayList<>(List.of(Lie.values()));
    Collections.shuffle(lies, random);
    Collections.swap(lies, 0, lies.indexOf(Lie.TURNCOAT));
    Collections.swap(lies, 1, lies.indexOf(WASTES.get(random.nextInt(WASTES.size()))));
    List<Integer> places =
        IntStream.range(0, seats.size())
            .filter(seat -> seats.get(seat).role() != Role.DEDICATED)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(places, random);
    List<Betrayal> all = new ArrayList<>();
    for (int i = 0; i < seats.size() * Hazards.LIAR_SHARE; i++) {
      Lie lie = lies.get(i % lies.size());
      long atMs = random.nextLong(options.lengthMs());
      if (options.has(Ingredient.LIARS)
          && (options.has(Ingredient.WASTERS) || !WASTES.contains(lie))) {
        all.add(new Betrayal(atMs, places.get(i), lie));
      }
    }
    return List.copyOf(all);
  }
}
