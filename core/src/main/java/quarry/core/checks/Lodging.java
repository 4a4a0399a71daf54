package quarry.core.checks;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Draws;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.members.Member;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.CheckMessage;
import quarry.wire.Draw;
import quarry.wire.Vote;

/** Lodges one signed batch with this peer's notaries, until a draw names checkers who answer. */
final class Lodging {
  private static final int SLOWEST_BYTES_PER_MS = 20;

  /** A finished draw, and what its notaries are to be shown. */
  private record Drawn(
      Draw draw,
      List<PeerId> notaries,
      List<Member> checkers,
      CheckMessage.Redeem.Builder redeem) {}

  private final Env env;
  private final Draws draws;
  private final Notaries notaries;
  private final Job job;
  private final long inquiry;
  private final Hash batch;
  private final Supplier<CheckMessage.Request.Builder> request;
  private final List<Drawn> drawn = new ArrayList<>();

  /** The notaries of the draw under way, and those of them who owe an answer. */
  private List<PeerId> asked = List.of();

  private final Set<PeerId> awaited = new LinkedHashSet<>();
  private final Map<PeerId, Draw.Share> shares = new HashMap<>();

  /** Empty while some notary is first asked for pledges. */
  private List<ByteString> pledges = List.of();

  /** The notaries, until they have all had their chance to check a short batch. */
  private List<Member> direct;

  private long dueMs;
  private int failures;

  Lodging(
      Certifier certifier,
      Job job,
      long inquiry,
      Hash batch,
      boolean isCheap,
      Supplier<CheckMessage.Request.Builder> request) {
    env = certifier.env;
    draws = certifier.draws;
    notaries = certifier.notaries;
    this.job = job;
    this.inquiry = inquiry;
    this.batch = batch;
    this.request = request;
    direct = isCheap ? notaries.inOrder(job) : List.of();
    dueMs = env.clock().nowMs();
  }

  Optional<Draw> latest() {
    return drawn.isEmpty() ? Optional.empty() : Optional.of(drawn.getLast().draw());
  }

  /** Those of the latest draw who are wanted, in the order in which to try them. */
  List<Member> checkers(Predicate<Identity> wanted) {
    List<Member> checkers = drawn.isEmpty() ? direct : drawn.getLast().checkers();
    return checkers.stream().filter(it -> wanted.test(it.identity())).toList();
  }

  /** How many more of one draw's checkers must join these votes. */
  int lacking(List<Vote> votes) {
    int most = drawn.stream().mapToInt(it -> among(it.checkers(), votes).size()).max().orElse(0);
    return direct.isEmpty()
        ? job.collusion() - most
        : job.collusion() + 1 - among(direct, votes).size();
  }

  /** The draw that these votes satisfy, if there is one. Its notaries will be shown them. */
  @Nullable Draw redeem(int index, Hash answer, List<Vote> votes) {
    for (Drawn each : drawn) {
      List<Vote> among = among(each.checkers(), votes);
      if (among.size() >= job.collusion()) {
        each.redeem()
            .addEntriesBuilder()
            .setIndex(index)
            .setAnswer(answer.bytes())
            .addAllVotes(among);
        return each.draw();
      }
    }
    return null;
  }

  /** Begins another draw, unless one is under way or the last ones failed just now. */
  void draw() {
    if (env.clock().nowMs() < dueMs) {
      return;
    }
    direct = List.of();
    awaited.forEach(notaries::bench);
    failures += awaited.isEmpty() ? 0 : 1;
    awaited.clear();
    shares.clear();
    asked = notaries.inOrder(job).stream().limit(job.collusion() + 1L).map(Member::peer).toList();
    // Patience grows, in case it is the link that is slow.
    dueMs = env.clock().nowMs() + Timings.NOTARY_MS * (1 + failures / (job.collusion() + 1));
    if (asked.size() > job.collusion()) {
      lodge();
    }
  }

  /** When {@link #draw} may be worth calling again. */
  long dueMs() {
    return dueMs;
  }

  /** Says whether the reply has finished a draw. */
  boolean receive(Identity from, CheckMessage.Lodged reply) {
    if (!awaited.contains(from.peer())) {
      return false;
    } else if (pledges.isEmpty() && notaries.hasPledge(from.peer())) {
      awaited.remove(from.peer());
      if (awaited.isEmpty()) {
        lodge();
      }
    } else if (!reply.hasShare()) {
      // It has restarted, or lies. Either way the others' shares are spent.
      forget(from.peer());
    } else if (Draws.pledge(reply.getShare().getSecret()).equals(pledgeOf(from.peer()))) {
      Malformed.unless(
          draws
              .notaryOf(reply.getShare(), env.self().peer(), batch, pledges)
              .peer()
              .equals(from.peer()),
          "a share is another notary's");
      awaited.remove(from.peer());
      shares.put(from.peer(), reply.getShare());
      if (awaited.isEmpty()) {
        finish();
        return true;
      }
    }
    return false;
  }

  /** Says whether the peer was a notary that owed an answer. */
  boolean forget(PeerId peer) {
    if (!awaited.contains(peer)) {
      return false;
    }
    notaries.bench(peer);
    awaited.clear();
    // Once every notary has been tried, only time will help.
    if (++failures <= job.collusion() + 2) {
      dueMs = env.clock().nowMs();
    }
    return true;
  }

  void close() {
    for (Drawn each : drawn) {
      if (each.redeem().getEntriesCount() > 0) {
        each.notaries().forEach(to -> send(to, CheckMessage.newBuilder().setRedeem(each.redeem())));
      }
    }
  }

  private static List<Vote> among(List<Member> people, List<Vote> votes) {
    return votes.stream()
        .filter(
            vote -> people.stream().anyMatch(it -> it.owner().equals(Facts.signerOf(vote).owner())))
        .toList();
  }

  private @Nullable ByteString pledgeOf(PeerId notary) {
    return pledges.isEmpty() ? null : pledges.get(asked.indexOf(notary));
  }

  private void lodge() {
    var lodge = CheckMessage.Lodge.newBuilder();
    asked.stream().filter(notary -> !notaries.hasPledge(notary)).forEach(awaited::add);
    pledges = List.of();
    if (awaited.isEmpty()) {
      awaited.addAll(asked);
      pledges = asked.stream().map(notaries::takePledge).toList();
      lodge.setRequest(request.get()).addAllPledges(pledges);
      dueMs += lodge.getRequest().getSerializedSize() / SLOWEST_BYTES_PER_MS;
      env.monitor().count("draws_begun", 1);
    }
    awaited.forEach(to -> send(to, CheckMessage.newBuilder().setLodge(lodge)));
  }

  private void finish() {
    Draw draw = Draw.newBuilder().addAllShares(asked.stream().map(shares::get).toList()).build();
    List<ByteString> secrets = Draws.secrets(draw);
    List<Member> checkers = new ArrayList<>(draws.checkers(job, env.self(), Draws.seed(secrets)));
    // Some keys are the nearest far more often than others.
    Collections.shuffle(checkers, env.random());
    drawn.add(
        new Drawn(draw, asked, checkers, CheckMessage.Redeem.newBuilder().addAllSecrets(secrets)));
  }

  private void send(PeerId to, CheckMessage.Builder message) {
    WorkMessages.send(env, to, message.setInquiry(inquiry));
  }
}
