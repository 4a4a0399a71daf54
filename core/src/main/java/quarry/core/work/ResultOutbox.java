package quarry.core.work;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.core.identity.PeerId;
import quarry.core.job.Job;
import quarry.core.kernel.Env;
import quarry.core.kernel.WorkMessages;
import quarry.core.stealing.WorkMatcher;
import quarry.wire.LoanMessage;

/** Keeps an event's results until its end, when it is known which cores they have left idle. */
final class ResultOutbox {
  /** Well below the size at which a message waits behind all others. */
  private static final int MAX_MESSAGE_BYTES = 64 << 10;

  private final Env env;
  private final Map<PeerId, List<LoanMessage.Result>> byLender = new LinkedHashMap<>();

  /** The lenders that may have more to lend, with the job of each one's last result. */
  private final Map<PeerId, Job> patrons = new HashMap<>();

  ResultOutbox(Env env) {
    this.env = env;
  }

  void add(PeerId lender, LoanMessage.Result result, Holding of) {
    if (!of.isJobRoot() && !lender.equals(env.self().peer())) {
      patrons.put(lender, of.share.job);
    }
    byLender.computeIfAbsent(lender, _ -> new ArrayList<>()).add(result);
  }

  boolean isEmpty() {
    return byLender.isEmpty();
  }

  void flush(WorkMatcher workMatcher) {
    byLender.forEach((lender, results) -> {
      Job job = patrons.remove(lender);
      int freed = job == null ? 0 : workMatcher.pledgeTo(lender, job);
      results.set(0, results.getFirst().toBuilder().setFreedCores(freed).build());
      int from = 0;
      long bytes = 0;
      for (int i = 0; i < results.size(); i++) {
        int size = results.get(i).getSerializedSize();
        if (i > from && bytes + size > MAX_MESSAGE_BYTES) {
          send(lender, results.subList(from, i));
          from = i;
          bytes = 0;
        }
        bytes += size;
      }
      send(lender, results.subList(from, results.size()));
    });
    byLender.clear();
  }

  private void send(PeerId lender, List<LoanMessage.Result> results) {
    LoanMessage.Builder message = LoanMessage.newBuilder();
    if (results.size() == 1) {
      message.setResult(results.getFirst());
    } else {
      message.getResultsBuilder().addAllResults(results);
    }
    WorkMessages.send(env, lender, message);
  }
}
