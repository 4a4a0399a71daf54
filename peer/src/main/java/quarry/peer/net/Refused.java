package quarry.peer.net;

import java.io.IOException;
import quarry.wire.Frame.Refusal;

/** One side of a connection will not deal with the other. The message says why, and what to do. */
public final class Refused extends IOException {
  private static final int MAX_REASON_LENGTH = 300;

  private final Refusal.Code code;
  private final boolean aboutThisSide;

  Refused(Refusal.Code code, String reason) {
    this(code, reason, false);
  }

  private Refused(Refusal.Code code, String reason, boolean aboutThisSide) {
    super(reason);
    this.code = code;
    this.aboutThisSide = aboutThisSide;
  }

  /** The text is a stranger's, and is bound for a terminal or a log. */
  static Refused from(Refusal refusal) {
    String reason = refusal.getReason();
    reason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    boolean aboutThisSide =
        switch (refusal.getCode()) {
          case REVOKED, EXPIRED -> true;
          case VERSION -> refusal.getOldestVersion() > Greeter.VERSION;
          default -> false;
        };
    return new Refused(refusal.getCode(), reason.replaceAll("\\p{C}", " "), aboutThisSide);
  }

  public Refusal.Code code() {
    return code;
  }

  /** Whether it will last until a person does something. */
  public boolean needsTheUser() {
    return code != Refusal.Code.BUSY && code != Refusal.Code.WRONG_PEER;
  }

  /**
   * Whether any peer would say the same of this machine. Other refusals are about whoever has the
   * address now, such as a peer of another cooperative or of an old release.
   */
  public boolean isAboutThisSide() {
    return aboutThisSide;
  }

  Refusal refusal() {
    return Refusal.newBuilder()
        .setCode(code)
        .setReason(getMessage())
        .setOldestVersion(Greeter.VERSION)
        .build();
  }
}
