package quarry.core.keepers.storage;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import quarry.core.blobs.BlobStore;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Member;
import quarry.core.members.Members;
import quarry.core.payloads.PayloadStore;
import quarry.core.work.OutcomeGate;
import quarry.core.work.Roots;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.Charter;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;

/** What the parts of a keeper share, and where things belong in the grid. */
public record KeeperContext(
    Env env,
    DiskHealth disk,
    Members members,
    BlobStore blobs,
    PayloadStore payloads,
    Roots roots,
    OutcomeGate gate) {
  /** How many of the peers closest to a job are tried, when closer ones have no room. */
  public static final int REACH = 64;

  /** Whoever answers for a lost holder gives a list with no sign that lines are missing. */
  private static final int LEAST_LIST_HOLDERS = 4;

  public PeerId self() {
    return env.self().peer();
  }

  public Signatures signatures() {
    return env.trust().signatures();
  }

  public Charter.Body charter() {
    return env.trust().charter().getBody();
  }

  public long nowMs() {
    return env.clock().nowMs();
  }

  public long wallMs() {
    return env.clock().wallMs();
  }

  /** Without this peer's credential, which the committee already has. */
  public ByteString sign(Hash digest) {
    return env.signer().sign(digest).getBytes();
  }

  /** Every stand says whether this keeper can write, so that the others stop waiting for it. */
  public void send(PeerId to, KeepersMessage.Builder message) {
    if (message.hasStand() && disk.isFailing()) {
      message.getStandBuilder().setUnwritable(true);
    }
    env.network().send(to, Message.newBuilder().setKeepers(message).build());
  }

  /** The peers that should keep jobs at this place, the best first. */
  public List<Member> closest(long place, int count) {
    return members.surest(Job.keepersKey(place), count);
  }

  /** The peers that hold the list of a researcher's jobs. In a small grid that is everyone. */
  public List<PeerId> listHolders(OwnerId researcher) {
    return closestToList(researcher, Math.max(LEAST_LIST_HOLDERS, survivors()));
  }

  /** Those, and then the peers that take the list's lines while they are away. */
  public List<PeerId> closestToList(OwnerId researcher, int count) {
    return peers(
        members.closest(Hasher.of("list 1").add(researcher.key()).hash(), count, _ -> true));
  }

  /** Whom to ask for bytes: one peer first, and the rest in a new order each time. */
  public List<PeerId> sources(PeerId first, Collection<PeerId> others) {
    List<PeerId> sources = new ArrayList<>(others);
    Collections.shuffle(sources, env.random());
    sources.addFirst(first);
    return sources.stream().distinct().filter(peer -> !peer.equals(self())).toList();
  }

  /**
   * The crowd in which this keeper copies a job's inputs. It knows who has each segment, so in a
   * large grid it copies alone: a crowd's news and guesses were two fifths of those messages.
   */
  public Hash crowdForCopies(Hash job) {
    return members.mayOmitPeers() ? Hasher.of("copies 1").add(job).add(self().key()).hash() : job;
  }

  /** Whether its requests for the job's code or inputs have lately brought nothing. */
  public boolean areFilesStuck(Hash job) {
    return payloads.areFilesStuck(job) || payloads.areFilesStuck(crowdForCopies(job));
  }

  /** Of this many peers, one is alive and honest. */
  public int survivors() {
    return charter().getLyingKeepers() + charter().getCrashedKeepers() + 1;
  }

  public static List<PeerId> peers(List<Member> members) {
    return members.stream().map(Member::peer).toList();
  }
}
