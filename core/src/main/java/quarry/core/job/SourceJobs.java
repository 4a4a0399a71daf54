package quarry.core.job;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import quarry.model.Hash;
import quarry.wire.Submission;
import quarry.wire.SubmissionAdditions;

/** The jobs whose values have gone into a job. A doubt about one of those is a doubt about it. */
public final class SourceJobs {
  /** With a sweep's and the awaited ones, so many fit a submission's {@code additions}. */
  private static final int MAX_ENDED = 400;

  private SourceJobs() {}

  /** What to append to a submission's {@code additions} for sources that have ended. */
  public static ByteString encode(List<ByteString> ids) {
    return SubmissionAdditions.newBuilder()
        .addAllEndedSources(ids.subList(0, Math.min(ids.size(), MAX_ENDED)))
        .build()
        .toByteString();
  }

  /** With those that it has {@linkplain AwaitedJobs waited for}. */
  public static List<Hash> of(Submission.Body body) {
    return Stream.concat(AwaitedJobs.of(body).stream(), endedOf(body)).distinct().toList();
  }

  private static Stream<Hash> endedOf(Submission.Body body) {
    return AwaitedJobs.additionsOf(body).getEndedSourcesList().stream()
        .filter(id -> id.size() == Hash.BYTES)
        .map(Hash::from);
  }
}
