package quarry.lab.records;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import quarry.lab.script.Setup;
import quarry.sim.history.History;
import quarry.sim.scenarios.fleet.Demand;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * What one machine saw of a run, beside its peers' own records. Times count from {@code startMs}.
 *
 * @param startMs Unix time
 * @param seconds one for each second of the run
 */
public record ShareRecord(
    int version,
    Setup setup,
    int share,
    int shares,
    long startMs,
    History history,
    int faults,
    List<Second> seconds,
    List<Resources> resources,
    List<String> notes,
    Findings findings) {
  public static final int VERSION = 3;
  public static final String FILE_NAME = "share.json";

  private static final JsonMapper JSON = JsonMapper.shared();

  /** The core time that this machine's honest peers offered, and that they used, workers too. */
  public record Second(double offeredMs, double usedMs) {}

  /** The most that any one peer takes, with its workers. */
  public record Resources(long atS, long memoryMb, long diskMb, long sockets) {
    Resources max(Resources other) {
      return new Resources(
          atS,
          Math.max(memoryMb, other.memoryMb),
          Math.max(diskMb, other.diskMb),
          Math.max(sockets, other.sockets));
    }
  }

  public static Path peerFile(Path folder, int peer) {
    return folder.resolve("peer-" + peer + ".record");
  }

  public void write(Path folder) throws IOException {
    Files.writeString(folder.resolve(FILE_NAME), JSON.writeValueAsString(this));
  }

  static ShareRecord read(Path file) throws IOException {
    try {
      JsonNode record = JSON.readTree(Files.readString(file));
      int version = record.path("version").asInt(0);
      if (version < 1 || version > VERSION) {
        throw new IOException(file + " was written by another version of the lab");
      }
      if (version < 2) {
        migrateFirst(record.asObject());
      }
      if (version < 3) {
        migrateSecond(record.asObject());
      }
      return JSON.treeToValue(record, ShareRecord.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  /** Version 1 had one f for all jobs and no longest task, and at first no drills. */
  private static void migrateFirst(ObjectNode record) {
    ObjectNode setup = record.withObjectProperty("setup");
    setup.put("oneOwner", setup.path("oneOwner").asBoolean(false));
    if (!record.hasNonNull("findings")) {
      record.set("findings", JSON.valueToTree(Findings.none()));
    }
    for (JsonNode plan : record.path("history").path("plans")) {
      plan.asObject().put("longestTaskMs", 0).set("collusion", setup.path("collusion"));
    }
  }

  /** Up to version 2, {@code fleet} was the name of the heavy one. */
  private static void migrateSecond(ObjectNode record) {
    ObjectNode setup = record.withObjectProperty("setup");
    if (setup.path("scenario").asString("").equals(Demand.USUAL.scenario())) {
      setup.put("scenario", Demand.HEAVY.scenario());
    }
  }
}
