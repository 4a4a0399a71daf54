package quarry.core.keepers.record;

import com.google.protobuf.ByteString;
import quarry.core.facts.Facts;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.JobCard;
import quarry.wire.Motion;
import quarry.wire.Seating;

/** The digests that keepers and owners sign. An epoch counts a job's committees from 0. */
public final class Statements {
  private Statements() {}

  public static Hash seating(Seating seating) {
    return Hasher.of("committee 1").add(seating).hash();
  }

  public static Hash card(JobCard.Body card) {
    return Hasher.of("card 1").add(card).hash();
  }

  /** "I have room for a job at this place, and this is my token." */
  public static Hash willing(long place, ByteString token) {
    return Hasher.of("willing 1").add(place).add(token).hash();
  }

  /** "I have the job's record, code and inputs on disk, and will serve in this epoch." */
  public static Hash receipt(Hash job, int epoch, ByteString token) {
    return Hasher.of("receipt 1").add(job).add(epoch).add(token).hash();
  }

  /** "I have seen as many keepers hold the job as its acknowledgement needs." */
  public static Hash saved(Hash job) {
    return Hasher.of("seen saved 1").add(job).hash();
  }

  public static Hash cancellation(Hash job) {
    return Hasher.of("cancellation 1").add(job).hash();
  }

  public static Hash dropFiles(Hash job) {
    return Hasher.of("drop files 1").add(job).hash();
  }

  /** What a motion means. Two proofs of the same outcome are the same motion. */
  public static Hash motion(Motion motion) {
    return switch (motion.getKindCase()) {
      case OUTCOME -> Facts.answer(motion.getOutcome());
      case CANCELLATION -> Hasher.of("cancelled 1").hash();
      case RETIREMENT -> Hasher.of("retired 1").hash();
      case REVOCATION -> Hasher.of("revoked 1").hash();
      case NO_ROOM -> Hasher.of("no room 1").hash();
      case LOST_INPUT -> Hasher.of("lost input 1").add(motion.getLostInput()).hash();
      case SUCCESSOR -> seating(motion.getSuccessor());
      case KIND_NOT_SET -> throw new Malformed("a motion is empty");
    };
  }

  /** Names one run of consensus. */
  public static Hash question(Hash job, int epoch) {
    return Hasher.of("question 1").add(job).add(epoch).hash();
  }

  public static Hash prepare(Hash question, int view, Hash motion) {
    return Hasher.of("prepare 1").add(question).add(view).add(motion).hash();
  }

  public static Hash commit(Hash question, int view, Hash motion) {
    return Hasher.of("commit 1").add(question).add(view).add(motion).hash();
  }

  /** "I vote no more in this view, and my latest lock is of that view", or -1 for none. */
  public static Hash timeout(Hash question, int view, int lockView) {
    return Hasher.of("timeout 1").add(question).add(view).add(lockView).hash();
  }
}
