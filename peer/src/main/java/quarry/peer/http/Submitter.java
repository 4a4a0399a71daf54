package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.Ticket;
import quarry.peer.http.Problem.Kind;

/** Takes a submission from its request to its keepers' receipts. */
final class Submitter implements AutoCloseable {
  private static final int MAX_KEY_CHARS = 200;
  private static final long QUEUE_LIMIT_S = 10;
  private static final int SMALL_BYTES = 1 << 20;

  private interface Sending {
    Ticket send(Upload upload) throws IOException, InterruptedException;
  }

  /** The peer's heap must hold a few copies of all the uploads under way. */
  private final Semaphore largeRoomBytes = new Semaphore(Upload.MAX_BYTES);

  private final Semaphore smallRoomBytes = new Semaphore(16 * SMALL_BYTES);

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
      return withUpload(request, bytes, upload -> send(client.sign(draft(upload))));
    }
    try (Retries.Claim claim = retries.claim(key)) {
      Hash earlier = claim.signed();
      try {
        return withUpload(request, bytes, upload -> sendOnce(upload, claim));
      } catch (GridException.Busy busy) {
        throw toldOf(earlier, Router.explain(busy));
      } catch (Problem problem) {
        throw toldOf(earlier, problem);
      }
    }
  }

  /** "Busy" means that nothing was saved, which cannot be said once a job was signed and sent. */
  private static Problem toldOf(@Nullable Hash earlier, Problem problem) {
    return earlier == null || problem.kind() != Kind.BUSY
        ? problem
        : new Problem(Kind.NO_ANSWER, problem.getMessage() + "; an earlier try may have saved it")
            .with("id", earlier.hex());
  }

  private Ticket withUpload(Request request, int bytes, Sending sending)
      throws IOException, InterruptedException {
    Semaphore room = bytes <= SMALL_BYTES ? smallRoomBytes : largeRoomBytes;
    if (!room.tryAcquire(bytes, QUEUE_LIMIT_S, TimeUnit.SECONDS)) {
      throw Problem.busy("this peer is taking other large jobs", QUEUE_LIMIT_S);
    }
    try {
      return sending.send(Upload.read(request.exchange().getRequestBody()));
    } finally {
      room.release(bytes);
    }
  }

  @Override
  public void close() {
    packager.close();
  }

  private Draft draft(Upload upload) throws IOException, InterruptedException {
    return upload.options().draft(upload.code.isEmpty() ? null : packager.prepare(upload), client);
  }

  private Ticket sendOnce(Upload upload, Retries.Claim claim)
      throws IOException, InterruptedException {
    Hash resumed = claim.resumed();
    if (resumed != null && upload.resume != null && !Hash.isHex(upload.resume)) {
      // The first try's job took over its ancestor's name.
      upload.resume = resumed.hex();
    }
    Draft draft = draft(upload);
    Ticket ticket = claim.earlier(draft);
    if (ticket == null) {
      ticket = client.sign(draft);
      claim.keep(ticket);
    }
    try {
      return send(ticket);
    } catch (GridException.Refused notSaved) {
      claim.forget();
      throw notSaved;
    }
  }

  private Ticket send(Ticket ticket) throws IOException {
    try {
      client.retry(ticket);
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
