package quarry.peer.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.JobOptions;
import quarry.peer.client.Json;
import quarry.peer.client.Ticket;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.MessageFile;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Profile;
import quarry.runtime.codec.Titles;
import quarry.wire.JobRecord;
import quarry.wire.Submission;

/**
 * Makes every submission with one idempotency key the same job. The signed job is on disk before
 * any peer sees it, so that holds through a crash too.
 */
public final class Retries {
  public static final String FOLDER_NAME = "http-retries";

  private static final MessageFile<JobRecord> FILE = new MessageFile<>("job", JobRecord.parser());

  /** Beside a resumption stands a hash of the options that it was asked for with. */
  private static final String ASKED = ".asked";

  /** Beside any job stands its {@link FirstTry}, unless a release before 0.5.0 signed it. */
  private static final String FIRST_TRY = ".first";

  /** It leaves the grid its three seconds. */
  private static final long LONGEST_WAIT_MS = 6_000;

  private static final long LOOK_AGAIN_MS = 100;

  private static final Duration KEPT_FOR = Duration.ofDays(1);
  private static final int ALWAYS_KEPT = 10_000;
  private static final int PRUNE_EVERY = 500;

  private final Path profile;
  private final Path folder;
  private final Set<Path> inUse = new HashSet<>();

  /** Keys whose job is being compiled, which is outside the limit on an answer. */
  private final Set<Path> compiling = ConcurrentHashMap.newKeySet();

  /** Keys with a change that the disk may yet make, which would undo a later one. */
  private final Set<Path> unsettled = ConcurrentHashMap.newKeySet();

  private final List<Path> waiting = new ArrayList<>();
  private final AtomicLong signed = new AtomicLong();

  Retries(Path profile) {
    this.profile = profile;
    folder = profile.resolve(FOLDER_NAME);
  }

  /** Waits until no other request has the key, or until it is too late for an answer. */
  Claim claim(String key) throws InterruptedException {
    Path file = folder.resolve(Hasher.of("retry 1").add(key.getBytes(UTF_8)).hash().hex());
    Claim claim = new Claim(file);
    if (take(file)) {
      return claim;
    }
    Problem late =
        new Problem(
            Problem.Kind.NO_ANSWER, "no answer: another request with this key is still under way");
    Hash job = claim.signed();
    throw job == null ? late : late.with("id", job.hex());
  }

  private synchronized boolean take(Path file) throws InterruptedException {
    waiting.add(file);
    try {
      long leftNanos = TimeUnit.MILLISECONDS.toNanos(LONGEST_WAIT_MS);
      while (!inUse.add(file)) {
        if (leftNanos <= 0) {
          return false;
        }
        long sinceNanos = System.nanoTime();
        wait(LOOK_AGAIN_MS);
        leftNanos -= compiling.contains(file) ? 0 : System.nanoTime() - sinceNanos;
      }
    } finally {
      waiting.remove(file);
    }
    if (unsettled.contains(file)) {
      // Only a key that has saved nothing is ever changed.
      release(file);
      throw cannotWrite("an earlier write has not returned");
    }
    return true;
  }

  private synchronized void release(Path file) {
    inUse.remove(file);
    notifyAll();
  }

  private static Problem cannotWrite(String reason) {
    return Problem.busy("this peer cannot write to its disk: " + reason, 30);
  }

  static Problem reused(Hash job) {
    return new Problem(Problem.Kind.KEY_REUSED, "this Idempotency-Key belongs to another job")
        .with("id", job.hex());
  }

  private static String hash(JobOptions options) {
    List<@Nullable Object> chosen =
        Arrays.asList(
            Objects.requireNonNullElse(options.name(), "").strip(),
            options.collusion(),
            options.priority(),
            options.memoryMib(),
            options.resume());
    return Hasher.of("asked 1").add(Json.write(chosen).getBytes(UTF_8)).hash().hex();
  }

  private void prune() {
    record Aged(File file, long writtenMs) {}
    long oldestMs = System.currentTimeMillis() - KEPT_FOR.toMillis();
    File[] files =
        folder.toFile().listFiles((_, name) -> !name.endsWith(ASKED) && !name.endsWith(FIRST_TRY));
    List<Aged> newestFirst =
        Stream.of(files == null ? new File[0] : files)
            .map(file -> new Aged(file, file.lastModified()))
            .sorted(Comparator.comparingLong(Aged::writtenMs).reversed())
            .toList();
    // Age alone is not enough, since a date that leaps ahead makes every key old.
    for (int i = ALWAYS_KEPT; i < newestFirst.size(); i++) {
      long writtenMs = newestFirst.get(i).writtenMs();
      // 0 stands for a time that could not be read.
      if (writtenMs != 0 && writtenMs < oldestMs) {
        newestFirst.get(i).file().delete();
        new File(newestFirst.get(i).file() + ASKED).delete();
        new File(newestFirst.get(i).file() + FIRST_TRY).delete();
      }
    }
  }

  final class Claim implements AutoCloseable {
    private final Path file;
    private final Path asked;
    private final Path firstTry;

    private Claim(Path file) {
      this.file = file;
      asked = file.resolveSibling(file.getFileName() + ASKED);
      firstTry = file.resolveSibling(file.getFileName() + FIRST_TRY);
    }

    void setCompiling(boolean isCompiling) {
      if (isCompiling) {
        compiling.add(file);
      } else {
        compiling.remove(file);
      }
    }

    /** Takes what {@link #signed} gives. */
    Optional<FirstTry> firstTry(Hash job) {
      return look(() ->
              isThere(firstTry)
                  ? FirstTry.parse(PrivateFiles.read(firstTry))
                  : Optional.<FirstTry>empty())
          .filter(it -> it.job().equals(job));
    }

    /** Whether another request waits for the key. Its sender may have given it up. */
    boolean isAwaited() {
      synchronized (Retries.this) {
        return waiting.contains(file);
      }
    }

    /** The job that was signed under this key before, if one was. */
    @Nullable Hash signed() {
      return kept().map(record -> Job.idOf(record.getSubmission().getBody())).orElse(null);
    }

    private Optional<JobRecord> kept() {
      return look(() -> isThere(file) ? Optional.of(FILE.read(file)) : Optional.empty());
    }

    private boolean isThere(Path one) throws IOException {
      return Presence.exists(one, Profile.keyFile(profile));
    }

    /** A key that cannot be looked up may have saved a job, so the answer is never "busy". */
    private <T> T look(DiskWait.Call<T> call) {
      try {
        return DiskWait.get(DiskWait.FOR_A_REPLY, file, call);
      } catch (IOException e) {
        throw new Problem(
            Problem.Kind.NO_ANSWER, "this peer cannot read the key's file: " + e.getMessage());
      }
    }

    private void change(DiskWait.Change change) throws IOException {
      try {
        DiskWait.run(DiskWait.FOR_A_REPLY, file, change);
      } catch (DiskWait.Overdue e) {
        unsettled.add(file);
        e.whenOver(() -> unsettled.remove(file));
        throw e;
      }
    }

    /**
     * The resumption that was signed under this key for the same options, if one was. Its
     * ancestor's name cannot be looked up again: it may be another job's by now, or nobody's.
     */
    Submission.@Nullable Body resumption(JobOptions options) {
      boolean isSame =
          options.resume() != null
              && look(() -> isThere(asked) && PrivateFiles.read(asked).equals(hash(options)));
      return isSame ? kept().map(record -> record.getSubmission().getBody()).orElse(null) : null;
    }

    /** What was signed under this key before, if anything was. */
    @Nullable Ticket earlier(Draft draft) {
      JobRecord record = kept().orElse(null);
      if (record == null) {
        return null;
      }
      Submission.Body.Builder body = Draft.unsigned(record.getSubmission().getBody());
      if (draft.body().getLineage().isEmpty()) {
        body.clearLineage();
      }
      // The same request may meet a later release, which may encode the root in other bytes.
      boolean isUpgraded = !body.getRuntime().equals(draft.body().getRuntime());
      body.clearRuntimeVersion().setRuntime(draft.body().getRuntime());
      if (isUpgraded && Titles.showsAll(body.getTitle())) {
        body.setRoot(draft.body().getRoot());
      }
      Ticket ticket = new Ticket(record, draft.chunks(), draft.inputs());
      if (body.build().equals(draft.body())) {
        return ticket;
      }
      if (isUpgraded && body.getTitle().equals(draft.body().getTitle())) {
        String why =
            "this Idempotency-Key belongs to a job of another release, which may be this one";
        throw new Problem(Problem.Kind.KEY_REUSED, why).with("id", ticket.id().hex());
      }
      throw reused(ticket.id());
    }

    /** Null if nothing was signed. */
    @Nullable Ticket withoutData() {
      return kept().map(record -> new Ticket(record, Map.of())).orElse(null);
    }

    /**
     * As {@link #earlier}, for the very bytes of the first try. Another release may make other code
     * or another root of them, so only an upload can tell the two apart.
     */
    @Nullable Ticket repeated(Draft draft, boolean hasUploads) {
      Ticket bare = withoutData();
      if (bare == null) {
        return null;
      }
      Submission.Body body = bare.record().getSubmission().getBody();
      boolean hasSameInputs = body.getInputTree().equals(draft.body().getInputTree());
      if (hasUploads && !hasSameInputs) {
        return earlier(draft);
      }
      return hasSameInputs && body.getCode().equals(draft.body().getCode())
          ? new Ticket(bare.record(), draft.chunks(), draft.inputs())
          : bare;
    }

    /** Call it between {@link GridClient#sign} and sending. */
    void keep(Ticket ticket, JobOptions options) {
      keep(ticket, options, null);
    }

    void keep(Ticket ticket, JobOptions options, @Nullable FirstTry request) {
      try {
        change(() -> {
          if (signed.getAndIncrement() % PRUNE_EVERY == 0) {
            prune();
          }
          if (request != null) {
            PrivateFiles.write(firstTry, request.text());
          }
          if (options.resume() != null) {
            PrivateFiles.write(asked, hash(options));
          }
          try {
            FILE.write(file, ticket.record());
          } catch (IOException e) {
            // A later try would trust it, though it may not outlast a power cut.
            Files.deleteIfExists(file);
            throw e;
          }
        });
      } catch (IOException e) {
        throw cannotWrite(String.valueOf(e.getMessage()));
      }
    }

    /** For a job that is known not to be saved, so that the next try signs afresh. */
    void forget() throws IOException {
      change(() -> {
        Files.deleteIfExists(file);
        Files.deleteIfExists(asked);
        Files.deleteIfExists(firstTry);
      });
    }

    @Override
    public void close() {
      release(file);
    }
  }
}
