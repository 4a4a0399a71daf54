package quarry.peer.http;

import java.io.IOException;
import quarry.peer.Daemon;
import quarry.peer.http.Problem.Kind;

/**
 * What requests get while their peer starts again. That is not "busy", which would say that an
 * earlier try has saved nothing.
 */
final class Restarts {
  private static final String MESSAGE = "no answer: the peer starts again and checks its database";

  private Restarts() {}

  /** A request that the restart cuts short can fail in any way, and none of them is true. */
  static Route guard(Daemon daemon, Route route) {
    return route.with(request -> {
      try {
        if (!daemon.isRestarting()) {
          return route.handler().answer(request);
        }
      } catch (Problem problem) {
        throw daemon.isRestarting() ? problem.as(Kind.NO_ANSWER, MESSAGE) : problem;
      } catch (IOException | RuntimeException e) {
        if (!daemon.isRestarting()) {
          throw e;
        }
      }
      throw new Problem(Kind.NO_ANSWER, MESSAGE);
    });
  }
}
