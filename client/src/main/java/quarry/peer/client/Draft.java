package quarry.peer.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.blobs.Chunks;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.KeptFiles;
import quarry.core.job.SourceJobs;
import quarry.model.Hash;
import quarry.model.inputs.InputData;
import quarry.runtime.job.PreparedJob;
import quarry.wire.Blob;
import quarry.wire.Submission;

/** A job that is ready to be signed and sent: its description, its code by hash, and its inputs. */
public record Draft(Submission.Body body, Map<Hash, ByteString> chunks, InputData inputs) {
  public static final int DEFAULT_COLLUSION = 1;

  /** For a job with no inputs. */
  public Draft(Submission.Body body, Map<Hash, ByteString> chunks) {
    this(body, chunks, InputData.NONE);
  }

  /** The name may be empty. */
  public static Draft of(PreparedJob job, String name, int collusion) {
    Map<Hash, ByteString> chunks = new LinkedHashMap<>();
    Submission.Body.Builder body =
        Submission.Body.newBuilder()
            .setName(name)
            .setRuntime(job.runtime())
            .setCode(split("code", job.jar(), chunks))
            .setRoot(job.root())
            .setCollusion(collusion)
            .setTitle(job.title())
            .setWorkTotal(job.workTotal());
    if (job.inputs().tree().hasRoot()) {
      body.setInputTree(job.inputs().tree())
          .setAdditions(
              AwaitedJobs.encode(job.inputs().local().getAwaitedJobsList())
                  .concat(SourceJobs.encode(job.inputs().local().getEndedJobsList())));
    }
    return new Draft(body.build(), chunks, job.inputs());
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
    return new Draft(body.toBuilder().setPriority(priority).build(), chunks, inputs);
  }

  /** Has the job go only to peers that can give one task this much heap. */
  public Draft withMemoryMib(int mebibytes) {
    return new Draft(body.toBuilder().setMemoryMib(mebibytes).build(), chunks, inputs);
  }

  /** Says that values of these ended jobs are built into this one. */
  public Draft withSources(List<Hash> jobs) {
    return adding(SourceJobs.encode(jobs.stream().map(Hash::bytes).toList()));
  }

  /** Has the code and inputs kept for a replay even if it gives a value, until they are dropped. */
  public Draft keepingFiles() {
    return adding(KeptFiles.WISH);
  }

  private Draft adding(ByteString more) {
    return new Draft(
        body.toBuilder().setAdditions(body.getAdditions().concat(more)).build(), chunks, inputs);
  }

  public Draft withName(String name) {
    return new Draft(body.toBuilder().setName(name).build(), chunks, inputs);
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
