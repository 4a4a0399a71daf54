package quarry.core.members;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.model.Malformed;
import quarry.wire.MembersMessage.Entry;
import quarry.wire.MembersMessage.Notices;

/** Decides which entries to believe and which to pass on, and speaks for this peer. */
final class Gossip {
  static final int MAX_NEWS_PER_BEAT = 4096;

  /** Bounds the signature checks that one message can cause. */
  static final int MAX_ENTRIES = 64;

  private static final byte ANNOUNCEMENT_BURST = 127;
  private static final long ANNOUNCEMENT_REFILL_MS = 2000;
  private static final long REFUTATION_GAP_MS = 1000;
  private static final int MISSES_THAT_SHOW_ABSENCE = 32;
  private static final long MISSES_APART_MS = 3000;

  /** How an entry came, which decides how far a verdict in it is believed. */
  enum Source {
    /** Fresh from a neighbour. */
    NEWS,
    /** From a comparison. Its verdicts may be old ones, from the far side of a healed partition. */
    REPAIR,
    /** From a comparison while this peer has no better list. Others have it all already. */
    CATCH_UP
  }

  /** What the rest of the protocol must hear of. */
  interface Listener {
    void hasNews(Listing listing);

    void announced();

    void foundBuried();

    /** This peer is unlisted, but the grid still counts on it from before its restart. */
    void foundListed();

    /** The list must be told that this peer has gone on unlisted. */
    void withdrew(Listing notice);

    /** More peers have died unknown to this one than it could confirm one by one. */
    void missedDeaths();
  }

  private final Env env;
  private final MemberList list;
  private final Probes probes;
  private final Listener listener;
  private final MemberRateLimit announcements;
  private final ArrayList<Listing> news = new ArrayList<>();
  private @Nullable Listing self;
  private long incarnationToBeat;
  private boolean refutedLately;
  private int missedInARow;
  private long lastMissedMs;

  Gossip(Env env, MemberList list, Probes probes, Listener listener) {
    this.env = env;
    this.list = list;
    this.probes = probes;
    this.listener = listener;
    announcements = new MemberRateLimit(env, ANNOUNCEMENT_BURST, ANNOUNCEMENT_REFILL_MS);
  }

  void start(Member.Presence presence) {
    self = list.get(env.self().peer());
    if (self == null || !self.member().presence().equals(presence) || hasUntoldAbilities()) {
      announce(presence, Listing.Kind.LISTED);
    }
  }

  boolean hasUntoldAbilities() {
    return !self().member().abilities().equals(Abilities.of(env));
  }

  @Nullable Listing selfIfStarted() {
    return self;
  }

  Listing self() {
    if (self == null) {
      throw new IllegalStateException("membership has not started");
    }
    return self;
  }

  /**
   * The time is only a good first guess at an incarnation, and needs no disk. If it is too small, a
   * peer sends back the newer entry, and this one refutes it.
   */
  private Listing sign(Member.Presence presence, Listing.Kind kind) {
    long last = Math.max(incarnationToBeat, self == null ? 0 : self.incarnation());
    return Listing.announce(
        env.signer(), presence, Abilities.of(env), Math.max(last + 1, env.clock().wallMs()), kind);
  }

  void announce(Member.Presence presence, Listing.Kind kind) {
    self = sign(presence, kind);
    list.put(self);
    spread(self);
    listener.announced();
  }

  /** Takes this peer out of its own list, and out of the others' if they were told of it. */
  void withdraw(boolean wasTold) {
    Listing listed = list.get(env.self().peer());
    news.clear();
    if (wasTold) {
      giveNotice();
    } else if (listed != null) {
      list.remove(listed);
    }
    self = sign(self().member().presence().with(Member.Duty.USUAL), Listing.Kind.UNLISTED);
  }

  private void giveNotice() {
    Listing notice = sign(Member.Presence.UNKNOWN, Listing.Kind.WITHDRAWN);
    incarnationToBeat = notice.incarnation();
    list.put(notice);
    listener.withdrew(notice);
  }

  Notices takeNews() {
    Notices.Builder notices = Notices.newBuilder();
    news.forEach(listing -> listing.addTo(notices));
    news.clear();
    news.trimToSize();
    return notices.build();
  }

  boolean replaces(long version, Listing held) {
    return version > held.version || mayYield(held, version);
  }

  /** A peer in a large grid answers no verdict of too few owners, so that must be able to yield. */
  private static boolean mayYield(Listing held, long offeredVersion) {
    return offeredVersion == held.version - 1
        && held.witnesses < Listing.MAX_WITNESSES
        && held.witnesses > 0;
  }

  private boolean isWeak(Listing listing) {
    return listing.witnesses > 0 && listing.witnesses < list.quorum();
  }

  void accept(List<Entry> entries, Source source) {
    for (Entry entry : entries) {
      accept(list.verify(entry), source);
    }
  }

  /** Takes a peer's own entry, and sends back what this list says instead, if it differs. */
  void meet(PeerId from, Entry entry) {
    Listing offered = list.verify(entry);
    Malformed.unless(offered.peer().equals(from), "a peer introduced itself as another");
    Malformed.unless(!offered.isUnlisted(), "an unlisted peer asks for a link");
    accept(offered, Source.NEWS);
    Listing held = list.get(from);
    if (held != null
        && held.version >= offered.version
        && held.fingerprint != offered.fingerprint) {
      MembershipMessages.sendEntries(env, from, List.of(held.entry()));
    }
  }

  void accept(Listing offered, Source source) {
    if (offered.isUnlisted() || (offered.kind == Listing.Kind.WITHDRAWN && offered.witnesses > 0)) {
      return;
    }
    if (offered.peer().equals(env.self().peer())) {
      defend(offered);
      return;
    }
    Listing held = list.roster().get(offered.position, offered.tag);
    if (held != null && !replaces(offered.version, held)) {
      return;
    }
    if (held != null && offered.version < held.version && (list.isSmall() || !isWeak(held))) {
      reviveIfItAnswers(offered);
      return;
    }
    boolean isNewIncarnation = held == null || offered.incarnation() > held.incarnation();
    if (source == Source.NEWS
        && isNewIncarnation
        && !announcements.take(offered.member().owner())) {
      return;
    }
    if (offered.witnesses == 0) {
      if (list.put(offered) && source != Source.CATCH_UP) {
        spread(offered);
      }
    } else if (isWeak(offered) || hasRevokedWitness(offered)) {
      if (isNewIncarnation) {
        list.put(offered.withVerdict(List.of()));
      }
      if (list.isSmall() || !isWeak(offered)) {
        confirm(offered);
      }
    } else if (source == Source.REPAIR && held != null && held.alive) {
      confirm(offered);
    } else if (list.put(offered) && source == Source.NEWS) {
      spread(offered);
    }
  }

  /** This list may be small only because of such verdicts, while the grid is large. */
  private void reviveIfItAnswers(Listing alive) {
    probes.probe(
        alive.peer(),
        outcome -> {
          Listing held = list.get(alive.peer());
          if (outcome == Probes.Outcome.ANSWERED && held != null && mayYield(held, alive.version)) {
            list.put(alive);
            spread(alive);
          }
        });
  }

  private boolean hasRevokedWitness(Listing listing) {
    return env.trust().charter().getBody().getRevokedCount() > 0
        && Listing.witnessesOf(listing.entry()).stream()
            .map(witness -> env.trust().signatures().identify(witness.getSigner()))
            .anyMatch(env.trust()::isRevoked);
  }

  /** Believes the verdict only if the peer is silent here too. Otherwise lets it refute. */
  private void confirm(Listing buried) {
    probes.probe(
        buried.peer(),
        outcome -> {
          Listing held = list.get(buried.peer());
          if (held == null || held.version >= buried.version) {
            return;
          }
          if (outcome == Probes.Outcome.SILENT) {
            bury(buried);
            if (!isWeak(buried)) {
              noteMissedDeath();
            }
          } else if (outcome == Probes.Outcome.ANSWERED) {
            missedInARow = 0;
            MembershipMessages.sendEntries(env, buried.peer(), List.of(buried.entry()));
          }
        });
  }

  /**
   * Verdicts that keep proving true are not from the far side of a partition, and there may be
   * thousands more of them.
   */
  private void noteMissedDeath() {
    long nowMs = env.clock().nowMs();
    missedInARow = nowMs - lastMissedMs > MISSES_APART_MS ? 1 : missedInARow + 1;
    lastMissedMs = nowMs;
    if (missedInARow == MISSES_THAT_SHOW_ABSENCE) {
      listener.missedDeaths();
    }
  }

  void bury(Listing buried) {
    list.put(buried);
    spread(buried);
  }

  private void defend(Listing claim) {
    Listing own = self();
    if (own.isUnlisted()) {
      defendUnlisted(claim);
      return;
    }
    // In a large grid, one liar could otherwise make every peer announce itself again.
    boolean binds = !isWeak(claim) || list.isSmall() || claim.incarnation() > own.incarnation();
    if (claim.version < own.version || claim.fingerprint == own.fingerprint || !binds) {
      return;
    }
    incarnationToBeat = Math.max(incarnationToBeat, claim.incarnation());
    if (claim.witnesses > 0) {
      listener.foundBuried();
    }
    refute();
  }

  private void defendUnlisted(Listing claim) {
    incarnationToBeat = Math.max(incarnationToBeat, claim.incarnation());
    Listing notice = list.get(claim.peer());
    if (notice != null && notice.version >= claim.version) {
      if (claim.kind != Listing.Kind.WITHDRAWN) {
        listener.withdrew(notice);
      }
    } else if (claim.kind == Listing.Kind.WITHDRAWN) {
      list.put(claim);
    } else if (claim.alive) {
      listener.foundListed();
    } else {
      giveNotice();
    }
  }

  private void refute() {
    Listing own = self();
    if (own.isUnlisted() || refutedLately || incarnationToBeat < own.incarnation()) {
      return;
    }
    refutedLately = true;
    env.monitor().count("members_refutations", 1);
    announce(own.member().presence(), own.kind);
    env.clock()
        .after(
            REFUTATION_GAP_MS,
            () -> {
              refutedLately = false;
              refute();
            });
  }

  private void spread(Listing listing) {
    // What does not fit is left to the next comparison.
    if (news.size() < MAX_NEWS_PER_BEAT && !self().isUnlisted()) {
      news.add(listing);
      listener.hasNews(listing);
    }
  }
}
