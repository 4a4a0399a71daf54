package quarry.sim.liars;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import quarry.core.facts.Draws;
import quarry.core.facts.Facts;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Fact;

/**
 * The best draw that a plot can make by itself. Its host is the accomplice whose notaries are the
 * likeliest to be accomplices, and their secrets are searched for a number that names accomplices.
 */
final class FalseDraws {
  private static final int SEARCHED = 1000;

  private FalseDraws() {}

  /** Gives the fact with other votes, and a draw for them. */
  static Fact forge(Plot plot, Fact lie, int collusion, long datedMs) {
    int count = Math.max(1, collusion) + 1;
    Hash basis = Hash.from(lie.getTaskId());
    Signer host =
        Collections.min(
            plot.keys(),
            Comparator.comparingLong(
                it -> reach(plot, it, Draws.notariesKey(it.identity()), count)));
    List<ByteString> secrets =
        IntStream.range(0, SEARCHED)
            .mapToObj(i -> Collections.nCopies(count, Hasher.of("secret").add(i).hash().bytes()))
            .min(Comparator.comparingLong(it -> reach(plot, host, Draws.seed(it), count - 1)))
            .orElseThrow();

    PeerId peer = host.identity().peer();
    Hash batch = Draws.batch(List.of(Facts.Claim.of(lie, basis, peer)));
    List<ByteString> pledges = secrets.stream().map(Draws::pledge).toList();
    Fact.Builder told = lie.toBuilder().clearVotes().addVotes(Plot.vote(lie, basis, host));
    nearest(plot, host, Draws.seed(secrets), count - 1)
        .forEach(checker -> told.addVotes(Plot.vote(lie, basis, checker)));
    List<Signer> notaries =
        new ArrayList<>(nearest(plot, host, Draws.notariesKey(host.identity()), count));
    notaries.addAll(Collections.nCopies(count - notaries.size(), host));
    for (Signer notary : notaries) {
      told.getDrawBuilder()
          .addShares(Draws.share(notary, secrets.getFirst(), datedMs, peer, batch, pledges));
    }
    return told.build();
  }

  /** How far from the key one must look to find so many of the host's accomplices. */
  private static long reach(Plot plot, Signer host, Hash key, int count) {
    return plot.keys().stream()
        .filter(it -> it != host)
        .mapToLong(it -> Members.distance(key, it.identity().owner()))
        .sorted()
        .skip(count - 1L)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  private static List<Signer> nearest(Plot plot, Signer host, Hash key, int count) {
    return plot.keys().stream()
        .filter(it -> it != host)
        .sorted(Comparator.comparingLong(it -> Members.distance(key, it.identity().owner())))
        .limit(count)
        .toList();
  }
}
