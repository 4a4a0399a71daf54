package quarry.core.work;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.identity.Person;
import quarry.core.kernel.Disk;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.wire.LieProof;
import quarry.wire.SpecimenMessage.Dispute;
import quarry.wire.SpecimenMessage.Disputes;

/**
 * The verified notices of each job's disputes, for as long as this peer has the job's record. One
 * may be the only sign of a shared bug, so it must outlive a restart.
 */
final class DisputeStore {
  private static final String TABLE = "keeper_disputes_1";

  private final Env env;
  private final LieProofs lies;

  /** The latest notices of each job that has a write under way or due again. */
  private final Map<Hash, List<Dispute>> unwritten = new HashMap<>();

  DisputeStore(Env env, LieProofs lies) {
    this.env = env;
    this.lies = lies;
  }

  List<Dispute> of(Hash jobId) {
    List<Dispute> latest = unwritten.get(jobId);
    if (latest != null) {
      return latest;
    }
    ByteString row = env.disk().get(TABLE, jobId.bytes());
    try {
      return row == null ? List.of() : Incoming.parse(Disputes.parser(), row).getNoticesList();
    } catch (InvalidProtocolBufferException damaged) {
      // The other keepers are asked anyway.
      return List.of();
    }
  }

  void set(Hash jobId, List<Dispute> notices) {
    if (!notices.equals(of(jobId)) && unwritten.put(jobId, notices) == null) {
      write(jobId);
    }
  }

  /** One that has just been settled counts, since its specimen may be slower than its proof. */
  boolean hasOpen(Hash jobId) {
    return of(jobId).stream()
        .filter(it -> Conviction.parse(it.getVotes()).getPanelCount() > 0)
        .anyMatch(it -> !isSettled(it) || lies.foundWithin(2 * Timings.BULLETIN_MS));
  }

  private boolean isSettled(Dispute notice) {
    LieProof votes = Conviction.parse(notice.getVotes());
    Person researcher = new Person(votes.getBasis().getResearcher());
    return Stream.of(votes.getLie(), votes.getPanel(0))
        .anyMatch(vote -> env.trust().shuns(Facts.signerOf(vote).owner(), researcher));
  }

  private void write(Hash jobId) {
    List<Dispute> notices = of(jobId);
    ByteString row = Disputes.newBuilder().addAllNotices(notices).build().toByteString();
    env.disk()
        .write(
            List.of(new Disk.Change(TABLE, jobId.bytes(), notices.isEmpty() ? null : row)),
            isWritten -> {
              if (!isWritten) {
                env.clock().after(Timings.NO_ROOM_MS, () -> write(jobId));
              } else if (!unwritten.remove(jobId, notices)) {
                write(jobId);
              }
            });
  }
}
