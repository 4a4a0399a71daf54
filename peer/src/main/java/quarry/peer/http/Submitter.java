package quarry.peer.http;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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

  /** The peer's heap must hold a few copies of all the uploads under way. */
  private final Semaphore roomBytes = new Semaphore(Upload.MAX_BYTES + (16 << 20));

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
    if (!roomBytes.tryAcquire(bytes, QUEUE_LIMIT_S, TimeUnit.SECONDS)) {
      throw Problem.busy("this peer is taking other large jobs", QUEUE_LIMIT_S);
    }
    try {
      Upload upload = Upload.read(request.exchange().getRequestBody());
      return key == null ? send(client.sign(draft(upload))) : sendOnce(upload, key);
    } finally {
      roomBytes.release(bytes);
    }
  }

  @Override
  public void close() {
    packager.close();
  }

  private Draft draft(Upload upload) throws IOException, InterruptedException {
    return upload.options().draft(upload.code.isEmpty() ? null : packager.prepare(upload), client);
  }

  private Ticket sendOnce(Upload upload, String key) throws IOException, InterruptedException {
    try (Retries.Claim claim = retries.claim(key)) {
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
