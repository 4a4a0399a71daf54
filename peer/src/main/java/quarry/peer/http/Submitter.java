package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.Ticket;
import quarry.peer.http.Problem.Kind;
import quarry.wire.Submission;

/** Takes a submission from its request to its keepers' receipts. */
final class Submitter implements AutoCloseable {
  private static final int MAX_KEY_CHARS = 200;

  private interface Sending {
    Ticket send(Upload upload, UploadRoom.Share share) throws IOException, InterruptedException;
  }

  private final UploadRoom room = new UploadRoom();
  private final GridClient client;
  private final Packager packager;
  private final Retries retries;

  Submitter(GridClient client, Path profile, Path cache) {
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
      return withUpload(request, bytes, (upload, share) -> send(client.sign(draft(upload, share))));
    }
    try (Retries.Claim claim = retries.claim(key)) {
      Hash earlier = claim.signed();
      try {
        return withUpload(request, bytes, (upload, share) -> sendOnce(upload, share, claim));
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

  private Ticket withUpload(Request request, int bytes, Sending sending)
      throws IOException, InterruptedException {
    try (UploadRoom.Share share = room.share()) {
      share.await(bytes);
      return sending.send(Upload.read(request.exchange().getRequestBody()), share);
    }
  }

  @Override
  public void close() {
    packager.close();
  }

  private Draft draft(Upload upload, UploadRoom.Share share)
      throws IOException, InterruptedException {
    if (!upload.code.isEmpty()) {
      return upload.options().draft(packager.prepare(upload, share), client);
    }
    // Its files come from the grid.
    Hash resumed = client.resolve(Objects.requireNonNull(upload.resume));
    share.await(client.status(resumed).chain().job().blobBytes());
    return upload.options().draft(null, client);
  }

  private Ticket sendOnce(Upload upload, UploadRoom.Share share, Retries.Claim claim)
      throws IOException, InterruptedException {
    Submission.Body signed = claim.resumption(upload.options());
    Draft draft;
    try {
      draft = signed != null ? draftAgain(upload, share, signed) : draft(upload, share);
    } catch (GridException.Refused refused) {
      // "Refused" would say that the key has saved nothing.
      Hash earlier = claim.signed();
      if (earlier != null) {
        throw Retries.reused(earlier);
      }
      throw refused;
    }
    Ticket ticket = claim.earlier(draft);
    if (ticket == null) {
      ticket = client.sign(draft);
      claim.keep(ticket, upload.options());
    }
    try {
      return send(ticket);
    } catch (GridException.Refused notSaved) {
      claim.forget();
      throw notSaved;
    }
  }

  /** The ancestor may have come back or ended since. If its files are gone, there are no chunks. */
  private Draft draftAgain(Upload upload, UploadRoom.Share share, Submission.Body signed)
      throws IOException, InterruptedException {
    if (!upload.code.isEmpty()) {
      return upload.options().draftAgain(packager.prepare(upload, share), signed);
    }
    Draft draft = upload.options().draftAgain(null, signed);
    share.await(signed.getCode().getSize() + Job.bytesOf(signed.getInputsList()));
    try {
      return new Draft(
          draft.body(), client.files(client.status(Hash.from(signed.getResumes())).chain()));
    } catch (GridException.Refused | GridException.NoAnswer gone) {
      return draft;
    }
  }

  private Ticket send(Ticket ticket) throws IOException {
    try {
      if (ticket.chunks().isEmpty()) {
        client.retry(ticket.id());
      } else {
        client.retry(ticket);
      }
      return ticket;
    } catch (GridException.NoAnswer e) {
      throw Router.explain(e).with("id", ticket.id().hex());
    }
  }

  private static int length(Request request) {
    String length = request.header("Content-Length");
    if (length == null) {
      throw new Problem(Kind.LENGTH_REQUIRED, "a submission needs a Content-Length");
    }
    // The server has already refused what is not a number.
    if (Long.parseLong(length) > Upload.MAX_BYTES) {
      throw new Problem(
          Kind.TOO_LARGE, "a request takes at most 100 MiB; `quarry submit` takes larger inputs");
    }
    return Integer.parseInt(length);
  }
}
