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
import quarry.model.inputs.InputData;
import quarry.peer.keys.PrivateFiles;
import quarry.wire.JobRecord;
import quarry.wire.TicketFile;

/** A signed job with its data. However often it is sent, it is one job. */
public record Ticket(JobRecord record, Map<Hash, ByteString> chunks, InputData inputs) {
  /** Where in a profile the tickets of unsettled submissions are kept. */
  public static final String FOLDER_NAME = "unsettled";

  /** For a job with no inputs. */
  public Ticket(JobRecord record, Map<Hash, ByteString> chunks) {
    this(record, chunks, InputData.NONE);
  }

  public Hash id() {
    return Job.idOf(record.getSubmission().getBody());
  }

  /** The file has the code, and says where the inputs lie. Its record has a version. */
  public void write(Path file) throws IOException {
    PrivateFiles.write(
        file,
        TicketFile.newBuilder()
                .setInputs(inputs.local())
                .setRecord(record)
                .addAllChunks(chunks.values())
                .build()
            ::writeTo);
  }

  public static Ticket read(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      TicketFile save = TicketFile.parseFrom(in);
      Map<Hash, ByteString> chunks = new LinkedHashMap<>();
      save.getChunksList().forEach(chunk -> chunks.put(Chunks.hash(chunk), chunk));
      return new Ticket(save.getRecord(), chunks, InputData.of(save.getInputs()));
    }
  }
}
