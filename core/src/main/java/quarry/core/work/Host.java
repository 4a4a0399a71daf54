package quarry.core.work;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.cores.Cores;
import quarry.core.cores.Library;
import quarry.core.facts.Certifier;
import quarry.core.facts.Provenance;
import quarry.core.facts.Scrutiny;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Lru;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.HomeMessage;
import quarry.wire.LoanMessage;
import quarry.wire.Message;
import quarry.wire.WorkMessage;

/** The parts of a peer that hosts tasks. They call each other through this. */
final class Host {
  private static final long DISTRUST_MS = 600_000;

  final Env env;
  final Members members;
  final Cores cores;
  final Library library;
  final Scrutiny scrutiny;
  final Certifier certifier;
  final Provenance provenance;
  final Tree tree = new Tree(this);
  final Proofs proofs = new Proofs(this);
  final Runner runner = new Runner(this);
  final Batcher batcher = new Batcher(this);
  final Lender lender = new Lender(this);
  final Backups backups = new Backups(this);
  final Replies replies = new Replies(this);
  final Thief thief = new Thief(this);
  final Handover handover = new Handover(this);
  final Upkeep upkeep = new Upkeep(this);
  final Recovery recovery = new Recovery(this);
  final RootLoans roots;
  private final Map<Hash, Share> shares = new LinkedHashMap<>();
  private final Lru<OwnerId, Long> distrustedUntilMs = new Lru<>(1024);

  Host(
      Env env,
      Members members,
      Cores cores,
      Library library,
      Scrutiny scrutiny,
      Certifier certifier,
      Provenance provenance,
      Runnable wake) {
    this.env = env;
    this.members = members;
    this.cores = cores;
    this.library = library;
    this.scrutiny = scrutiny;
    this.certifier = certifier;
    this.provenance = provenance;
    roots = new RootLoans(this, wake);
  }

  long nowMs() {
    return env.clock().nowMs();
  }

  PeerId self() {
    return env.self().peer();
  }

  Collection<Share> shares() {
    return shares.values();
  }

  /** The share for a new holding of the job. */
  Share join(Job job) {
    Share share = shares.computeIfAbsent(job.id(), _ -> new Share(this, job));
    share.holdings++;
    return share;
  }

  /** Whether this peer would accept a loan of the job from itself. */
  boolean wouldTake(Share share) {
    return env.workers().supports(share.job.body().getRuntimeVersion())
        && thief.isAccepting()
        && share.job.reliesOn(env.self(), env.trust());
  }

  boolean jumpsQueue(Share share) {
    return cores.jumpsQueue(share.job, share.attainedMicros);
  }

  void leave(Share share) {
    if (--share.holdings == 0) {
      shares.remove(share.job.id());
      lender.forgetLost(share);
    }
  }

  /** A peer that gossip has not listed yet is given the benefit of the doubt. */
  boolean isGone(PeerId peer) {
    Member member = members.find(peer);
    return member != null
        && !peer.equals(self())
        && !(members.isAlive(peer) && reliesOn(member.identity()));
  }

  /** As the other, or shunned in this job. */
  boolean isGone(PeerId peer, Job job) {
    Member member = members.find(peer);
    return isGone(peer) || (member != null && !job.reliesOn(member.identity(), env.trust()));
  }

  boolean reliesOn(Identity who) {
    return env.trust().reliesOn(who)
        && distrustedUntilMs.getOrDefault(who.owner(), Long.MIN_VALUE) < nowMs();
  }

  /** For a lie that this peer is sure of, but cannot prove to others. */
  void distrust(OwnerId owner) {
    distrustedUntilMs.put(owner, nowMs() + DISTRUST_MS);
  }

  void count(String name) {
    env.monitor().count(name, 1);
  }

  void send(PeerId to, LoanMessage.Builder message) {
    send(to, WorkMessage.newBuilder().setLoan(message));
  }

  void send(PeerId to, HomeMessage.Builder message) {
    send(to, WorkMessage.newBuilder().setHome(message));
  }

  private void send(PeerId to, WorkMessage.Builder message) {
    env.network().send(to, Message.newBuilder().setWork(message).build());
  }
}
