package quarry.core.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import quarry.model.Hash;
import quarry.model.Incoming;
import quarry.wire.Submission;
import quarry.wire.SubmissionAdditions;

/** The jobs whose results a job reads, and that had not ended when it was signed. */
public final class AwaitedJobs {
  private AwaitedJobs() {}

  /** What a submission's {@code additions} are to hold. */
  public static ByteString encode(List<ByteString> ids) {
    return SubmissionAdditions.newBuilder().addAllAwaitedJobs(ids).build().toByteString();
  }

  public static List<Hash> of(Submission.Body body) {
    return additionsOf(body).getAwaitedJobsList().stream()
        .filter(id -> id.size() == Hash.BYTES)
        .map(Hash::from)
        .toList();
  }

  /** They serve only the job's owner. So those that cannot be read count as empty. */
  static SubmissionAdditions additionsOf(Submission.Body body) {
    try {
      return Incoming.parse(SubmissionAdditions.parser(), body.getAdditions());
    } catch (InvalidProtocolBufferException e) {
      return SubmissionAdditions.getDefaultInstance();
    }
  }
}
