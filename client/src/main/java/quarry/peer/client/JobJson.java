package quarry.peer.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.core.job.SourceJobs;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.runtime.codec.PlainValues;
import quarry.wire.Failure;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.Outcome;
import quarry.wire.PeerListing;
import quarry.wire.Progress;
import quarry.wire.Submission;

/** The objects that scripts see, ready for {@link Json#write}. */
public final class JobJson {
  /**
   * An outcome that is not final has its keys one level down, where no script takes it for an end.
   */
  public static final String NOT_FINAL = "not_final";

  /** Makes what stands under "value". */
  public interface Decoder {
    @Nullable Object decode(ByteString value);
  }

  private JobJson() {}

  /**
   * Once the job has ended, this never changes. A large value that is still on the grid gives
   * "value_bytes" in place of "value".
   */
  public static Map<String, @Nullable Object> result(Chain chain) {
    return result(new JobStatus(chain, Progress.getDefaultInstance(), 0));
  }

  private static Map<String, @Nullable Object> withValueAtHand(
      JobStatus status, Function<Decoder, Map<String, @Nullable Object>> describe) {
    if (status.isWhole() || !status.hasValue() || status.isWithheld()) {
      return describe.apply(PlainValues::decode);
    }
    Map<String, @Nullable Object> object = describe.apply(_ -> null);
    outcomeIn(object).remove("value");
    outcomeIn(object).put("value_bytes", status.valueBytes());
    return object;
  }

  /** The part of a result or a status that has its outcome's keys, final or not. */
  @SuppressWarnings("unchecked")
  public static Map<String, @Nullable Object> outcomeIn(Map<String, @Nullable Object> object) {
    return object.get(NOT_FINAL) instanceof Map<?, ?> inner
        ? (Map<String, @Nullable Object>) inner
        : object;
  }

  static String assurance(Chain chain) {
    return chain.job().collusion() == 0 ? "audited" : "certified";
  }

  /** How a cancelled job ended, to follow "The job was". */
  public static String cancelled(JobStatus status) {
    return status
        .stopReason()
        .map(reason -> "cancelled by the operator" + (reason.isEmpty() ? "" : " (" + reason + ")"))
        .orElse("cancelled");
  }

  /** For a status that names convicted members. */
  public static String doubtAbout(JobStatus status) {
    return "a part of the result of %s%s may rest on the word of %s alone, since convicted of a wrong answer"
        .formatted(
            status.chain().id(),
            SourceJobs.of(status.chain().job().body()).isEmpty()
                ? ""
                : ", or of one that went into it,",
            String.join(" and ", status.convictedNames()));
  }

  /**
   * The result, and the members on whose word alone it may rest and who were convicted since. A
   * value or failure that is withheld is left out.
   */
  public static Map<String, @Nullable Object> result(JobStatus status) {
    return withValueAtHand(status, decoder -> result(status, decoder));
  }

  public static Map<String, @Nullable Object> result(JobStatus status, Decoder decoder) {
    Chain chain = status.chain();
    Outcome outcome = status.isWithheld() ? null : status.outcomeFinalOrNot();
    Map<String, @Nullable Object> ending =
        outcome == null ? new LinkedHashMap<>() : outcome(outcome, decoder);
    if (chain.hasRunToItsEnd() || status.notFinal() != null) {
      ending.put("assurance", assurance(chain));
    }
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    object.put("id", chain.id().hex());
    object.put("state", state(chain.state()));
    object.putAll(status.notFinal() == null ? ending : Map.of());
    object.put("collusion", chain.job().collusion());
    if (status.notFinal() != null) {
      object.put(NOT_FINAL, ending);
    }
    status
        .stopReason()
        .ifPresent(reason -> {
          object.put("stopped_by", "operator");
          object.put("stop_reason", reason);
        });
    if (!status.convicted().isEmpty()) {
      object.put("convicted", status.convictedNames());
    }
    return object;
  }

  public static Map<String, @Nullable Object> outcome(Outcome outcome) {
    return outcome(outcome, PlainValues::decode);
  }

  private static Map<String, @Nullable Object> outcome(Outcome outcome, Decoder decoder) {
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    if (outcome.hasFailure()) {
      object.put("error", headline(outcome.getFailure()));
      object.put("path", outcome.getFailure().getPathList());
    } else {
      object.put("value", decoder.decode(outcome.getValue()));
    }
    return object;
  }

  public static Map<String, @Nullable Object> status(JobStatus status) {
    return withValueAtHand(status, decoder -> status(status, decoder));
  }

  public static Map<String, @Nullable Object> status(JobStatus status, Decoder decoder) {
    Map<String, @Nullable Object> object = result(status, decoder);
    JobTimes times = JobTimes.of(status);
    object.putAll(card(status.chain().record().getCard().getBody()));
    Submission.Body job = status.chain().job().body();
    object.put("priority", job.getPriority());
    if (job.getMemoryMib() != 0) {
      object.put("memory_mib", Integer.toUnsignedLong(job.getMemoryMib()));
    }
    if (!job.getResumes().isEmpty()) {
      object.put("resumes", HexFormat.of().formatHex(job.getResumes().toByteArray()));
    }
    putSeconds(object, "elapsed_s", times.elapsed());
    if (!status.bestSoFar().isEmpty()) {
      object.put("provisional_best", status.bestSoFar());
    }
    if (!status.chain().hasEnded()) {
      object.put("keepers", status.chain().committee().shape().size());
      object.put("keepers_answering", status.keepersAnswering());
      object.put("keepers_catching_up", status.keepersCatchingUp());
      object.put("progress", progress(status, times));
    }
    return object;
  }

  public static Map<String, Object> profile(JobStatus status) {
    JobProfile profile = JobProfile.of(status);
    Map<String, Object> waits = new LinkedHashMap<>();
    waits.put("core", profile.waits().coreS());
    waits.put("travel", profile.waits().travelS());
    waits.put("data", profile.waits().dataS());
    waits.put("check", profile.waits().checkS());
    waits.put("recovery", profile.waits().recoveryS());
    waits.put("other", profile.waits().otherS());
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("id", status.chain().id().hex());
    object.put("state", state(status.chain().state()));
    object.put("elapsed_s", profile.elapsedS());
    object.put("tasks", profile.tasks());
    object.put("work_s", profile.workS());
    object.put("span_s", profile.spanS());
    object.put("parallelism", profile.parallelism());
    object.put("speedup", profile.speedup());
    object.put("waits_s", waits);
    object.put("checks_s", profile.checksS());
    object.put("cancelled_s", profile.cancelledS());
    object.put("rework_s", profile.reworkS());
    object.put("unfinished_s", profile.unfinishedS());
    object.put("total_cpu_s", profile.totalCpuS());
    object.put("bytes_moved", profile.bytesMoved());
    object.put("longest_step_s", profile.longestStepS());
    return object;
  }

  public static Map<String, Object> listing(JobListing job) {
    Map<String, Object> object = card(job.getCard().getBody());
    object.put("state", job.getUnverified() ? "unverified" : state(job.getState()));
    if (job.getUnverified()) {
      object.put("reported_state", state(job.getState()));
    }
    if (job.getOfRevokedKey()) {
      object.put("revoked_key", true);
    }
    return object;
  }

  public static Map<String, Object> peer(PeerListing peer) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("key", Hash.from(peer.getPeerKey()).hex());
    object.put("owner", peer.getOwnerName());
    object.put("campus", peer.getCampus());
    object.put("address", peer.getAddress());
    object.put("steady", peer.getSteady());
    object.put("always_on", peer.getAlwaysOn());
    object.put("shunned", peer.getShunned());
    object.put("release", peer.getRelease());
    object.put("protocol", peer.getProtocol());
    object.put("runtimes", List.copyOf(peer.getRuntimesList()));
    return object;
  }

  public static String state(JobListing.State state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  public static String headline(Failure failure) {
    return failure.getKind() + (failure.getMessage().isEmpty() ? "" : ": " + failure.getMessage());
  }

  private static Map<String, Object> card(JobCard.Body card) {
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("id", Hash.from(card.getJobId()).hex());
    object.put("name", card.getName());
    object.put("title", card.getTitle());
    object.put("submitted", Instant.ofEpochMilli(card.getCreatedMs()).toString());
    return object;
  }

  private static Map<String, @Nullable Object> progress(JobStatus status, JobTimes times) {
    Progress progress = status.progress();
    Map<String, @Nullable Object> object = new LinkedHashMap<>();
    object.put("tasks_done", progress.getTasksDone());
    object.put("running", progress.getRunning());
    object.put("ready", progress.getReady());
    object.put("waiting", progress.getWaiting());
    object.put("peers_at_work", progress.getPeersAtWork());
    object.put("cpu_s", progress.getCpuMicros() / 1e6);
    object.put("total_cpu_s", JobProfile.of(status).totalCpuS());
    double cpuMicros = Math.max(1, progress.getCpuMicros());
    object.put("check_cost", progress.getCheckCpuMicros() / cpuMicros);
    object.put("rework", progress.getReworkCpuMicros() / cpuMicros);
    object.put("recoveries", progress.getRecoveries());
    object.put("since_progress_s", progress.getMsSinceProgress() / 1e3);
    object.put("wait_reason", progress.getWaitReason());
    object.put("slow_reason", progress.getSlowReason());
    if (times.fractionDone() != null) {
      object.put("fraction_done", times.fractionDone());
    }
    putSeconds(object, "left_s", times.left());
    if (!times.noEstimateBecause().isEmpty()) {
      object.put("no_estimate_because", times.noEstimateBecause());
    }
    return object;
  }

  private static void putSeconds(
      Map<String, @Nullable Object> object, String key, @Nullable Duration time) {
    if (time != null) {
      object.put(key, time.toMillis() / 1e3);
    }
  }
}
