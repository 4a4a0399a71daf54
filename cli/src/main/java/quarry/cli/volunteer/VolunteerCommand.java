package quarry.cli.volunteer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import quarry.cli.Exit;
import quarry.cli.Output;
import quarry.cli.ProfileOption;
import quarry.cli.Table;
import quarry.cli.Units;
import quarry.peer.DataFolder;
import quarry.peer.disk.FolderLock;
import quarry.peer.volunteer.Drive;
import quarry.peer.volunteer.Ledger;
import quarry.peer.volunteer.Volunteer;
import quarry.wire.VolunteerStatus;

/** {@code quarry volunteer}. */
@Command(description = "Show what this machine's peer is doing, why, and what it has given.")
public final class VolunteerCommand implements Callable<Integer> {
  private static final int RESEARCHERS_SHOWN = 10;

  @Mixin private ProfileOption profile;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    Path folder = profile.open(output).folder();
    VolunteerStatus status = Volunteer.lastStatus(folder);
    boolean running = FolderLock.isHeld(folder);
    if (!running) {
      status =
          VolunteerStatus.newBuilder()
              .setTotals(status.getTotals())
              .setConfinement(status.getConfinement())
              .build();
    }
    Optional<String> full = Drive.shortage(folder);
    if (running && full.isPresent()) {
      // The peer may have had no room to save this news.
      status =
          status.toBuilder().setSlots(0).setRunningSteps(0).setPausedBecause(full.get()).build();
    }
    output.answer(
        json(status, running), text(status, running ? doing(status) : whyNotRunning(folder)));
    return Exit.OK;
  }

  static String whyNotRunning(Path folder) throws IOException {
    String failure =
        DataFolder.startFailure(folder)
            .map(" It could not start: %s."::formatted)
            .or(() -> Drive.shortage(folder).map(" It may not start, as %s."::formatted))
            .orElse("");
    return Service.isInstalled(folder)
        ? "No peer is running, though the service is installed."
            + failure
            + " `quarry service install` starts it again."
        : "No peer is running."
            + failure
            + " `quarry service install` or `quarry peer` starts one.";
  }

  static String describe(VolunteerStatus.Connection connection) {
    return Units.count(connection.getPeersAlive(), "peer")
        + " alive; "
        + (connection.getAddress().isEmpty()
            ? "this one only dials out, and has " + Units.count(connection.getRelays(), "relay")
            : "this one is reachable at " + connection.getAddress());
  }

  private static Table text(VolunteerStatus status, String state) {
    Table table = new Table().row("State", state);
    if (status.hasConnection()) {
      table.row("Grid", describe(status.getConnection()));
      table.row("Traffic", (status.getTotals().getTrafficBytes() >> 20) + " MB today");
    }
    if (!status.getPower().isEmpty()) {
      table.row("Power", status.getPower());
    }
    if (!status.getConfinement().isEmpty()) {
      table.row("Confinement", status.getConfinement());
    }
    VolunteerStatus.Totals totals = status.getTotals();
    table.row(
        "Given",
        "%s of CPU time in %s, checks included"
            .formatted(
                Units.time(totals.getCpuMicros() / 1000), Units.count(totals.getTasks(), "task")));
    Ledger.secondsByResearcher(totals, RESEARCHERS_SHOWN)
        .forEach(
            (name, seconds) -> table.row("", Units.time((long) (seconds * 1000)) + " for " + name));
    status.getWarningsList().forEach(warning -> table.row("Warning", warning));
    return table;
  }

  private static String doing(VolunteerStatus status) {
    if (!status.getPausedBecause().isEmpty()) {
      return "paused, because " + status.getPausedBecause();
    }
    if (status.getRunningSteps() == 0 && status.getConnection().getPeersAlive() <= 1) {
      return "looking for other peers; if that goes on, run `quarry doctor`";
    }
    String cores = Units.count(status.getSlots(), "core");
    String why = status.getYieldsToUser() ? " while you use the machine" : "";
    return status.getRunningSteps() == 0
        ? "waiting for work, with " + cores + " on offer" + why
        : "working on " + status.getRunningSteps() + " of " + cores + why;
  }

  private static Map<String, Object> json(VolunteerStatus status, boolean running) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("running", running);
    json.put("slots", status.getSlots());
    json.put("running_steps", status.getRunningSteps());
    json.put("paused_because", status.getPausedBecause());
    json.put("yields_to_user", status.getYieldsToUser());
    json.put("power", status.getPower());
    json.put("confinement", status.getConfinement());
    json.put("peers_alive", status.getConnection().getPeersAlive());
    json.put("address", status.getConnection().getAddress());
    json.put("relays", status.getConnection().getRelays());
    json.put("steady", status.getConnection().getSteady());
    json.put("bytes_today", status.getTotals().getTrafficBytes());
    json.put("cpu_s", status.getTotals().getCpuMicros() / 1e6);
    json.put("tasks", status.getTotals().getTasks());
    json.put(
        "cpu_s_by_researcher", Ledger.secondsByResearcher(status.getTotals(), Integer.MAX_VALUE));
    json.put("warnings", List.copyOf(status.getWarningsList()));
    return json;
  }
}
