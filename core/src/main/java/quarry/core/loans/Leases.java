package quarry.core.loans;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.PeerId;
import quarry.core.kernel.JobPace;
import quarry.core.kernel.Timings;
import quarry.wire.LoanMessage;

/** The loans of one task as its holder sees them: who waits for it, and who no longer seems to. */
public final class Leases {
  private static final int MAX_CLAIMS = 64;
  private static final int MAX_CLAIMS_PER_OWNER = 10;
  private static final int MAX_LAPSED = 8;
  private static final int MAX_JUNIOR_MERGES = 6;

  /** A lender that names a longer gap gains nothing that it could not have by renewing. */
  private static final int MAX_RENEWAL_TICKS =
      Math.max(JobPace.MOST_TICKS, Timings.QUIET_ROOT_STRETCH * Timings.LATER_KEEPERS_TICKS);

  /** Ticks and renewals come at the same rate, so one silent tick is usual. */
  private static final int MISSED_RENEWAL_TICKS = 2;

  /** One lender's claim on the result. */
  public static final class Claim {
    private final Identity lender;
    private final long ticket;
    private int renewalTicks;
    private int silentTicks;
    private int renewalsSinceResult;
    private boolean parked;
    private boolean resting;
    private @Nullable PeerId successor;
    private ByteString served = ByteString.EMPTY;

    private Claim(Identity lender, long ticket) {
      this.lender = lender;
      this.ticket = ticket;
    }

    public PeerId lender() {
      return lender.peer();
    }

    public Identity identity() {
      return lender;
    }

    public long ticket() {
      return ticket;
    }

    /** Of a seat: the peer that this lender wants it to serve. */
    public ByteString served() {
      return served;
    }

    /** A result goes again at powers of two, as it may be large. */
    public boolean isDueResult() {
      return Integer.bitCount(++renewalsSinceResult) == 1;
    }

    /** A lender that has a hint, and wants no more, renews rarely. */
    public void sentResult(boolean parks) {
      parked = parks;
      silentTicks = Math.min(0, silentTicks);
    }

    /** Whether its lender hears late of what is not sent unasked. */
    public boolean isRenewedSeldom() {
      return renewalTicks > 1;
    }

    private boolean awaits() {
      return !resting && !isSilent();
    }

    private boolean isSilent() {
      return !parked && silentTicks >= Timings.SILENT_TICKS;
    }
  }

  /** The most senior first. */
  private final LinkedHashMap<Long, Claim> claims = new LinkedHashMap<>();

  /** Those that ran out. Their lenders may only have been asleep. */
  private final ArrayDeque<Claim> lapsed = new ArrayDeque<>(0);

  private final Map<OwnerId, Integer> merges = new HashMap<>(0);
  private final LongConsumer forgotten;

  /** The peer that the most senior lender has handed on to, until it claims or is given up. */
  private @Nullable PeerId heir;

  private int heirTicks;

  /** The listener hears of each ticket that is no longer known here. */
  public Leases(LongConsumer forgotten) {
    this.forgotten = forgotten;
  }

  public Collection<Claim> all() {
    return Collections.unmodifiableCollection(claims.values());
  }

  public boolean has(long ticket) {
    return claims.containsKey(ticket);
  }

  /** Whether a lender's successor is about to claim it. */
  public boolean awaitsHeir() {
    return heir != null;
  }

  public boolean isEmpty() {
    return claims.isEmpty();
  }

  /** The lenders that have stopped renewing, and may not know that this peer is still at work. */
  public List<Claim> unheard() {
    return Stream.concat(lapsed.stream(), claims.values().stream().filter(Claim::isSilent))
        .toList();
  }

  /** Whether any lender still wants work to be done. */
  public boolean isAwaited() {
    return claims.values().stream().anyMatch(Claim::awaits);
  }

  /** The claims of those lenders, the most senior first. */
  public List<Claim> awaiting() {
    return claims.values().stream().filter(Claim::awaits).toList();
  }

  /** A backup is shown the ticket, which lets it take the task over and do nothing else. */
  public boolean isAnothers(long ticket, PeerId peer) {
    return Stream.concat(Stream.ofNullable(claims.get(ticket)), lapsed.stream())
        .anyMatch(claim -> claim.ticket == ticket && !claim.lender().equals(peer));
  }

  /** Opens or renews a claim. Null if there are too many, or the ticket is another lender's. */
  public @Nullable Claim renew(Identity lender, long ticket, LoanMessage.Terms terms) {
    if (isAnothers(ticket, lender.peer())) {
      return null;
    }
    Claim claim = claims.get(ticket);
    if (claim == null && hasRoomFor(lender.owner())) {
      lapsed.removeIf(old -> old.ticket == ticket);
      claim = new Claim(lender, ticket);
      claims.put(ticket, claim);
    }
    if (claim != null) {
      if (lender.peer().equals(heir)) {
        claims.putFirst(ticket, claim);
        heir = null;
      }
      claim.renewalTicks = Math.clamp(terms.getRenewalTicks(), 1, MAX_RENEWAL_TICKS);
      claim.silentTicks = 1 - claim.renewalTicks;
      claim.resting = terms.getResting();
      claim.served = terms.getServed();
      claim.parked &= !terms.getCertify();
    }
    return claim;
  }

  /** Passes the seniority of this claim on, if it has any. */
  public void bequeath(long ticket, PeerId successor) {
    if (!claims.isEmpty() && claims.firstEntry().getKey() == ticket) {
      heir = successor;
      heirTicks = MISSED_RENEWAL_TICKS;
    }
  }

  public void remove(long ticket) {
    claims.remove(ticket);
    lapsed.removeIf(old -> old.ticket == ticket);
    forgotten.accept(ticket);
  }

  public void clear() {
    Stream.concat(claims.values().stream(), lapsed.stream())
        .toList()
        .forEach(it -> remove(it.ticket));
  }

  /** Counts a tick, and says whether the last lender has just fallen silent. */
  public boolean tick(Predicate<PeerId> isGone) {
    boolean wasSilent = isSilent();
    heir = --heirTicks > 0 ? heir : null;
    for (Claim claim : List.copyOf(claims.values())) {
      claim.silentTicks++;
      if (isGone.test(claim.lender())) {
        claim.silentTicks = Math.max(claim.silentTicks, Timings.SILENT_TICKS);
      }
      if (claim.silentTicks
          > (claim.parked ? 4 * Timings.PARKED_RENEWAL_TICKS : Timings.LAPSE_TICKS)) {
        claims.remove(claim.ticket);
        lapsed.add(claim);
      }
    }
    while (lapsed.size() > MAX_LAPSED) {
      forgotten.accept(lapsed.removeFirst().ticket);
    }
    return !wasSilent && isSilent();
  }

  /** A lender's death is often seen first as a broken link. Says as much as {@link #tick}. */
  public boolean unreachable(PeerId peer) {
    boolean wasSilent = isSilent();
    for (Claim claim : claims.values()) {
      if (claim.lender().equals(peer)) {
        claim.silentTicks = Math.max(claim.silentTicks, Timings.SILENT_TICKS);
      }
    }
    return !wasSilent && isSilent();
  }

  /**
   * Whether to hand the task over to a peer that shows this ticket. Anyone can pose as a lender, so
   * it takes the oldest that is still there. A job's root has a lender for each keeper, and any two
   * of those will do too.
   */
  public boolean obeys(long ticket, PeerId successor, boolean isJobRoot) {
    if (heir != null) {
      return false;
    }
    Claim shown = claims.get(ticket);
    if (shown != null) {
      shown.successor = successor;
    }
    List<Claim> live =
        claims.values().stream()
            .filter(claim -> !claim.parked && claim.silentTicks < MISSED_RENEWAL_TICKS)
            .toList();
    Stream<Claim> agreed = live.stream().filter(claim -> successor.equals(claim.successor));
    return live.isEmpty()
        || live.getFirst() == shown
        || (isJobRoot && agreed.map(claim -> claim.lender.person()).distinct().count() > 1);
  }

  /**
   * Whether to take over the holders that this lender names, and believe their ledgers. Anyone can
   * pose as a lender, so all but the oldest get a few turns.
   */
  public boolean mayMerge(OwnerId lender, long ticket) {
    return claims.firstEntry().getKey() == ticket
        || merges.merge(lender, 1, Integer::sum) <= MAX_JUNIOR_MERGES;
  }

  private boolean hasRoomFor(OwnerId owner) {
    return claims.size() < MAX_CLAIMS
        && claims.values().stream().filter(it -> it.lender.owner().equals(owner)).count()
            < MAX_CLAIMS_PER_OWNER;
  }

  /** Whether no lender still renews it. */
  public boolean isSilent() {
    return claims.values().stream().allMatch(Claim::isSilent);
  }
}
