package quarry.core.job;

import com.google.protobuf.ByteString;
import quarry.wire.Submission;
import quarry.wire.SubmissionAdditions;

/** A job's wish that its code and inputs outlast a value, as they do a failure. */
public final class KeptFiles {
  /** What to append to a submission's {@code additions}. */
  public static final ByteString WISH =
      SubmissionAdditions.newBuilder().setKeepsFiles(true).build().toByteString();

  private KeptFiles() {}

  public static boolean areWishedBy(Submission.Body body) {
    return AwaitedJobs.additionsOf(body).getKeepsFiles();
  }
}
