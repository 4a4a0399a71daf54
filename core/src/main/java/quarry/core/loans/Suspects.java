package quarry.core.loans;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Env;
import quarry.core.kernel.Timings;
import quarry.core.members.Eligibility;
import quarry.wire.LoanMessage;

/**
 * The owners whose hints or claims in one job have proved false. Their hints are certified before
 * they are believed, and those who held the job up get none of its tasks for a while. That is the
 * whole penalty, so names travel with loans and results, unproven. A liar can name honest owners,
 * so only a small part of the grid can be suspected on hearsay, and those still get side loans.
 */
public final class Suspects {
  private static final int MAX_NAMES = 128;
  private static final int PEERS_PER_HEARD_NAME = 16;

  private record Name(long untilMs, boolean barred, boolean heard) {}

  private final Env env;
  private final Eligibility eligibility;
  private final LinkedHashMap<Long, Name> names = new LinkedHashMap<>(0);
  private boolean hasNews;

  public Suspects(Env env, Eligibility eligibility) {
    this.env = env;
    this.eligibility = eligibility;
  }

  public boolean doubts(PeerId peer) {
    return !names.isEmpty() && names.containsKey(eligibility.ownerOf(peer));
  }

  public boolean bars(PeerId peer) {
    Name name = names.isEmpty() ? null : names.get(eligibility.ownerOf(peer));
    return name != null && name.barred();
  }

  /** Whether this peer has only been told of its bar. */
  public boolean barsOnHearsay(PeerId peer) {
    Name name = names.isEmpty() ? null : names.get(eligibility.ownerOf(peer));
    return name != null && name.barred() && name.heard();
  }

  /**
   * What this peer has seen for itself. An honest peer seldom holds it up twice in a row, so such
   * bars add up.
   */
  public void add(PeerId peer, boolean barred) {
    env.monitor().count("work_suspects", 1);
    long nowMs = env.clock().nowMs();
    long owner = eligibility.ownerOf(peer);
    long leftMs = leftMs(owner);
    Name known = names.get(owner);
    boolean isOwnBar = known != null && known.barred() && !known.heard();
    long termMs = 1000L * Timings.SUSPECT_S + (barred && isOwnBar ? leftMs : 0);
    long untilMs = nowMs + Math.clamp(termMs, leftMs, 1000L * Timings.LONGEST_BAR_S);
    names.putFirst(owner, new Name(untilMs, barred || bars(peer), false));
    hasNews = true;
    if (names.size() > MAX_NAMES) {
      names.pollLastEntry();
    }
  }

  public void hear(List<LoanMessage.Suspect> told) {
    told.stream().limit(MAX_NAMES).forEach(this::hear);
  }

  /** A longer bar lasts here only while a peer that has seen it for itself keeps telling of it. */
  private void hear(LoanMessage.Suspect suspect) {
    long leftMs = 1000L * Math.clamp(suspect.getLeftS(), 0, Timings.SUSPECT_S);
    boolean barred = suspect.getBarred();
    Name known = names.get(suspect.getOwner());
    if (leftMs > 0 && (known == null ? makeRoom(barred) : known.heard() && barred)) {
      hasNews |= known == null;
      long untilMs = env.clock().nowMs() + Math.max(leftMs, leftMs(suspect.getOwner()));
      names.put(suspect.getOwner(), new Name(untilMs, barred, true));
    }
  }

  /**
   * All who pass a false hint up are doubted, but they correct it, and so are seldom barred. Their
   * names must not keep the liar's out.
   */
  private boolean makeRoom(boolean isForBar) {
    int room = Math.min(MAX_NAMES / 2, 1 + eligibility.members().size() / PEERS_PER_HEARD_NAME);
    if (names.values().stream().filter(Name::heard).count() < room) {
      return true;
    }
    Optional<Long> doubted =
        names.entrySet().stream()
            .filter(it -> isForBar && it.getValue().heard() && !it.getValue().barred())
            .map(Map.Entry::getKey)
            .findFirst();
    doubted.ifPresent(names::remove);
    return doubted.isPresent();
  }

  private long leftMs(long owner) {
    Name name = names.get(owner);
    return name == null ? 0 : Math.max(0, name.untilMs() - env.clock().nowMs());
  }

  public void forgetHeard() {
    names.values().removeIf(Name::heard);
  }

  /** Those that this peer has seen for itself come first. */
  public List<LoanMessage.Suspect> toTell() {
    List<LoanMessage.Suspect> told = new ArrayList<>();
    names.forEach((owner, name) ->
        told.add(
            LoanMessage.Suspect.newBuilder()
                .setOwner(owner)
                .setLeftS((int) Math.max(0, (name.untilMs() - env.clock().nowMs()) / 1000))
                .setBarred(name.barred())
                .build()));
    return told;
  }

  /** Forgets those whose time is up, and says whether any has been added since the last call. */
  public boolean tick() {
    names.values().removeIf(name -> name.untilMs() <= env.clock().nowMs());
    boolean news = hasNews;
    hasNews = false;
    return news;
  }
}
