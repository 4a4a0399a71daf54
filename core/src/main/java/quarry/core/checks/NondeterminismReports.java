package quarry.core.checks;

import java.util.List;
import quarry.core.cache.Lru;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.kernel.WorkMessages;
import quarry.core.mail.KeeperMail;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.CheckItem;
import quarry.wire.Discord;
import quarry.wire.Fact;
import quarry.wire.Failure;
import quarry.wire.Outcome;

/**
 * Tells a job's keepers that one of its tasks does not repeat, which ends the whole job. The news
 * does not climb the loans, since each side of such a job is meanwhile convicting the other.
 */
final class NondeterminismReports {
  /** No item has it, so such a vote can never prove a lie. */
  private static final Hash BASIS = Hasher.of("discord 1").hash();

  private final Env env;
  private final KeeperMail mail;
  private final Lru<Hash, Long> quietUntilMs = new Lru<>(64);

  NondeterminismReports(Env env, KeeperMail mail) {
    this.env = env;
    this.mail = mail;
  }

  /** This peer has run the task, and those whom it drew itself could not agree on it. */
  void report(Job job, CheckItem item, List<Discord.Side> sides) {
    long nowMs = env.clock().nowMs();
    if (quietUntilMs.getOrDefault(job.id(), nowMs) > nowMs) {
      return;
    }
    quietUntilMs.put(job.id(), nowMs + Timings.TICK_MS);
    env.monitor()
        .event("checks_unrepeatable", "task " + job.taskId(item.getTask()) + " of job " + job.id());
    Discord.Builder discord = signed(job, env);
    if (!sides.isEmpty()) {
      discord.setTask(item.getTask()).addAllSides(sides);
    }
    mail.tell(job, keeper -> WorkMessages.send(env, keeper, discord));
  }

  /** The fewest signers that each of two answers needs. */
  static int leastSide(Job job) {
    return Math.max(2, job.collusion() + 1);
  }

  /** This peer's vote for the job's failure. */
  static Discord.Builder signed(Job job, Env env) {
    Facts.Claim claim = Facts.Claim.of(failure(job), BASIS, env.self().peer());
    return Discord.newBuilder()
        .setJobId(job.id().bytes())
        .setVote(Facts.sign(List.of(claim), env.signer()).getFirst());
  }

  /** It has no votes yet. */
  static Fact failure(Job job) {
    Failure.Builder failure =
        Failure.newBuilder()
            .setKind("unrepeatable")
            .setMessage(
                "a task gave different results on different machines, so the job has no one answer."
                    + " Job code should not be able to do that: please report it");
    return Fact.newBuilder()
        .setTaskId(job.rootId().bytes())
        .setOutcome(Outcome.newBuilder().setFailure(failure))
        .build();
  }
}
