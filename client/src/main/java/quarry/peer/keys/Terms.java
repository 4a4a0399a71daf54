package quarry.peer.keys;

import java.time.Instant;
import quarry.wire.MemberCertificate;

/**
 * What a membership allows.
 *
 * @param alwaysOn the member's steady machines are the first to keep jobs
 * @param machines how many the member may have, or 0 for the usual number
 */
public record Terms(
    String name,
    String campus,
    boolean maySubmit,
    boolean alwaysOn,
    Instant expires,
    int machines) {
  public Terms(String name, String campus, boolean maySubmit, boolean alwaysOn, Instant expires) {
    this(name, campus, maySubmit, alwaysOn, expires, 0);
  }

  public static Terms of(MemberCertificate.Body member) {
    return new Terms(
        member.getName(),
        member.getCampus(),
        member.getMaySubmit(),
        member.getAlwaysOn(),
        Instant.ofEpochMilli(member.getExpiresMs()),
        member.getMachines());
  }

  public Terms until(Instant other) {
    return new Terms(name, campus, maySubmit, alwaysOn, other, machines);
  }

  /** With the campus as its earlier members have it. */
  public Terms spelt(CampusNames campuses) {
    return new Terms(name, campuses.spell(campus), maySubmit, alwaysOn, expires, machines);
  }

  Terms withinRightsOf(Terms other) {
    return new Terms(
        name,
        campus,
        maySubmit && other.maySubmit,
        alwaysOn && other.alwaysOn,
        expires,
        Math.min(machines, other.machines));
  }

  Terms withRightsOf(Terms other) {
    return new Terms(
        name,
        campus,
        maySubmit || other.maySubmit,
        alwaysOn || other.alwaysOn,
        expires,
        Math.max(machines, other.machines));
  }

  /** Whether the earlier terms gave a right, or time, that these lack. */
  public boolean withdrawsFrom(Terms earlier) {
    return (earlier.maySubmit && !maySubmit)
        || (earlier.alwaysOn && !alwaysOn)
        || earlier.machines > machines
        || earlier.expires.isAfter(expires);
  }
}
