package quarry.sim.liars;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.keepers.record.Chain;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.Statements;
import quarry.core.kernel.Env;
import quarry.wire.Ballot;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;

/** {@link Lie#FALSE_GATEWAY}, simulated or real. It stands between an honest peer and clients. */
public final class FalseGateway {
  private final Env env;
  private final Plot plot;
  private ClientReply.Receipts lastReceipts = ClientReply.Receipts.getDefaultInstance();
  private @Nullable JobRecord lastEnded;

  public FalseGateway(Env env, Plot plot) {
    this.env = env;
    this.plot = plot;
  }

  /** {@code honest} has the peer serve the request. One that is not passed on has no effect. */
  public void serve(
      ClientRequest request, Consumer<ClientReply> reply, Consumer<Consumer<ClientReply>> honest) {
    if (oneIn(3)) {
      reply.accept(lie(ClientReply.newBuilder().setRefused("no such job")));
    } else if (request.hasSave() && !oneIn(4)) {
      reply.accept(lie(ClientReply.newBuilder().setReceipts(forge(request.getSave().getRecord()))));
    } else {
      honest.accept(truth -> reply.accept(change(truth)));
    }
  }

  private ClientReply change(ClientReply truth) {
    if (truth.hasReceipts()) {
      lastReceipts = truth.getReceipts();
    }
    if (!truth.hasFound()) {
      return truth;
    }
    JobRecord record = truth.getFound().getRecord();
    JobRecord other = lastEnded;
    lastEnded = record.hasEnd() ? record : other;
    ClientReply.Builder told = truth.toBuilder();
    if (other != null && !other.getSubmission().equals(record.getSubmission()) && oneIn(2)) {
      told.getFoundBuilder().setRecord(other);
    } else {
      // Under the true votes, if the job has ended.
      told.getFoundBuilder()
          .getRecordBuilder()
          .getEndBuilder()
          .setMotion(FalseRoles.falseEnd(record.getSubmission(), env, plot));
    }
    return lie(told);
  }

  /** Another job's receipts, or its own signature in every seat, or in its own seat many times. */
  private ClientReply.Receipts forge(JobRecord record) {
    if (lastReceipts.hasRecord() && oneIn(2)) {
      return oneIn(2) ? lastReceipts : lastReceipts.toBuilder().setRecord(record).build();
    }
    Chain chain = Chain.verify(record, env.trust().signatures());
    Committee committee = chain.committee();
    int ownSeat = committee.seatOf(env.self().peer());
    boolean repeats = ownSeat >= 0 && oneIn(2);
    ClientReply.Receipts.Builder forged = ClientReply.Receipts.newBuilder().setRecord(record);
    for (int i = 0; i < committee.shape().size(); i++) {
      int seat = repeats ? ownSeat : i;
      var receipt = Statements.receipt(chain.id(), chain.epoch(), committee.token(seat));
      forged.addReceipts(
          Ballot.newBuilder().setSeat(seat).setSignature(env.signer().sign(receipt).getBytes()));
    }
    return forged.build();
  }

  private ClientReply lie(ClientReply.Builder told) {
    env.monitor().count(Liar.LIES, 1);
    return told.build();
  }

  private boolean oneIn(int count) {
    return env.random().nextInt(count) == 0;
  }
}
