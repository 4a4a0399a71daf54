package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.core.job.AwaitedJobs;
import quarry.core.keepers.record.Chain;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.inputs.InputPacker;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.Ticket;
import quarry.peer.http.Problem.Kind;
import quarry.runtime.job.PreparedJob;
import quarry.wire.Submission;

/** Takes a submission from its request to its keepers' receipts. */
final class Submitter implements AutoCloseable {
  private static final int MAX_KEY_CHARS = 200;

  private interface Sending {
    Ticket send(Upload upload, UploadRoom.Share share, AnswerDeadline deadline)
        throws IOException, InterruptedException;
  }

  private final UploadRoom room = new UploadRoom();
  private final Supplier<GridClient> client;
  private final Packager packager;
  private final Retries retries;
  private final StagedUploads uploads;

  Submitter(Supplier<GridClient> client, Path profile, Path cache, StagedUploads uploads) {
    this.uploads = uploads;
    this.client = client;
    packager = new Packager(profile, cache);
    retries = new Retries(profile);
  }

  /** Returns the ticket once the job is saved. */
  Ticket submit(Request request) throws IOException, InterruptedException {
    String key = request.header("Idempotency-Key");
    if (key != null && (key.isBlank() || key.length() > MAX_KEY_CHARS)) {
      throw Problem.bad("an Idempotency-Key has from 1 to " + MAX_KEY_CHARS + " characters");
    }
    int bytes = length(request);
    if (key == null) {
      return withUpload(
          request,
          bytes,
          0,
          (upload, share, deadline) ->
              send(client.get().sign(draft(upload, share), deadline.leftMs()), upload, deadline));
    }
    long arrivedMs = nowMs();
    try (Retries.Claim claim = retries.claim(key)) {
      Hash earlier = claim.signed();
      try {
        return withUpload(
            request,
            bytes,
            nowMs() - arrivedMs,
            (upload, share, deadline) -> sendOnce(upload, share, claim, deadline));
      } catch (GridException.Busy busy) {
        throw toldOf(claim, earlier, Router.explain(busy));
      } catch (Problem problem) {
        throw toldOf(claim, earlier, problem);
      }
    }
  }

  /** "Busy" means that nothing was or will be saved, which another try with the key may belie. */
  private static Problem toldOf(Retries.Claim claim, @Nullable Hash earlier, Problem problem) {
    if (problem.kind() != Kind.BUSY || (earlier == null && !claim.isAwaited())) {
      return problem;
    }
    Problem unknown =
        new Problem(Kind.NO_ANSWER, problem.getMessage() + "; another try may save it");
    return earlier == null ? unknown : unknown.with("id", earlier.hex());
  }

  private Ticket withUpload(Request request, int bytes, long waitedMs, Sending sending)
      throws IOException, InterruptedException {
    try (UploadRoom.Share share = room.share()) {
      share.await(bytes);
      Upload upload = Upload.read(request.exchange().getRequestBody());
      try (var _ = uploads.read(upload.inputs.uploads())) {
        return sending.send(upload, share, new AnswerDeadline(Submitter::nowMs, waitedMs));
      }
    }
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }

  @Override
  public void close() {
    packager.close();
  }

  private Draft draft(Upload upload, UploadRoom.Share share)
      throws IOException, InterruptedException {
    if (!upload.code.isEmpty()) {
      if (upload.resume != null && upload.inputs.hasResults()) {
        upload.inputs.awaited.addAll(client.get().awaitedBy(upload.resume));
      }
      return upload.options().draft(prepare(upload, share), client.get());
    }
    // Its files come from the grid.
    Hash resumed = client.get().resolve(Objects.requireNonNull(upload.resume));
    share.await(client.get().status(resumed).chain().job().blobBytes());
    return upload.options().draft(null, client.get());
  }

  private PreparedJob prepare(Upload upload, UploadRoom.Share share)
      throws IOException, InterruptedException {
    try {
      return packager.prepare(upload, upload.inputs.packer(uploads, client.get()), share);
    } catch (IOException e) {
      upload.inputs.requireUploads(uploads);
      throw e;
    } catch (Malformed pastLimit) {
      throw new Problem(Kind.REFUSED, String.valueOf(pastLimit.getMessage()));
    }
  }

  private Ticket sendOnce(
      Upload upload, UploadRoom.Share share, Retries.Claim claim, AnswerDeadline deadline)
      throws IOException, InterruptedException {
    Hash earlier = claim.signed();
    Optional<FirstTry> first = earlier == null ? Optional.empty() : claim.firstTry(earlier);
    first.ifPresent(it -> upload.inputs.resolved.putAll(it.resolved()));
    Ticket bare = earlier == null ? null : claim.withoutData();
    if (bare != null) {
      upload.inputs.awaited.addAll(AwaitedJobs.of(bare.record().getSubmission().getBody()));
    }
    boolean isRepeated = first.filter(it -> it.digest().equals(upload.digest)).isPresent();
    Submission.Body signed = claim.resumption(upload.options());
    Draft draft;
    try {
      claim.setCompiling(upload.resume == null && !upload.inputs.hasResults());
      draft = signed != null ? draftAgain(upload, share, signed) : draft(upload, share);
    } catch (GridException.Refused refused) {
      return withoutDraft(Router.explain(refused), upload, claim, isRepeated, deadline);
    } catch (Problem problem) {
      return withoutDraft(problem, upload, claim, isRepeated, deadline);
    } finally {
      claim.setCompiling(false);
    }
    Ticket ticket =
        isRepeated
            ? claim.repeated(draft, !upload.inputs.uploads().isEmpty())
            : claim.earlier(draft);
    if (ticket == null) {
      ticket = client.get().sign(draft, deadline.leftMs());
      claim.keep(
          ticket,
          upload.options(),
          new FirstTry(ticket.id(), upload.digest, upload.inputs.resolved));
    }
    try {
      return send(ticket, upload, deadline);
    } catch (GridException.Refused notSaved) {
      claim.forget();
      throw notSaved;
    }
  }

  /** The key's job may be saved, though its upload is deleted or its code is now refused. */
  private Ticket withoutDraft(
      Problem why, Upload upload, Retries.Claim claim, boolean isRepeated, AnswerDeadline deadline)
      throws IOException {
    claim.setCompiling(false);
    boolean isLost = why.kind() == Kind.UPLOAD_LOST;
    Ticket bare = claim.withoutData();
    if (bare == null || !(isLost || why.kind() == Kind.REFUSED)) {
      throw why;
    } else if (!isRepeated) {
      // "Refused" would say that the key has saved nothing.
      throw isLost ? why.with("id", bare.id().hex()) : Retries.reused(bare.id());
    } else if (!isLost && !upload.inputs.uploads().isEmpty()) {
      // The request's digest does not cover its uploads, which may have been made anew.
      throw new Problem(
              Kind.KEY_REUSED,
              "this Idempotency-Key belongs to a job that may have other data, since this one is refused: "
                  + why.getMessage())
          .with("id", bare.id().hex());
    }
    try {
      if (isLost) {
        client.get().retry(bare, InputPacker.Progress.NONE, deadline.leftMs());
      } else {
        client.get().retry(bare.id());
      }
      return bare;
    } catch (GridException.NoAnswer e) {
      throw (isLost ? why : Router.explain(e)).with("id", bare.id().hex());
    }
  }

  /** The ancestor may have come back or ended since. If its files are gone, there are no chunks. */
  private Draft draftAgain(Upload upload, UploadRoom.Share share, Submission.Body signed)
      throws IOException, InterruptedException {
    if (!upload.code.isEmpty()) {
      return upload.options().draftAgain(prepare(upload, share), signed);
    }
    Draft draft = upload.options().draftAgain(null, signed);
    share.await(signed.getCode().getSize());
    try {
      Chain ancestor = client.get().status(Hash.from(signed.getResumes())).chain();
      return new Draft(
          draft.body(), client.get().files(ancestor), client.get().inputsToSend(ancestor.job()));
    } catch (GridException.Refused | GridException.NoAnswer gone) {
      return draft;
    }
  }

  private Ticket send(Ticket ticket, Upload upload, AnswerDeadline deadline) throws IOException {
    Set<String> staged = upload.inputs.uploads();
    try {
      if (ticket.chunks().isEmpty()) {
        client.get().retry(ticket.id());
      } else {
        client
            .get()
            .retry(
                ticket,
                (done, all) -> staged.forEach(name -> uploads.setPlaced(name, (double) done / all)),
                deadline.leftMs());
      }
      return ticket;
    } catch (GridException.NoAnswer e) {
      throw Router.explain(e).with("id", ticket.id().hex());
    }
  }

  private static int length(Request request) {
    if (request.contentLength() > Upload.MAX_BYTES) {
      throw new Problem(
          Kind.TOO_LARGE, "a submission takes at most 100 MiB; send larger inputs to /v1/uploads");
    }
    return (int) request.contentLength();
  }
}
