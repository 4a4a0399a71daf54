package quarry.core.operator;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Certificates;
import quarry.core.kernel.Env;
import quarry.wire.MemberCertificate;

/**
 * Takes a member's certificate from each of several editions, and passes on the highest ranking.
 */
final class BestRenewal implements Consumer<@Nullable MemberCertificate> {
  /** An expired machine waits two seconds, and an edition that is lost must not use them up. */
  private static final long WAIT_FOR_OTHERS_MS = 500;

  private final Env env;
  private Consumer<@Nullable MemberCertificate> done;
  private int awaited;
  private @Nullable MemberCertificate best;

  BestRenewal(Env env, int editions, Consumer<@Nullable MemberCertificate> done) {
    this.env = env;
    this.done = done;
    awaited = editions;
  }

  @Override
  public void accept(@Nullable MemberCertificate found) {
    if (found != null
        && (best == null
            || Certificates.rankMs(found.getBody()) > Certificates.rankMs(best.getBody()))) {
      best = found;
    }
    if (--awaited == 0) {
      finish();
    } else if (found != null) {
      env.clock().after(WAIT_FOR_OTHERS_MS, this::finish);
    }
  }

  private void finish() {
    Consumer<@Nullable MemberCertificate> taker = done;
    done = _ -> {};
    taker.accept(best);
  }
}
