package quarry.peer.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import quarry.core.blobs.Chunks;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.peer.keys.PrivateFiles;
import quarry.wire.ClientRequest;
import quarry.wire.JobRecord;

/** A signed job with its data. However often it is sent, it is one job. */
public record Ticket(JobRecord record, Map<Hash, ByteString> chunks) {
  /** Where in a profile the tickets of unsettled submissions are kept. */
  public static final String FOLDER_NAME = "unsettled";

  public Hash id() {
    return Job.idOf(record.getSubmission().getBody());
  }

  /** The file is the request that saves the job, whose record has a version. */
  public void write(Path file) throws IOException {
    PrivateFiles.write(
        file,
        ClientRequest.Save.newBuilder().setRecord(record).addAllChunks(chunks.values()).build()
            ::writeTo);
  }

  public static Ticket read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      ClientRequest.Save save = ClientRequest.Save.parseFrom(in);
      Map<Hash, ByteString> chunks = new LinkedHashMap<>();
      save.getChunksList().forEach(chunk -> chunks.put(Chunks.hash(chunk), chunk));
      return new Ticket(save.getRecord(), chunks);
    }
  }
}
