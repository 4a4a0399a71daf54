package quarry.core.work;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.RepeatBudget;
import quarry.core.mail.KeeperMail;
import quarry.model.Hash;
import quarry.wire.JobRecord;
import quarry.wire.Motion;

/** What the work core needs to know of jobs' keepers and their decisions. */
public interface KeeperRecords {
  /** What the seats have left of this peer's {@link RepeatBudget}. */
  default int spareRepeats() {
    return RepeatBudget.MOST;
  }

  /** The census says how many cores work for a researcher, and so how many peers may ask. */
  void readCoresFrom(ToIntFunction<OwnerId> census);

  /** Asks after the job, and gives the action its end later, if an answer shows that it has one. */
  void ifEnded(Job job, Consumer<Motion> action);

  /** Gives the seats of the job's latest committee later, or none if its record is not found. */
  void findKeepers(Hash jobId, Consumer<List<PeerId>> done);

  /** The largest committee that the job may have, beside so many always-on machines. */
  KeeperMail.Bench benchOf(Job job, int alwaysOnKeepers);

  /** Whether this peer holds the job's end. */
  boolean holdsEndOf(Hash jobId);

  /** Null unless this peer has a seat in the job. */
  @Nullable JobRecord recordOf(Hash jobId);

  /** None unless the record is that job's, and has no end. Throws if it is forged. */
  List<PeerId> keepersIn(JobRecord record, Hash jobId);
}
