package quarry.core.client;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;

/** The submitter's side of a job's code and inputs while they are sent. */
public interface JobData {
  /** Null for a part of the inputs that is not at hand, which the grid may have. */
  @Nullable ByteString chunk(Hash hash);

  /** Why a chunk that was here when the job was signed is not at hand, once one has been missed. */
  default @Nullable String loss() {
    return null;
  }

  /** Jobs whose keepers may have some of the inputs already, by their IDs. */
  default List<ByteString> relatedJobs() {
    return List.of();
  }

  /** The job whose result has this chunk, if that is where it comes from. */
  default @Nullable ByteString sourceOf(Hash chunk) {
    return null;
  }

  /** A gateway says that the keepers have so much of the inputs. */
  default void placed(long bytes) {}
}
