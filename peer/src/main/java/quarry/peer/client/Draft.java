package quarry.peer.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.blobs.Chunks;
import quarry.model.Hash;
import quarry.runtime.job.JobPackage;
import quarry.wire.Blob;
import quarry.wire.Submission;

/** A job that is ready to be signed and sent: its description, and its code and inputs by hash. */
public record Draft(Submission.Body body, Map<Hash, ByteString> chunks) {
  public static final int DEFAULT_COLLUSION = 1;

  /** The name may be empty. */
  public static Draft of(JobPackage job, String name, int collusion) {
    Map<Hash, ByteString> chunks = new LinkedHashMap<>();
    Submission.Body.Builder body =
        Submission.Body.newBuilder()
            .setName(name)
            .setRuntime(JobPackage.RUNTIME)
            .setCode(split("code", job.jar(), chunks))
            .setRoot(job.root())
            .setCollusion(collusion)
            .setTitle(job.title())
            .setWorkTotal(job.workTotal());
    job.inputs().forEach((file, bytes) -> body.addInputs(split(file, bytes, chunks)));
    return new Draft(body.build(), chunks);
  }

  /** The body of the draft from which this one was signed, but for its lineage. */
  public static Submission.Body.Builder unsigned(Submission.Body signed) {
    return signed.toBuilder()
        .clearOwnerKey()
        .clearCreatedMs()
        .clearNonce()
        .clearRoll()
        .clearCommittee();
  }

  /** Among one researcher's jobs, the higher goes first. The default is 0. */
  public Draft withPriority(int priority) {
    return new Draft(body.toBuilder().setPriority(priority).build(), chunks);
  }

  /** Has the job go only to peers that can give one task this much heap. */
  public Draft withMemoryMib(int mebibytes) {
    return new Draft(body.toBuilder().setMemoryMib(mebibytes).build(), chunks);
  }

  public Draft withName(String name) {
    return new Draft(body.toBuilder().setName(name).build(), chunks);
  }

  private static Blob split(String name, byte[] bytes, Map<Hash, ByteString> chunks) {
    Chunks.Split split =
        Chunks.split(name, UnsafeByteOperations.unsafeWrap(bytes), List::parallelStream);
    for (int i = 0; i < split.chunks().size(); i++) {
      chunks.put(Hash.from(split.blob().getChunkHashes(i)), split.chunks().get(i));
    }
    return split.blob();
  }
}
