package quarry.lab.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import quarry.model.Hash;
import tools.jackson.databind.json.JsonMapper;

/**
 * The IDs of the jobs of which one peer holds something.
 *
 * @param records on its disk
 * @param seats on its disk: a keeper's votes, or its hold on the code and inputs
 * @param work in its memory: loans, checks, and the code in its workers
 */
public record Stock(Set<String> records, Set<String> seats, Set<String> work) {
  public boolean hasRecord(Hash job) {
    return records.contains(job.hex());
  }

  /** Whether it holds anything that only a running job needs. */
  public boolean hasLiveState(Hash job) {
    return seats.contains(job.hex()) || work.contains(job.hex());
  }

  /** The file appears whole. */
  public void write(Path file) throws IOException {
    Path part = file.resolveSibling(file.getFileName() + ".part");
    Files.writeString(part, JsonMapper.shared().writeValueAsString(this));
    Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public static Stock read(Path file) throws IOException {
    return JsonMapper.shared().readValue(Files.readString(file), Stock.class);
  }
}
