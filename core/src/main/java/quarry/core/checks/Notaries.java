package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.facts.Draws;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Member;
import quarry.model.Hash;

/** What a host knows of its notaries: their unused pledges, and who has lately let it down. */
final class Notaries {
  private static final int REMEMBERED = 64;
  private static final int MAX_PLEDGES = 128;

  private final Env env;
  private final Draws draws;

  private final Lru<PeerId, ArrayDeque<ByteString>> pledges = new Lru<>(REMEMBERED);

  private final Lru<PeerId, Long> benchedMs = new Lru<>(REMEMBERED);

  Notaries(Env env, Draws draws) {
    this.env = env;
    this.draws = draws;
  }

  /** All of them, in the order in which to ask them. */
  List<Member> inOrder(Job job) {
    long nowMs = env.clock().nowMs();
    return draws.notaries(job, env.self()).stream()
        .sorted(
            Comparator.comparingLong(
                it -> Math.max(nowMs, benchedMs.getOrDefault(it.peer(), nowMs))))
        .toList();
  }

  /** It may have restarted, and then knows none of its pledges. */
  void bench(PeerId notary) {
    pledges.remove(notary);
    benchedMs.put(notary, env.clock().nowMs() + Timings.NOTARY_BENCH_MS);
  }

  boolean hasPledge(PeerId notary) {
    return !pledgesOf(notary).isEmpty();
  }

  ByteString takePledge(PeerId notary) {
    return pledgesOf(notary).removeFirst();
  }

  void stock(PeerId notary, List<ByteString> fresh) {
    ArrayDeque<ByteString> stock = pledgesOf(notary);
    fresh.stream()
        .filter(pledge -> pledge.size() == Hash.BYTES)
        .limit(MAX_PLEDGES - stock.size())
        .forEach(stock::addLast);
  }

  private ArrayDeque<ByteString> pledgesOf(PeerId notary) {
    return pledges.computeIfAbsent(notary, _ -> new ArrayDeque<>());
  }
}
