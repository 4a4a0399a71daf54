package quarry.core.checks;

import java.util.ArrayList;
import java.util.List;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.facts.Own;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Malformed;
import quarry.wire.CheckItem;
import quarry.wire.Payload;

/** Reads the items that another peer asks about. */
final class Items {
  /** Several seconds. A liar who claims too little fuel is still found out. */
  private static final long SPARE_FUEL = 30_000_000_000L;

  private Items() {}

  /** For an audit. The bounds are no part of the basis. */
  static CheckItem withSpareFuel(CheckItem item) {
    long fuel = Math.min(item.getFuel(), Long.MAX_VALUE / 2) + SPARE_FUEL;
    return item.toBuilder()
        .setFuel(fuel)
        .setCpuMicros(Math.max(item.getCpuMicros(), fuel / Own.MAX_FUEL_PER_MICRO))
        .build();
  }

  /** The item's facts. Throws {@link Malformed} if it is not sound. */
  static List<Certified> verify(Job job, CheckItem item, Signatures signatures) {
    Malformed.unless(
        item.getFuel() >= 0 && item.getCpuMicros() >= 0, "a check has a negative bound");
    // Or a liar could date its lies so early that their shunning is over before it begins.
    Malformed.unless(item.getDatedMs() >= job.body().getCreatedMs(), "a check predates its job");
    return item.getFactsList().stream()
        .map(fact -> Certified.verify(job, fact, signatures))
        .toList();
  }

  /** All that its steps may need, but for what they make themselves. */
  static List<Payload> payloads(CheckItem item) {
    List<Payload> payloads = new ArrayList<>(item.getTask().getPayloadsList());
    item.getFactsList().forEach(fact -> payloads.addAll(Facts.payloads(fact)));
    item.getWitnessesList().forEach(it -> payloads.addAll(it.getInput().getPayloadsList()));
    return payloads;
  }
}
