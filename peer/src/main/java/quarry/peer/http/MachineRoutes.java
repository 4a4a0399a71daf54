package quarry.peer.http;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import quarry.peer.Daemon;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Profile;
import quarry.peer.volunteer.Controls;
import quarry.peer.volunteer.Ledger;
import quarry.wire.VolunteerStatus;

/** This machine's share of the work, its pause, its limits and its metrics. */
record MachineRoutes(Daemon daemon, Profile member) {
  private static final long MAX_PAUSE_S = Duration.ofDays(365).toSeconds();
  private static final int MAX_RESEARCHERS_LISTED = 20;

  List<Route> routes() {
    return List.of(
        Route.get("/v1/machine", _ -> machine()),
        Route.post("/v1/machine/pause", this::pause, "seconds"),
        Route.post("/v1/machine/resume", _ -> resume()),
        Route.post("/v1/machine/limits", this::changeLimits, "set"),
        Route.get("/metrics", _ -> Prometheus.scrape(daemon)));
  }

  private Reply pause(Request request) throws IOException {
    Instant end =
        request.query().containsKey("seconds")
            ? Instant.now().plus(request.seconds("seconds", MAX_PAUSE_S))
            : Instant.MAX;
    DiskWait.run(DiskWait.FOR_A_REPLY, controls().folder(), () -> controls().pauseUntil(end));
    return machine();
  }

  private Reply resume() throws IOException {
    DiskWait.run(DiskWait.FOR_A_REPLY, controls().folder(), controls()::resume);
    return machine();
  }

  private Reply changeLimits(Request request) throws IOException {
    try {
      daemon.volunteer().changeLimits(List.of(request.text("set").split(";", -1)));
    } catch (IllegalArgumentException e) {
      throw Problem.of(Problem.Kind.BAD_REQUEST, e);
    }
    return machine();
  }

  private Controls controls() {
    return daemon.volunteer().controls();
  }

  private boolean isPaused() throws IOException {
    return DiskWait.get(
        DiskWait.FOR_A_REPLY,
        controls().folder(),
        () -> controls().pausedUntil(Instant.now()).isPresent());
  }

  private Reply machine() throws IOException {
    VolunteerStatus status = daemon.volunteer().status();
    Map<String, Object> object = GridRoutes.describe(daemon.profile().identity());
    object.put("member", member.identity().ownerName());
    object.put("updated_ms", status.getUpdatedMs());
    object.put("paused", isPaused());
    object.put("idle_because", status.getPausedBecause());
    object.put("slots", status.getSlots());
    List<String> steps = daemon.volunteer().ledger().runningFor();
    object.put("running", steps.size());
    object.put("working_for", steps.stream().distinct().sorted().toList());
    object.put("yields_to_user", status.getYieldsToUser());
    object.put("peers_alive", status.getConnection().getPeersAlive());
    object.put("may_submit", member.identity().maySubmit());
    object.put("limits", daemon.volunteer().preferences().byName());
    object.put("tasks_done", status.getTotals().getTasks());
    object.put("cpu_s", status.getTotals().getCpuMicros() / 1e6);
    object.put("bytes_today", status.getTotals().getTrafficBytes());
    object.put("recoveries", daemon.metrics().counter("loans_lost"));
    object.put("warnings", status.getWarningsList());
    object.put(
        "cpu_s_by_researcher",
        Ledger.secondsByResearcher(status.getTotals(), MAX_RESEARCHERS_LISTED));
    return Reply.json(object);
  }
}
