package quarry.lab.clients;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.core.keepers.record.Chain;
import quarry.lab.fleet.Timeline;
import quarry.model.Hash;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.sim.history.History;
import quarry.sim.history.History.Reply;
import quarry.sim.history.History.State;
import quarry.wire.Outcome;
import quarry.wire.Submission;

/** A client that submits and follows jobs as a patient user would, and writes down all it sees. */
public final class Researcher implements AutoCloseable {
  private static final Duration FOLLOW = Duration.ofSeconds(10);
  private static final long PAUSE_MS = 1000;

  private final String name;
  private final GridClient client;

  /** Starts from other gateways, to see whether they tell of the same result. */
  private final GridClient witness;

  private final Jobs jobs;
  private final History history;

  public Researcher(Profile profile, List<Contact> gateways, Jobs jobs, History history) {
    name = profile.identity().ownerName();
    client = GridClient.only(profile, gateways);
    witness = GridClient.only(profile, gateways.reversed());
    this.jobs = jobs;
    this.history = history;
    client.warm();
  }

  /** Returns the job's ID once it has ended, or null if it was refused. */
  public @Nullable Hash see(String plan, Jobs.Solved job, Timeline time)
      throws IOException, InterruptedException {
    Hash id = save(plan, job, null, time);
    if (id != null) {
      follow(client, id, time, Long.MAX_VALUE);
    }
    return id;
  }

  /** Finds a job its first keepers, and sends it to nobody. */
  public Ticket sign(Jobs.Solved job) throws IOException {
    return client.sign(job.draft());
  }

  /** Sends a signed job once, and leaves that out of the history. */
  public Reply replay(Ticket ticket) throws IOException {
    try {
      client.retry(ticket);
      return Reply.SAVED;
    } catch (GridException.Refused e) {
      return Reply.REFUSED;
    } catch (GridException.NoAnswer e) {
      return Reply.UNKNOWN;
    }
  }

  /** Returns the job's end, or null if it has seen none by that time. */
  public @Nullable Chain follow(Hash id, Timeline time, long untilMs)
      throws IOException, InterruptedException {
    return follow(client, id, time, untilMs);
  }

  public void askAgain(Hash id, Timeline time) throws IOException, InterruptedException {
    follow(witness, id, time, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    client.close();
    witness.close();
  }

  /** Returns the job's ID once it is saved, or null if it was refused. It may be signed already. */
  public @Nullable Hash save(String plan, Jobs.Solved job, @Nullable Ticket ready, Timeline time)
      throws IOException, InterruptedException {
    write(it -> it.plans().add(job.plan(plan, name)));
    Submission.Body body = job.draft().body();
    long fileBytes = body.getCode().getSize() + body.getInputTree().getBytes();
    AtomicReference<@Nullable Ticket> signed = new AtomicReference<>(ready);
    while (true) {
      long sentMs = time.nowMs();
      Reply reply = Reply.NONE;
      long pauseMs = PAUSE_MS;
      try {
        Ticket unsettled = signed.get();
        Hash id =
            unsettled == null ? client.submit(job.draft(), signed::set) : client.retry(unsettled);
        reply = Reply.SAVED;
        return id;
      } catch (GridException.Busy e) {
        reply = Reply.BUSY;
        pauseMs = e.retryAfter().toMillis();
      } catch (GridException.NoAnswer e) {
        reply = signed.get() == null ? Reply.UNREACHABLE : Reply.UNKNOWN;
      } catch (GridException.Refused e) {
        reply = Reply.REFUSED;
        // A ticket that has grown too old is the one refusal that a fresh submission cures.
        if (signed.get() == null) {
          return null;
        }
      } finally {
        Ticket ticket = signed.get();
        History.Attempt attempt =
            new History.Attempt(
                plan,
                sentMs,
                time.nowMs(),
                reply,
                ticket == null ? null : ticket.id().hex(),
                fileBytes);
        write(it -> it.attempts().add(attempt));
      }
      if (reply != Reply.UNKNOWN) {
        signed.set(null);
      }
      Thread.sleep(pauseMs);
    }
  }

  private @Nullable Chain follow(GridClient asked, Hash id, Timeline time, long untilMs)
      throws IOException, InterruptedException {
    while (time.nowMs() < untilMs) {
      Chain chain = null;
      State state;
      long askedMs = time.nowMs();
      String result = "";
      try {
        JobStatus status = asked.status(id, FOLLOW).accepting();
        chain = asked.whole(status.chain());
        boolean isNotFinal = status.notFinal() != null;
        Outcome outcome =
            isNotFinal ? asked.withValue(status).outcomeFinalOrNot() : chain.outcome();
        state = isNotFinal ? State.NOT_FINAL : State.valueOf(chain.state().name());
        result = outcome == null ? "" : jobs.text(outcome);
      } catch (GridException.Refused e) {
        state = State.NO_SUCH_JOB;
      } catch (GridException.NoAnswer e) {
        continue;
      }
      History.Sighting sighting =
          new History.Sighting(id.hex(), askedMs, time.nowMs(), state, result);
      write(it -> it.sightings().add(sighting));
      if (state.isFinal()) {
        return chain;
      } else if (state == State.NO_SUCH_JOB) {
        Thread.sleep(PAUSE_MS);
      }
    }
    return null;
  }

  private void write(Consumer<History> change) {
    synchronized (history) {
      change.accept(history);
    }
  }
}
