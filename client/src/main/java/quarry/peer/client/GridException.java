package quarry.peer.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import quarry.core.client.JobStatus;

/** The ways in which a request to the grid comes to nothing. */
public abstract sealed class GridException extends IOException {
  private GridException(String reason) {
    super(reason);
  }

  /** This attempt saved nothing that will run. Submit afresh later. */
  public static final class Busy extends GridException {
    private final Duration retryAfter;

    Busy(String reason, Duration retryAfter) {
      super(reason);
      this.retryAfter = retryAfter;
    }

    public Duration retryAfter() {
      return retryAfter;
    }
  }

  /** Asking again cannot help. */
  public static final class Refused extends GridException {
    Refused(String reason) {
      super(reason);
    }
  }

  /** The result may rest on members who were convicted of a lie. Submit the job again. */
  public static final class Convicted extends GridException {
    private final List<String> members;

    private Convicted(JobStatus status) {
      super(JobJson.doubtAbout(status) + "; submit that job again");
      members = status.convictedNames();
    }

    /** Returns the status, unless its outcome is withheld. */
    public static JobStatus requireNone(JobStatus status) throws Convicted {
      if (status.isWithheld()) {
        throw new Convicted(status);
      }
      return status;
    }

    public List<String> members() {
      return members;
    }
  }

  /** No peer gave an answer that could be believed, so the request may or may not take effect. */
  public static final class NoAnswer extends GridException {
    public NoAnswer(String reason) {
      super(reason);
    }
  }
}
