package quarry.runtime.search;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.wire.Note;
import quarry.wire.TeamNote;

/** Who is in a captain's team, and what each is still to be told. */
final class Hands {
  /** Each claim counts once for every hand that gets it. Some 400 KB. */
  private static final int SHARED_PER_SECOND = 32_000;

  /** A hand that joins, or has been away, gets up to twice so many of the latest. */
  private static final int KEPT_CLAIMS = 2048;

  private static final long WINDOW_NANOS = 250 * Timer.MS;
  private static final long GONE_NANOS = 5_000 * Timer.MS;

  /** No hand's claims may outnumber those of the busiest other by more. */
  private static final int CLAIMS_FACTOR = 4;

  private static final int FREE_CLAIMS = 20_000;

  /** Seats move from peer to peer. */
  private static final int MAX_HANDS = 2 * Conference.SEATS;

  private static final int MAX_SEATS_OF_A_HAND = 64;

  // A peer drops the notes beyond 1 MiB a second, so briefs wait and merge instead.
  private static final long NANOS_PER_BYTE = 1100;
  private static final long BURST_NANOS = 1_000 * Timer.MS;
  private static final int NOTE_BYTES = 220;

  /** An earlier captain may have lied about who lies. */
  private static final int MAX_INHERITED_DISMISSALS = 4;

  /** A liar soon contradicts so many members. An honest hand mostly contradicts only the liar. */
  private static final int MAX_OPPONENTS = 3;

  /** Stands for the captain's own searches. */
  final Hand own;

  private final Team team;

  /** The one that was briefed last comes last. */
  private final SequencedMap<ByteString, Hand> byPeer = new LinkedHashMap<>();

  private final Set<Long> dismissed = new HashSet<>();
  private final Map<ByteString, TeamNote.Bequest.Hand> inherited = new HashMap<>();
  private final List<Claim> shared = new ArrayList<>();
  private final Set<Long> suspected = new HashSet<>();

  /** For each member, those whose claims have contradicted its own. The captain counts as one. */
  private final Map<Long, Set<Long>> opponents = new HashMap<>();

  private @Nullable Long pardonable;
  private long firstShared;
  private int joined;

  /** The logarithm of the least fresh fuel of a claim that is shared. It follows the traffic. */
  private int sharedEffort = Claims.FIRST_EFFORT;

  private long windowNanos;
  private long sharedInWindow;

  /** Until when the briefs so far take up the allowance. */
  private long spentNanos;

  Hands(Team team, long nowNanos) {
    this.team = team;
    own = new Hand(ByteString.EMPTY, 0, 0, nowNanos);
    windowNanos = nowNanos;
    spentNanos = nowNanos;
  }

  Collection<Hand> all() {
    return byPeer.values();
  }

  int seats() {
    return byPeer.values().stream().mapToInt(hand -> hand.seats).sum();
  }

  /**
   * The sender, unless its report does not count. After a lost report, later claims could rest on
   * ones that never came. So that hand begins a new term.
   */
  @Nullable Hand admit(Team.Heard heard, long nowNanos) {
    Hand hand = byPeer.get(heard.peer());
    if (hand == null && byPeer.size() < MAX_HANDS && !dismissed.contains(heard.owner())) {
      hand = new Hand(heard.peer(), heard.owner(), heard.peer().isEmpty() ? 0 : ++joined, nowNanos);
      TeamNote.Bequest.Hand earlier = inherited.remove(heard.peer());
      hand.term = !hand.isRemote() ? own.term : earlier == null ? hand.term : earlier.getTerm();
      // It tells again what the last captain had not confirmed.
      int serial = heard.note().getReport().getSerial();
      hand.serial = earlier == null ? 0 : Math.min(earlier.getSerial(), serial);
      byPeer.put(heard.peer(), hand);
    }
    if (hand == null) {
      return null;
    }
    TeamNote.Report report = heard.note().getReport();
    hand.heardNanos = nowNanos;
    hand.isBriefDue = true;
    int serial = hand.serial + Math.min(1, heard.note().getKeysCount());
    if (heard.note().getTerm() != hand.term) {
      return null;
    } else if (hand.isRemote() && report.getSerial() != serial) {
      hand.beginTerm(Team.newTerm());
      hand.sentClaims = 0;
      return null;
    }
    hand.serial = serial;
    hand.seats = Math.clamp(report.getSeats(), 1, MAX_SEATS_OF_A_HAND);
    hand.claims += heard.note().getKeysCount();
    return hand;
  }

  /** Such a hand would crowd the others' claims out. */
  boolean floods(Hand hand) {
    long most = own.claims;
    for (Hand other : byPeer.values()) {
      most = other == hand ? most : Math.max(most, other.claims / Math.max(1, other.seats));
    }
    return hand.claims > (FREE_CLAIMS + CLAIMS_FACTOR * most) * Math.min(hand.seats, 8);
  }

  /** None of that member's peers is heard again. */
  void dismiss(Hand hand) {
    if (hand.isRemote()) {
      dismiss(hand.owner);
    }
  }

  private void dismiss(long member) {
    dismissed.add(member);
    byPeer.values().removeIf(hand -> hand.isRemote() && hand.owner == member);
  }

  /**
   * It has failed an audit, for a lie of its own or for one that it or the audit believed. So the
   * one who failed before it may have been wronged, and gets a second chance.
   */
  void suspect(Hand hand) {
    dismissed.remove(pardonable);
    pardonable = suspected.add(hand.owner) ? hand.owner : null;
    dismiss(hand);
  }

  /** Claims of these two cannot both be true. Null is the captain. */
  void dispute(@Nullable Hand one, @Nullable Hand other) {
    oppose(one, other);
    oppose(other, one);
  }

  private void oppose(@Nullable Hand hand, @Nullable Hand opponent) {
    if (hand != null) {
      long member = (opponent == null ? own : opponent).owner;
      opponents.computeIfAbsent(hand.owner, _ -> new HashSet<>()).add(member);
    }
  }

  /** Sends away those who have contradicted too many, and says whether there were any. */
  boolean dismissDisputed() {
    List<Long> members =
        opponents.entrySet().stream()
            .filter(it -> it.getValue().size() >= MAX_OPPONENTS)
            .map(Map.Entry::getKey)
            .toList();
    members.forEach(opponents::remove);
    members.forEach(this::dismiss);
    return !members.isEmpty();
  }

  void beginTerm() {
    own.beginTerm(Team.newTerm());
    firstShared += shared.size();
    shared.clear();
    inherited.clear();
    byPeer.values().forEach(hand -> hand.beginTerm(hand.isRemote() ? Team.newTerm() : own.term));
  }

  /** For the next captain, to whom this worker, at that peer, is a hand like any other. */
  void describe(TeamNote.Bequest.Builder bequest, ByteString self) {
    bequest.addAllDismissed(dismissed).addAllHands(inherited.values());
    bequest.addHandsBuilder().setPeer(self).setTerm(own.term).setSerial(team.serial());
    for (Hand hand : byPeer.values()) {
      if (hand.isRemote()) {
        var told = bequest.addHandsBuilder().setPeer(hand.peer);
        told.setTerm(hand.term).setSerial(hand.serial);
      }
    }
  }

  /**
   * Those whose claims the last captain had in full keep their terms. It comes before any report.
   */
  void inherit(TeamNote.Bequest bequest, ByteString self) {
    bequest.getDismissedList().stream().limit(MAX_INHERITED_DISMISSALS).forEach(dismissed::add);
    for (TeamNote.Bequest.Hand told : bequest.getHandsList()) {
      if (told.getPeer().equals(self)) {
        boolean isWhole = told.getTerm() == team.term() && told.getSerial() >= team.serial();
        own.term = isWhole ? told.getTerm() : own.term;
      } else if (inherited.size() < MAX_HANDS) {
        inherited.put(told.getPeer(), told);
      }
    }
  }

  void share(Claim claim) {
    if (claim.fresh() >= sharedEffort) {
      shared.add(
          new Claim(claim.key(), claim.isLower(), claim.bound(), claim.move(), claim.effort(), 0));
      sharedInWindow += byPeer.size();
    }
    if (shared.size() > 2 * KEPT_CLAIMS) {
      shared.subList(0, KEPT_CLAIMS).clear();
      firstShared += KEPT_CLAIMS;
    }
  }

  /** Sends the briefs that are due. */
  void brief(int effort, long nowNanos, Consumer<Note> post) {
    if (nowNanos - windowNanos >= WINDOW_NANOS) {
      long perSecond = sharedInWindow * 1_000 * Timer.MS / (nowNanos - windowNanos);
      sharedEffort +=
          perSecond > SHARED_PER_SECOND ? 1 : 2 * perSecond < SHARED_PER_SECOND ? -1 : 0;
      sharedEffort = Math.clamp(sharedEffort, effort, Claim.MAX_EFFORT);
      sharedInWindow = 0;
      windowNanos = nowNanos;
      byPeer.values().removeIf(it -> it.errands.isEmpty() && nowNanos - it.heardNanos > GONE_NANOS);
    }
    team.enter(own.term, effort);
    spentNanos += Math.max(0, nowNanos - spentNanos);
    for (Hand hand : List.copyOf(byPeer.values())) {
      if (hand.isBriefDue && spentNanos - nowNanos < BURST_NANOS) {
        brief(hand, effort, post);
        byPeer.putLast(hand.peer, hand);
      }
    }
  }

  private void brief(Hand hand, int effort, Consumer<Note> post) {
    TeamNote.Builder note = TeamNote.newBuilder().setTerm(hand.term);
    note.setBrief(hand.brief.setEffort(effort).setSerial(hand.serial));
    hand.brief = TeamNote.Brief.newBuilder();
    hand.isBriefDue = false;
    if (!hand.isRemote()) {
      team.brief(hand.peer, note.build());
      return;
    }
    int from = (int) Math.max(0, hand.sentClaims - firstShared);
    int to = Math.min(shared.size(), from + Team.MAX_CLAIMS_PER_NOTE / 2);
    shared.subList(from, to).forEach(claim -> claim.addTo(note));
    hand.sentClaims = firstShared + to;
    spentNanos += NANOS_PER_BYTE * (NOTE_BYTES + note.build().getSerializedSize());
    team.send(hand.peer, note, post);
  }
}
