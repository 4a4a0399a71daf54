package quarry.core.members;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Testimony;
import quarry.wire.Signature;

/** Turns silence into a verdict: peers of several owners each try the suspect, and sign. */
final class IndirectProbes {
  private static final int MAX_OPEN = 32;
  private static final int WITNESSES_ASKED = 4;
  private static final long ANSWER_TRAVEL_MS = 600;
  private static final byte TESTIMONY_BURST = 64;
  private static final long TESTIMONY_REFILL_MS = 200;

  private static final class Case {
    final Listing suspect;
    final Set<PeerId> awaited = new HashSet<>();
    final Map<OwnerId, Signature> testimonies = new LinkedHashMap<>();
    boolean silentHere;

    Case(Listing suspect) {
      this.suspect = suspect;
    }
  }

  private final Env env;
  private final MemberList list;
  private final Probes probes;
  private final LocalHealth localHealth;
  private final Gossip gossip;
  private final MemberRateLimit testimonies;
  private final Map<PeerId, Case> open = new HashMap<>();

  IndirectProbes(Env env, MemberList list, Probes probes, LocalHealth localHealth, Gossip gossip) {
    this.env = env;
    this.list = list;
    this.probes = probes;
    this.localHealth = localHealth;
    this.gossip = gossip;
    testimonies = new MemberRateLimit(env, TESTIMONY_BURST, TESTIMONY_REFILL_MS);
  }

  /** Neighbours are asked first, because links to them are open. */
  void suspect(PeerId peer, List<PeerId> neighbours) {
    Listing suspect = list.get(peer);
    if (suspect == null
        || !suspect.alive
        || open.containsKey(peer)
        || open.size() >= MAX_OPEN
        || !localHealth.mayAccuse()) {
      return;
    }
    Case inquiry = new Case(suspect);
    open.put(peer, inquiry);
    env.monitor().count("members_inquiries", 1);
    var question =
        MembersMessage.Inquiry.newBuilder()
            .setPeer(peer.bytes())
            .setIncarnation(suspect.incarnation());
    for (PeerId witness : witnesses(peer, neighbours)) {
      inquiry.awaited.add(witness);
      MembershipMessages.send(env, witness, MembersMessage.newBuilder().setInquiry(question));
    }
    probes.probe(
        peer,
        outcome -> {
          if (outcome == Probes.Outcome.SILENT) {
            inquiry.silentHere = true;
            inquiry.testimonies.put(env.self().owner(), sign(peer, suspect.incarnation()));
            judge(inquiry, list.quorum());
          } else {
            open.remove(peer, inquiry);
          }
        });
    env.clock()
        .after(
            probes.timeoutMs() + ANSWER_TRAVEL_MS,
            () -> {
              // With too few left to ask, a small grid makes do. Others then check for themselves.
              judge(inquiry, list.isSmall() ? 1 : list.quorum());
              open.remove(peer, inquiry);
            });
  }

  private List<PeerId> witnesses(PeerId suspect, List<PeerId> neighbours) {
    Set<OwnerId> owners = new HashSet<>(List.of(env.self().owner()));
    List<PeerId> chosen = new ArrayList<>();
    List<PeerId> left = new ArrayList<>(neighbours);
    while (!left.isEmpty() && chosen.size() < WITNESSES_ASKED) {
      Listing next = list.get(left.remove(env.random().nextInt(left.size())));
      if (next != null && !next.peer().equals(suspect) && owners.add(next.member().owner())) {
        chosen.add(next.peer());
      }
    }
    list.sample(
            WITNESSES_ASKED - chosen.size(),
            member -> !member.peer().equals(suspect) && owners.add(member.owner()))
        .forEach(member -> chosen.add(member.peer()));
    return chosen;
  }

  void testify(Identity asker, MembersMessage.Inquiry question) {
    PeerId peer = PeerId.from(question.getPeer());
    Listing suspect = list.get(peer);
    if (suspect == null || !testimonies.take(asker.owner())) {
      return;
    }
    if (suspect.version > 2 * question.getIncarnation()) {
      MembershipMessages.sendEntries(env, asker.peer(), List.of(suspect.entry()));
    }
    // Only an incarnation that it knows, or a liar could gather testimony against a future one.
    if (suspect.incarnation() != question.getIncarnation()) {
      return;
    }
    probes.probe(
        peer,
        outcome -> {
          Testimony.Builder testimony = Testimony.newBuilder().setInquiry(question);
          if (outcome == Probes.Outcome.SILENT && localHealth.mayAccuse()) {
            testimony.setSilent(sign(peer, suspect.incarnation()));
          } else if (outcome != Probes.Outcome.ANSWERED) {
            return;
          }
          MembershipMessages.send(
              env, asker.peer(), MembersMessage.newBuilder().setTestimony(testimony));
        });
  }

  void hear(Identity witness, Testimony testimony) {
    PeerId peer = PeerId.from(testimony.getInquiry().getPeer());
    Case inquiry = open.get(peer);
    if (inquiry == null
        || inquiry.suspect.incarnation() != testimony.getInquiry().getIncarnation()
        || !inquiry.awaited.contains(witness.peer())) {
      return;
    }
    if (!testimony.hasSilent()) {
      open.remove(peer);
      return;
    }
    Identity signer =
        env.trust()
            .signatures()
            .signer(Listing.silence(peer, inquiry.suspect.incarnation()), testimony.getSilent());
    Malformed.unless(signer.peer().equals(witness.peer()), "a testimony is somebody else's");
    inquiry.testimonies.put(signer.owner(), testimony.getSilent());
    judge(inquiry, list.quorum());
  }

  private void judge(Case inquiry, int ownersNeeded) {
    PeerId peer = inquiry.suspect.peer();
    if (!inquiry.silentHere
        || inquiry.testimonies.size() < ownersNeeded
        || !open.remove(peer, inquiry)) {
      return;
    }
    Listing held = list.get(peer);
    if (held != null && held.version == inquiry.suspect.version && localHealth.mayAccuse()) {
      env.monitor().count("members_verdicts", 1);
      gossip.bury(
          held.withVerdict(
              inquiry.testimonies.values().stream().limit(Listing.MAX_WITNESSES).toList()));
    }
  }

  private Signature sign(PeerId peer, long incarnation) {
    return env.signer().sign(Listing.silence(peer, incarnation));
  }
}
