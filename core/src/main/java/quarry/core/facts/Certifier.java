package quarry.core.facts;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.cores.Cores;
import quarry.core.cores.Library;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Message;
import quarry.wire.Vote;
import quarry.wire.WorkMessage;

/** Turns this peer's own answers into certified facts, a batch at a time. */
public final class Certifier {
  private static final int MAX_DISPUTES = 8;

  final Env env;
  final Cores cores;
  final Scrutiny scrutiny;
  final LieProofs lies;
  final CheckerPool pool;
  private final Members members;
  private final Library library;
  private final Map<Long, Inquiry> inquiries = new LinkedHashMap<>();
  private int disputes;

  public Certifier(
      Env env, Members members, Cores cores, Library library, Scrutiny scrutiny, LieProofs lies) {
    this.env = env;
    this.members = members;
    this.cores = cores;
    this.library = library;
    this.scrutiny = scrutiny;
    this.lies = lies;
    pool = new CheckerPool(env, members);
  }

  /** Questions that need no other vote are settled before this returns. */
  public void certify(Job job, long attainedMicros, List<Question> questions) {
    start(new Inquiry(this, job, attainedMicros, questions, null));
  }

  /** How many of this peer's own batches are waiting for votes. */
  public int pending() {
    return inquiries.size() - disputes;
  }

  public void receive(Identity from, CheckMessage message) {
    Inquiry inquiry = inquiries.get(message.getInquiry());
    if (inquiry != null) {
      inquiry.receive(from, message);
    }
  }

  public void unreachable(PeerId peer) {
    List.copyOf(inquiries.values()).forEach(inquiry -> inquiry.unreachable(peer));
  }

  /** Calls a panel on a verified vote that differs from what this peer found. */
  void dispute(Job job, CheckItem item, Fact found, Hash mask, Vote vote) {
    Identity accused = Facts.signerOf(vote);
    if (disputes < MAX_DISPUTES && !env.trust().shuns(accused.owner(), job.researcher())) {
      disputes++;
      Question question = new Question(job, item, found, (_, _) -> {});
      question.record(accused, mask, vote);
      start(new Inquiry(this, job, 0, List.of(question), accused));
    }
  }

  void closed(Inquiry inquiry) {
    inquiries.remove(inquiry.id);
    disputes -= inquiry.dispute ? 1 : 0;
    library.close(inquiry.job);
  }

  /** Whether the grid seems to have no other owner, who could be a witness. */
  boolean isAlone() {
    return members.settled()
        && members.sample(1, member -> !member.person().equals(env.self().person())).isEmpty();
  }

  int gridSize() {
    return members.size();
  }

  boolean isGone(PeerId peer) {
    return !members.isAlive(peer);
  }

  static void send(Env env, PeerId to, CheckMessage.Builder message) {
    env.network()
        .send(to, Message.newBuilder().setWork(WorkMessage.newBuilder().setCheck(message)).build());
  }

  private void start(Inquiry inquiry) {
    // Checkers fetch the job's blobs from this peer.
    library.open(inquiry.job, env.self().peer(), _ -> {});
    inquiries.put(inquiry.id, inquiry);
    inquiry.start();
  }
}
