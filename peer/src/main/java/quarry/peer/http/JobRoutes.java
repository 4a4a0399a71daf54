package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.model.Hash;
import quarry.peer.Daemon;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.JobJson;
import quarry.peer.client.JobProfile;
import quarry.peer.client.Ticket;
import quarry.peer.http.Problem.Kind;
import quarry.peer.http.Values.Form;
import quarry.peer.keys.Profile;
import quarry.wire.JobListing;
import quarry.wire.Progress;

/** What can be asked about jobs. */
final class JobRoutes implements AutoCloseable {
  private static final long MAX_WAIT_S = 300;
  private static final String ACCEPT_CONVICTED = "accept_convicted";

  /**
   * One poll of the client's. In a longer wait it would rest between polls, and see an end late.
   */
  private static final long POLL_MS = 2_500;

  private static final int MAX_PART_LEVELS = 4;
  private static final int MAX_PARTS = 8;
  private static final int MAX_INDEX = 999_999_999;

  private interface Lookup {
    JobStatus of(Hash id) throws IOException;
  }

  private final ServedMember member;
  private final Path folder;
  private final Path cache;
  private final GridRoutes grid;
  private final StagedUploads uploads;
  private final Values values = new Values();
  private final FreshJobs fresh = new FreshJobs();

  private @Nullable Submitter submitter;
  private @Nullable Tracer tracer;

  JobRoutes(Daemon daemon, Profile member, Path cache, GridRoutes grid) {
    uploads = new StagedUploads(member.folder());
    this.member = new ServedMember(daemon, member);
    folder = member.folder();
    this.cache = cache;
    this.grid = grid;
  }

  List<Route> routes() {
    Stream<Route> jobs =
        Stream.of(
            Route.post("/v1/jobs", this::submit),
            Route.get("/v1/jobs", this::list, "offset", "limit"),
            Route.get("/v1/jobs/{job}", this::status, ACCEPT_CONVICTED),
            Route.get(
                "/v1/jobs/{job}/result",
                this::result,
                ACCEPT_CONVICTED,
                "wait",
                JobJson.NOT_FINAL,
                "numbers"),
            Route.get(
                "/v1/jobs/{job}/partial",
                this::partial,
                ACCEPT_CONVICTED,
                "offset",
                "limit",
                "wait",
                JobJson.NOT_FINAL,
                "numbers"),
            Route.get("/v1/jobs/{job}/value", this::value, ACCEPT_CONVICTED, JobJson.NOT_FINAL),
            Route.get("/v1/jobs/{job}/profile", this::profile),
            Route.post("/v1/jobs/{job}/trace", this::trace),
            Route.post("/v1/jobs/{job}/cancel", this::cancel, ACCEPT_CONVICTED, "numbers"));
    return Stream.concat(jobs.map(member::guard), uploads.routes().stream()).toList();
  }

  @Override
  public synchronized void close() {
    if (submitter != null) {
      submitter.close();
    }
    if (tracer != null) {
      tracer.close();
    }
    member.close();
  }

  private GridClient client() {
    return member.client();
  }

  private synchronized Submitter submitter() {
    if (submitter == null) {
      submitter = new Submitter(member::client, folder, cache, uploads);
    }
    return submitter;
  }

  private synchronized Tracer tracer() {
    if (tracer == null) {
      tracer = new Tracer();
    }
    return tracer;
  }

  private Reply submit(Request request) throws IOException, InterruptedException {
    Ticket saved = submitter().submit(request);
    fresh.add(saved.record().getCard());
    return Reply.json(201, Map.of("id", saved.id().hex()));
  }

  private Reply list(Request request) throws IOException {
    List<JobListing> jobs = fresh.addedTo(client().listAsReported());
    List<?> page = client().verifyEnds(request.page(jobs)).stream().map(JobJson::listing).toList();
    return Reply.json(Map.of("total", jobs.size(), "jobs", page));
  }

  private Reply status(Request request) throws IOException {
    JobStatus status = asAccepted(request, find(request, client()::statusForProfile));
    Map<String, @Nullable Object> object = Values.statusWithPreview(status, client());
    if (JobProfile.isKept(status)) {
      object.put("profile", JobJson.profile(status));
    }
    if (!status.chain().hasEnded()) {
      object.put("parts", parts(status.progress(), MAX_PART_LEVELS));
    }
    return Reply.json(object);
  }

  private Reply result(Request request) throws IOException, InterruptedException {
    return resultOf(
        request.numbers()::apply, findOutcome(request, request.seconds("wait", MAX_WAIT_S), true));
  }

  private Reply partial(Request request) throws IOException, InterruptedException {
    int from = request.whole("offset", 0, MAX_INDEX);
    int to = from + request.whole("limit", MAX_INDEX, MAX_INDEX);
    Form form = request.numbers()::apply;
    JobStatus status = findOutcome(request, request.seconds("wait", MAX_WAIT_S), true);
    return values.partial(client().partial(status, from, to), form);
  }

  private Reply value(Request request) throws IOException, InterruptedException {
    return resultOf(
        it -> JobJson.outcomeIn(it).get("value"), done(findOutcome(request, Duration.ZERO, false)));
  }

  private JobStatus findOutcome(Request request, Duration wait, boolean notFinalByDefault)
      throws IOException {
    boolean takesNotFinal = request.flag(JobJson.NOT_FINAL, notFinalByDefault);
    JobStatus status = asAccepted(request, find(request, wait));
    if (takesNotFinal || status.chain().hasEnded()) {
      GridException.Convicted.requireNone(status);
    }
    return takesNotFinal ? status : status.withNotFinal(null);
  }

  private static JobStatus asAccepted(Request request, JobStatus status) {
    return request.flag(ACCEPT_CONVICTED, false) ? status.accepting() : status;
  }

  private static JobStatus done(JobStatus status) {
    JobListing.State state = status.chain().state();
    if (!status.hasValue()) {
      throw new Problem(Kind.NOT_FOUND, "it has no value: its state is " + JobJson.state(state));
    }
    return status;
  }

  private Reply profile(Request request) throws IOException {
    JobStatus status = find(request, client()::statusForProfile);
    if (!JobProfile.isKept(status)) {
      throw new Problem(Kind.NOT_FOUND, JobProfile.NOT_KEPT);
    }
    return Reply.json(JobJson.profile(status));
  }

  private Reply trace(Request request) throws IOException, InterruptedException {
    JobStatus status = find(request, Duration.ZERO);
    if (!status.chain().job().owner().equals(member.identity().owner())) {
      throw new Problem(Kind.FORBIDDEN, "only its owner can have a job's task run again");
    }
    return Reply.json(
        Map.of(
            "trace",
            tracer().trace(GridException.Convicted.requireNone(status).chain(), client())));
  }

  private Reply cancel(Request request) throws IOException, InterruptedException {
    return resultOf(
        request.numbers()::apply, asAccepted(request, cancelled(find(request, Duration.ZERO))));
  }

  private JobStatus cancelled(JobStatus status) throws IOException {
    if (!status.chain().job().owner().equals(member.identity().owner())) {
      throw new Problem(Kind.FORBIDDEN, "only its owner can cancel a job");
    }
    return status.chain().hasEnded() ? status : client().cancel(status.chain().id());
  }

  private Reply resultOf(Form form, JobStatus status) throws IOException, InterruptedException {
    return values.result(status, client(), form);
  }

  private JobStatus find(Request request, Duration wait) throws IOException {
    long endNanos = System.nanoTime() + wait.toNanos();
    return find(
        request,
        id -> {
          while (true) {
            long leftMs = Duration.ofNanos(endNanos - System.nanoTime()).toMillis();
            JobStatus status =
                client().status(id, Duration.ofMillis(Math.clamp(leftMs, 0, POLL_MS)));
            if (status.chain().hasEnded() || leftMs <= POLL_MS) {
              return status;
            }
          }
        });
  }

  private JobStatus find(Request request, Lookup lookup) throws IOException {
    try {
      return lookup.of(resolve(request.job().strip()));
    } catch (GridException.Refused e) {
      throw Problem.of(Kind.NOT_FOUND, e);
    }
  }

  private Hash resolve(String reference) throws IOException {
    if (fresh.hasName(reference)) {
      for (JobListing job : fresh.addedTo(client().listAsReported())) {
        if (job.getCard().getBody().getName().equals(reference)) {
          return Hash.from(job.getCard().getBody().getJobId());
        }
      }
    }
    return client().resolve(reference);
  }

  /** Other peers report these, so their number is bounded here. */
  private List<Map<String, @Nullable Object>> parts(Progress above, int levels) {
    List<Progress.Part> parts =
        above.getPartsList().stream().limit(levels > 0 ? MAX_PARTS : 0).toList();
    List<Map<String, @Nullable Object>> objects = new ArrayList<>();
    for (Progress.Part part : parts) {
      Progress progress = part.getProgress();
      Map<String, @Nullable Object> object = new LinkedHashMap<>();
      object.put("holder", grid.describe(part.getHolder()));
      object.put("depth", part.getDepth());
      object.put("tasks_done", progress.getTasksDone());
      object.put("running", progress.getRunning());
      object.put("ready", progress.getReady());
      object.put("cpu_s", progress.getCpuMicros() / 1e6);
      object.put("recoveries", progress.getRecoveries());
      object.put("parts", parts(progress, levels - 1));
      objects.add(object);
    }
    return objects;
  }
}
