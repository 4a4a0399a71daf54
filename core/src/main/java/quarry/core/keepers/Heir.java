package quarry.core.keepers;

import quarry.core.blobs.Blobs;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.KeepersMessage;

/** Answers an invitation to a job's next committee with a receipt, once all of it is on disk. */
final class Heir {
  private final Context context;
  private final Store store;
  private final Tokens tokens;
  private final Door door;
  private final Custody custody;

  Heir(Context context, Store store, Tokens tokens, Door door, Custody custody) {
    this.context = context;
    this.store = store;
    this.tokens = tokens;
    this.door = door;
    this.custody = custody;
  }

  void receive(PeerId proposer, KeepersMessage.Invite invite) {
    Hash id = Hash.from(invite.getJobId());
    if (invite.hasRecord()) {
      custody.learn(invite.getRecord(), proposer, context.wallMs());
    }
    Entry entry = store.find(id);
    Chain chain = entry == null || entry.hasEnded() ? null : entry.chain;
    if (entry == null || chain == null || chain.committee().seatOf(proposer) < 0) {
      return;
    }
    boolean able =
        entry.keepsBlobs ? custody.tenure(id) != null : door.overload(entry.owner, 1) == null;
    // One that is going takes no new seat, but may have to keep its own.
    if (able && !entry.accepting && (!door.isLeaving() || custody.tenure(id) != null)) {
      entry.onTrial = false;
      entry.accepting = true;
      custody.fetch(chain, proposer, result -> fetched(proposer, entry, chain, result));
    }
  }

  private void fetched(PeerId proposer, Entry entry, Chain chain, Blobs.Result result) {
    if (result != Blobs.Result.STORED || !store.isLatest(entry)) {
      stored(proposer, entry, chain, false);
      return;
    }
    // One token for all who ask, as any of their proposals may win.
    entry.nextToken = entry.nextToken.isEmpty() ? tokens.issue() : entry.nextToken;
    if (entry.durable) {
      store.writeNote(entry, written -> stored(proposer, entry, chain, written));
    } else {
      store.write(entry, null, written -> stored(proposer, entry, chain, written));
    }
  }

  private void stored(PeerId proposer, Entry entry, Chain chain, boolean written) {
    entry.accepting = false;
    custody.releaseBlobs(chain.job());
    if (!written || !store.isLatest(entry)) {
      return;
    }
    int epoch = chain.epoch() + 1;
    Hash digest = Statements.receipt(entry.id, epoch, entry.nextToken);
    KeepersMessage.Acceptance.Builder acceptance =
        KeepersMessage.Acceptance.newBuilder()
            .setJobId(entry.id.bytes())
            .setEpoch(epoch)
            .setToken(entry.nextToken)
            .setReceipt(context.sign(digest));
    context.send(proposer, KeepersMessage.newBuilder().setAcceptance(acceptance));
  }
}
