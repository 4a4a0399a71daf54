package quarry.core.work;

import java.util.Map;
import quarry.core.cache.Lru;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.ByteQuota;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.model.Hash;
import quarry.wire.LoanMessage;
import quarry.wire.Note;

/**
 * Carries notes between the workers of a job, and reads none. A peer takes them only in a job in
 * which its own worker has spoken. What passes the allowance of a member or a worker is dropped.
 */
final class WorkerNotes {
  private static final int MAX_BODY_BYTES = 64 << 10;

  /** What handling a note counts for, so that tiny ones are limited too. */
  private static final int NOTE_BYTES = 200;

  private static final int MAX_JOBS = 16;
  private static final long PERIOD_MS = 4_000;

  // In each period. A captain talks to all of its hands, and may be the only sender that one has.
  private static final long SENT_BYTES = 4 << 20;
  private static final long HEARD_BYTES = 2 << 20;

  private final Env env;

  /** By the first eight bytes of their IDs. */
  private final Map<Long, Job> jobs = new Lru<>(MAX_JOBS);

  private final ByteQuota sent;
  private final ByteQuota heard;

  WorkerNotes(Env env) {
    this.env = env;
    sent = new ByteQuota(env.clock(), SENT_BYTES, PERIOD_MS);
    heard = new ByteQuota(env.clock(), HEARD_BYTES, PERIOD_MS);
  }

  void send(Job job, Note note) {
    jobs.put(job.id().a(), job);
    if (note.getPeer().size() == Hash.BYTES
        && admits(sent, env.self().owner(), note.getBody().size())) {
      var passed = LoanMessage.Passed.newBuilder().setJob(job.id().a()).setBody(note.getBody());
      WorkMessages.send(env, PeerId.from(note.getPeer()), LoanMessage.newBuilder().setNote(passed));
    }
  }

  void receive(Identity from, LoanMessage.Passed passed) {
    Job job = jobs.get(passed.getJob());
    if (job != null
        && admits(heard, from.owner(), passed.getBody().size())
        && job.reliesOn(from, env.trust())) {
      Note.Builder note = Note.newBuilder().setPeer(from.peer().bytes());
      note.setOwner(from.owner().key().a()).setBody(passed.getBody());
      env.workers().hear(job, note.build());
    }
  }

  private boolean admits(ByteQuota quota, OwnerId sender, int bytes) {
    if (bytes > MAX_BODY_BYTES || quota.isSpent(sender)) {
      env.monitor().count("work_notes_dropped", 1);
      return false;
    }
    quota.charge(sender, NOTE_BYTES + bytes);
    return true;
  }
}
