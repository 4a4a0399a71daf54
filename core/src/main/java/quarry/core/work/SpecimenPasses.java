package quarry.core.work;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import quarry.core.cache.Lru;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.SpecimenMessage;

/**
 * Who has passed a job's specimens, as far as one keeper knows. Many of those peers have left by
 * the job's end, and a keeper that is new or has restarted never heard from them. So it asks the
 * other keepers, and believes what more than f of them say.
 */
final class SpecimenPasses {
  private static final int MAX_PASSES = 4096;
  private static final int MAX_SHARED = 1024;
  private static final int MAX_PER_PEER = 32;

  private final Env env;
  private final Job job;
  private final Supplier<List<PeerId>> keepers;

  /** The digests of the last passes that each peer has told of itself. */
  private final Lru<PeerId, Lru<Long, Boolean>> firstHand = new Lru<>(MAX_PASSES);

  /** Each keeper's last answer, sorted. */
  private final Map<PeerId, long[]> answers = new HashMap<>();

  /** What enough keepers have said, sorted. */
  private long[] vouched = {};

  SpecimenPasses(Env env, Job job, Supplier<List<PeerId>> keepers) {
    this.env = env;
    this.job = job;
    this.keepers = keepers;
  }

  void add(PeerId peer, Hash specimen) {
    firstHand.computeIfAbsent(peer, _ -> new Lru<>(MAX_PER_PEER)).put(digest(peer, specimen), true);
  }

  boolean has(PeerId peer, Hash specimen) {
    long digest = digest(peer, specimen);
    Map<Long, Boolean> own = firstHand.get(peer);
    return (own != null && own.containsKey(digest)) || contains(vouched, digest);
  }

  void askOtherKeepers() {
    var message = SpecimenMessage.newBuilder().setWantPasses(job.id().bytes());
    keepers.get().stream()
        .filter(keeper -> !keeper.equals(env.self().peer()))
        .forEach(keeper -> WorkMessages.send(env, keeper, message));
  }

  void answer(PeerId asker) {
    if (!keepers.get().contains(asker) || (firstHand.isEmpty() && vouched.length == 0)) {
      return;
    }
    var message = SpecimenMessage.newBuilder();
    message.getPassesBuilder().setJobId(job.id().bytes());
    Stream.concat(
            Arrays.stream(vouched).boxed(),
            firstHand.values().stream().flatMap(it -> it.keySet().stream()))
        .distinct()
        .limit(MAX_SHARED)
        .forEach(message.getPassesBuilder()::addDigests);
    WorkMessages.send(env, asker, message);
  }

  void hear(PeerId from, SpecimenMessage.Passes passes) {
    if (!keepers.get().contains(from)) {
      return;
    }
    long[] told =
        passes.getDigestsList().stream().limit(MAX_SHARED).mapToLong(it -> it).sorted().toArray();
    // A member has one seat at a time, but may have had another machine in it.
    answers.keySet().retainAll(keepers.get());
    answers.put(from, told);
    vouched =
        LongStream.concat(Arrays.stream(told).filter(this::isSeconded), Arrays.stream(vouched))
            .distinct()
            .limit(MAX_SHARED)
            .sorted()
            .toArray();
  }

  private boolean isSeconded(long digest) {
    return answers.values().stream().filter(it -> contains(it, digest)).count() > job.collusion();
  }

  private static boolean contains(long[] sorted, long digest) {
    return Arrays.binarySearch(sorted, digest) >= 0;
  }

  private static long digest(PeerId peer, Hash specimen) {
    return Hasher.of("pass 1").add(peer.bytes()).add(specimen).hash().a();
  }
}
