package quarry.core.members;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Env;
import quarry.core.kernel.Network;
import quarry.model.Malformed;
import quarry.wire.MembersMessage;
import quarry.wire.MembersMessage.Found;
import quarry.wire.Message;

/**
 * Lets a peer reach anyone before it has the list: a message to an unknown peer waits while a
 * neighbour supplies that one entry.
 */
final class Lookups implements Network {
  private static final int MAX_SOUGHT = 64;
  private static final int MAX_WAITING = 16;
  private static final long ANSWER_MS = 400;
  private static final byte ANSWER_BURST = 127;
  private static final long ANSWER_REFILL_MS = 10;

  private record Sought(PeerId asked, List<Message> waiting, Clock.Timer timer) {}

  private final Env env;
  private final MemberList list;
  private final Gossip gossip;
  private final Links links;
  private final Repair repair;
  private final Ration answers;
  private final Map<PeerId, Sought> sought = new HashMap<>();

  Lookups(Env env, MemberList list, Gossip gossip, Links links, Repair repair) {
    this.env = env;
    this.list = list;
    this.gossip = gossip;
    this.links = links;
    this.repair = repair;
    answers = new Ration(env, ANSWER_BURST, ANSWER_REFILL_MS);
  }

  @Override
  public int newestProtocol() {
    return env.network().newestProtocol();
  }

  /** A link's hello is fresher than an announcement, but many peers are reached through relays. */
  @Override
  public int protocolWith(PeerId peer) {
    int ofLink = env.network().protocolWith(peer);
    Listing listing = list.get(peer);
    return ofLink != 0 || listing == null
        ? ofLink
        : Math.min(newestProtocol(), listing.member().abilities().protocol());
  }

  @Override
  public void send(PeerId to, Message message) {
    if (!repair.settled() && list.get(to) == null) {
      seek(to);
    }
    Sought pending = sought.isEmpty() ? null : sought.get(to);
    if (pending != null && pending.waiting.size() < MAX_WAITING) {
      pending.waiting.add(message);
    } else {
      env.network().send(to, message);
    }
  }

  @Override
  public Set<PeerId> slowSenders() {
    return env.network().slowSenders();
  }

  @Override
  public boolean isMidTransfer(PeerId peer) {
    return env.network().isMidTransfer(peer);
  }

  @Override
  public boolean isCrowded(PeerId peer) {
    return env.network().isCrowded(peer);
  }

  private void seek(PeerId peer) {
    List<Link> guides = links.all().stream().filter(l -> l.settled && !l.suspected).toList();
    if (!guides.isEmpty() && !sought.containsKey(peer) && sought.size() < MAX_SOUGHT) {
      PeerId guide = guides.get(env.random().nextInt(guides.size())).peer;
      Clock.Timer timer = env.clock().after(ANSWER_MS, () -> release(peer));
      sought.put(peer, new Sought(guide, new ArrayList<>(), timer));
      Outbox.send(env, guide, MembersMessage.newBuilder().setSeek(peer.bytes()));
    }
  }

  void answer(Identity asker, ByteString key) {
    Listing listing = list.get(PeerId.from(key));
    Found.Builder found = Found.newBuilder().setPeer(key);
    if (listing != null) {
      found.setEntry(listing.entry());
    }
    if (answers.take(asker.owner())) {
      Outbox.send(env, asker.peer(), MembersMessage.newBuilder().setFound(found));
    }
  }

  void receive(PeerId from, Found found) {
    PeerId peer = PeerId.from(found.getPeer());
    Sought pending = sought.get(peer);
    if (pending == null || !pending.asked.equals(from)) {
      return;
    }
    if (found.hasEntry()) {
      Listing listing = list.verify(found.getEntry());
      Malformed.unless(listing.peer().equals(peer), "another peer's entry was found");
      // A list this short would believe a verdict of too few owners.
      gossip.accept(listing.withVerdict(List.of()), Gossip.Source.CATCH_UP);
    }
    release(peer);
  }

  /** Even with no entry, since the peer may have a link to this one. */
  private void release(PeerId peer) {
    Sought done = sought.remove(peer);
    if (done != null) {
      done.timer.cancel();
      done.waiting.forEach(message -> env.network().send(peer, message));
    }
  }
}
