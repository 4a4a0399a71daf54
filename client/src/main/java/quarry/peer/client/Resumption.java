package quarry.peer.client;

import quarry.core.client.JobStatus;
import quarry.core.identity.Identity;
import quarry.core.keepers.record.Chain;
import quarry.runtime.job.Runtimes;
import quarry.wire.JobListing;
import quarry.wire.Submission;

/** Which jobs can be resumed, and what the new job keeps of its ancestor. */
final class Resumption {
  private Resumption() {}

  /** The new job's description: all of the ancestor's but what signing fills in. */
  static Submission.Body of(JobStatus ancestor, Identity self) throws GridException.Refused {
    Chain chain = ancestor.chain();
    Submission.Body body = successorOf(ancestor, self);
    require(
        chain.hasEnded() || ancestor.isStranded(),
        "that job is still running, and its keepers answer; cancel it first to resume it");
    return body;
  }

  /** The same, even if the ancestor still runs. */
  static Submission.Body successorOf(JobStatus ancestor, Identity self)
      throws GridException.Refused {
    Chain chain = ancestor.chain();
    Submission.Body body = chain.job().body();
    require(
        chain.job().researcher().equals(self.person()),
        "only its owner can resume a job; submit it anew");
    require(chain.state() != JobListing.State.DONE, "that job is done: it has its result");
    require(
        Runtimes.isCurrent(body.getRuntime()),
        "that job ran under another release or JDK, whose work this one cannot use; submit it anew");
    return Draft.unsigned(body)
        .setResumes(chain.id().bytes())
        // Task IDs come from the key, so with a new one all is done again.
        .setEarlierMs(chain.job().owner().equals(self.owner()) ? JobProfile.elapsedMs(ancestor) : 0)
        .build();
  }

  /** Task IDs come from these, so with any others no finished work would be found. */
  static void requireSame(Submission.Body resumed, Submission.Body given)
      throws GridException.Refused {
    require(
        given.getCode().equals(resumed.getCode()),
        "a resumed job needs the same code; `quarry replay --with` runs a failed task with new code");
    require(
        given.getInputTree().equals(resumed.getInputTree()),
        "a resumed job needs the same inputs, with the same names");
    require(
        given.getRoot().equals(resumed.getRoot()),
        "a resumed job needs the same arguments: " + resumed.getTitle());
  }

  static void require(boolean holds, String why) throws GridException.Refused {
    if (!holds) {
      throw new GridException.Refused(why);
    }
  }
}
