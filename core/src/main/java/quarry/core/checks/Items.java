package quarry.core.checks;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.facts.Recall;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.LieProof;
import quarry.wire.Payload;
import quarry.wire.Stock;

/** Reads the items that another peer asks about. */
public final class Items {
  private static final int SHUNNING_PER_AGE = 7;

  static final int MAX_LONG_STEPS = 16;

  private Items() {}

  /** The item's facts. Throws {@link Malformed} if it is not sound. */
  static List<Certified> verify(Job job, CheckItem item, Signatures signatures) {
    Malformed.unless(
        item.getFuel() >= 0 && item.getCpuMicros() >= 0, "a check has a negative bound");
    // Or a liar could date its lies so early that their shunning is over before it begins.
    Malformed.unless(item.getDatedMs() >= job.body().getCreatedMs(), "a check predates its job");
    Malformed.unless(item.getScreenedForCount() <= Recall.MAX_PER_JOB, "a check is padded");
    return item.getFactsList().stream()
        .map(fact -> Certified.verify(job, fact, signatures))
        .toList();
  }

  /** Throws {@link Malformed} unless the item is sound, and is the one that the lie was about. */
  public static void verifyAgainst(Job job, LieProof proof, CheckItem item, Env env) {
    Malformed.unless(
        Facts.basis(job, item).equals(proof.getBasis())
            && job.taskId(item.getTask()).bytes().equals(proof.getTaskId()),
        "a specimen is not what its proof is about");
    verify(job, item, env.trust().signatures());
  }

  /** Whether a lie in the request would be shunned for much less than the charter's time. */
  static boolean isTooOld(CheckMessage.Request request, Env env) {
    long oldestMs =
        env.clock().wallMs() - env.trust().charter().getBody().getShunMs() / SHUNNING_PER_AGE;
    return request.getEntriesList().stream().anyMatch(it -> it.getItem().getDatedMs() < oldestMs);
  }

  /**
   * The entries that need a large payload which only their host has, and no earlier entry needs. An
   * earlier one most likely makes it, so they wait for those rather than fetch it.
   */
  static BitSet followers(CheckMessage.Request request) {
    Map<Long, Integer> holders = new HashMap<>();
    for (Stock stock : request.getStockList()) {
      stock.getPayloadsList().forEach(prefix -> holders.merge(prefix, 1, Integer::sum));
    }
    BitSet followers = new BitSet();
    for (int i = 0; i < request.getEntriesCount() && !holders.isEmpty(); i++) {
      for (Payload payload : request.getEntries(i).getItem().getTask().getPayloadsList()) {
        if (PayloadHash.isSound(payload)
            && Objects.equals(holders.remove(Hash.from(payload.getHash()).a()), 1)
            && payload.getSize() > Network.BULK_BYTES
            && i > 0) {
          followers.set(i);
        }
      }
    }
    return followers;
  }

  /** Some steps of those items that are very long, by the first eight bytes of their IDs. */
  static List<Long> longSteps(Stream<CheckItem> items) {
    return items
        .filter(item -> item.getCpuMicros() >= 1000 * Timings.VERY_LONG_STEP_MS)
        .flatMap(item -> item.getStepsList().stream())
        .map(CheckItem.Step::getTask)
        .limit(MAX_LONG_STEPS)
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
