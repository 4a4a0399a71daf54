package quarry.peer.net;

import java.io.IOException;
import quarry.core.kernel.Protocols;
import quarry.wire.Frame.Refusal;

/** One side of a connection will not deal with the other. The message says why, and what to do. */
public final class Refused extends IOException {
  private static final int MAX_REASON_LENGTH = 300;

  private final Refusal.Code code;
  private final boolean aboutThisSide;
  private final int oldestProtocol;

  Refused(Refusal.Code code, String reason) {
    this(code, reason, false, 0);
  }

  private Refused(Refusal.Code code, String reason, boolean aboutThisSide, int oldestProtocol) {
    super(reason);
    this.code = code;
    this.aboutThisSide = aboutThisSide;
    this.oldestProtocol = oldestProtocol;
  }

  /** The two have no protocol in common, and the refusing side needs this one or a newer. */
  static Refused version(String reason, int oldestProtocol) {
    return new Refused(Refusal.Code.VERSION, reason, false, oldestProtocol);
  }

  /** The text is a stranger's, and is bound for a terminal or a log. */
  static Refused from(Refusal refusal) {
    String reason = refusal.getReason();
    reason = reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
    boolean aboutThisSide =
        switch (refusal.getCode()) {
          case REVOKED, EXPIRED -> true;
          case VERSION -> refusal.getOldestVersion() > Protocols.OF_THIS_RELEASE.newest();
          default -> false;
        };
    return new Refused(
        refusal.getCode(),
        reason.replaceAll("\\p{C}", " "),
        aboutThisSide,
        refusal.getOldestVersion());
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
        .setOldestVersion(oldestProtocol)
        .build();
  }
}
