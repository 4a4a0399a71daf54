package quarry.core;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import quarry.core.facts.Certified;
import quarry.core.facts.Facts;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.members.Eligibility;
import quarry.core.members.Members;
import quarry.model.Hash;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.wire.Fact;
import quarry.wire.Message;
import quarry.wire.Outcome;
import quarry.wire.Submission;
import quarry.wire.Task;
import quarry.wire.Vote;

/** The surroundings of one machine under test. What it sends is only written down. */
public final class Script {
  /** One message that it sent. */
  public record Sent(PeerId to, Message message) {}

  public final Grid grid = new Grid(1, Fleet.uniform(12)).start();
  public final Peer peer = grid.hosts().getFirst().peer();
  private final List<Sent> sent = new ArrayList<>();
  public final Env env =
      grid.hosts().getFirst().machine().env().withNetwork((to, it) -> sent.add(new Sent(to, it)));
  public final Members members = peer.membership().members();
  public final Eligibility standing = new Eligibility(env, members);
  public final Job job = job(0, 1, 0);

  public static Task task(String name, int depth) {
    return Task.newBuilder().setBody(ByteString.copyFromUtf8(name)).setDepth(depth).build();
  }

  public static Outcome value(String text) {
    return Outcome.newBuilder().setValue(ByteString.copyFromUtf8(text)).build();
  }

  public Job job(int owner, int collusion, int priority) {
    var body = Submission.Body.newBuilder().setCollusion(collusion).setPriority(priority);
    return Job.verify(Job.sign(body, signer(owner)), env.trust().signatures());
  }

  /** Host 0 is the one under test. */
  public Identity who(int host) {
    return signer(host).identity();
  }

  public PeerId id(int host) {
    return who(host).peer();
  }

  public Vote vote(Fact fact, Hash basis, int host) {
    return Facts.sign(List.of(Facts.Claim.of(fact, basis, id(host))), signer(host)).getFirst();
  }

  public Fact fact(Task task, Outcome outcome, int... voters) {
    return signed(task, Fact.newBuilder().setOutcome(outcome), voters);
  }

  public Certified certified(Task task, Fact.Builder answer) {
    return Certified.verify(job, signed(task, answer, 1, 2), env.trust().signatures());
  }

  /** What it has sent since the last call. */
  public List<Sent> takeSent() {
    List<Sent> taken = List.copyOf(sent);
    sent.clear();
    return taken;
  }

  public void pass(long ms) {
    grid.world().runFor(ms);
  }

  private Fact signed(Task task, Fact.Builder answer, int... voters) {
    Fact bare = answer.setTaskId(job.taskId(task).bytes()).build();
    Arrays.stream(voters).forEach(host -> answer.addVotes(vote(bare, job.id(), host)));
    return answer.build();
  }

  public Signer signer(int host) {
    return grid.hosts().get(host).machine().env().signer();
  }
}
