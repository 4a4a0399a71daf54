package quarry.core.members;

import java.util.List;
import java.util.regex.Pattern;
import quarry.core.job.Runtimes;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Announcement;

/**
 * What a peer says that it can do. A claim only ever keeps a peer out of a draw: it adds nothing to
 * its odds against another peer that has the runtime.
 *
 * @param protocol the newest that it speaks, or 0 if it has not said
 * @param release its version and platform, for people and for finding a release's archive
 */
public record Abilities(int protocol, List<String> runtimes, String release) {
  public static final Abilities UNSAID = new Abilities(0, List.of(), "");
  private static final Pattern RELEASE = Pattern.compile("[a-z0-9._-]{0,48}");

  public static final int MAX_RUNTIMES = 8;

  public Abilities {
    runtimes = List.copyOf(runtimes);
  }

  static Abilities of(Env env) {
    return new Abilities(
        env.network().newestProtocol(), env.workers().runtimes(), env.network().release());
  }

  static Abilities of(Announcement said) {
    return said.getProtocol() == 0 && said.getRuntimesCount() == 0 && said.getRelease().isEmpty()
        ? UNSAID
        : new Abilities(said.getProtocol(), said.getRuntimesList(), said.getRelease().intern());
  }

  /** Throws {@link Malformed} if the announcement's are past their limits. */
  static void check(Announcement said) {
    Malformed.unless(said.getProtocol() >= 0, "a protocol is out of range");
    Malformed.unless(said.getRuntimesCount() <= MAX_RUNTIMES, "a peer names too many runtimes");
    Malformed.unless(RELEASE.matcher(said.getRelease()).matches(), "a release has a bad name");
    said.getRuntimesList().forEach(Runtimes::checkName);
  }

  /** Nobody announces a numbered runtime, which has no name, so nobody is ruled out for one. */
  public boolean has(String runtime) {
    return runtime.isEmpty() || runtimes.contains(runtime);
  }
}
