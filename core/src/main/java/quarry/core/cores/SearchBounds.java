package quarry.core.cores;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.wire.Lead;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * The best that one job's searches have found. What other peers say goes to this peer's steps, and
 * only what those report is spread. So a false lead travels one hop, or along with finished work,
 * and hides no true one.
 */
public final class SearchBounds {
  /** In one message. If there are more, they take turns. */
  private static final int MAX_SEARCHES = 8;

  /** With finished work, and from one sender. */
  private static final int MAX_KEPT = 32;

  private static final int MAX_OWN_BYTES = 256 << 10;
  private static final int BYTES_PER_LEAD = 200;
  private static final int MAX_SENDERS = 32;
  private static final int MAX_BYTES_PER_SENDER = 32 << 10;

  /** A peer's own word has no ledger. */
  private record Source(PeerId peer, long ledger) {}

  /** By search, the latest to change last. */
  private final LinkedHashMap<Long, Lead> own = new LinkedHashMap<>();

  private final LinkedHashMap<Source, List<Lead>> heard = new LinkedHashMap<>();

  /** The searches whose leads are yet to be told, and those of the message that is due. */
  private final LinkedHashSet<Long> untold = new LinkedHashSet<>();

  private final List<Long> due = new ArrayList<>();
  private long ownBytes;
  private int turn;
  private @Nullable Lead latest;

  SearchBounds() {}

  /** Takes these in place of what the sender said before. */
  public void hear(PeerId sender, List<Lead> leads) {
    hear(new Source(sender, 0), leads);
  }

  /** Those of a ledger, as that peer has shown it. One peer may show many. */
  public void read(PeerId shownBy, Hash taskId, PeerId writer, List<Lead> leads) {
    hear(new Source(shownBy, taskId.a() ^ writer.key().a()), leads);
  }

  private void hear(Source sender, List<Lead> leads) {
    List<Lead> kept = fitting(leads.stream().filter(this::isNews));
    if (!kept.isEmpty()) {
      heard.putLast(sender, kept);
    }
    if (heard.size() > MAX_SENDERS) {
      heard.pollFirstEntry();
    }
  }

  private static List<Lead> fitting(Stream<Lead> leads) {
    List<Lead> kept = new ArrayList<>();
    long bytes = 0;
    for (Lead lead : leads.distinct().limit(MAX_KEPT).toList()) {
      if (bytes + lead.getSerializedSize() <= MAX_BYTES_PER_SENDER) {
        bytes += lead.getSerializedSize();
        kept.add(lead);
      }
    }
    return kept;
  }

  /**
   * Those that go wherever finished work goes, since nobody will find them again. No step here may
   * have weighed a sender's yet, and no sender crowds out another.
   */
  public List<Lead> toKeep() {
    List<Lead> leads = new ArrayList<>(toTell());
    for (int i = 0; i < MAX_KEPT && !heard.isEmpty(); i++) {
      for (List<Lead> said : heard.sequencedValues().reversed()) {
        if (i < said.size() && isNews(said.get(i))) {
          leads.add(said.get(i));
        }
      }
    }
    return fitting(leads.stream());
  }

  /** Those that others can verify. */
  public List<Lead> toTell() {
    return Stream.concat(due.stream().map(own::get), own.sequencedValues().reversed().stream())
        .filter(lead -> lead != null && !lead.getProof().isEmpty())
        .distinct()
        .limit(MAX_SEARCHES)
        .toList();
  }

  /** Whether {@link #toTell} has changed since this was last asked. */
  public boolean takeNews() {
    due.clear();
    while (!untold.isEmpty() && due.size() < MAX_SEARCHES) {
      due.add(untold.removeFirst());
    }
    return !due.isEmpty();
  }

  /** A message replaces the last, and a new loan has only one. So all are told again in turn. */
  public void tick() {
    if (own.size() > MAX_SEARCHES) {
      turn = turn >= own.size() ? 0 : turn;
      own.keySet().stream().skip(turn).limit(MAX_SEARCHES).forEach(untold::add);
      turn += MAX_SEARCHES;
    }
  }

  /** For people to read. */
  public @Nullable Lead latest() {
    return latest;
  }

  StepOrder addTo(StepOrder order) {
    if (own.isEmpty() && heard.isEmpty()) {
      return order;
    }
    StepOrder.Builder told = order.toBuilder().addAllLeads(toTell());
    heard.values().stream().flatMap(List::stream).distinct().forEach(told::addLeads);
    return told.build();
  }

  void stepped(StepOrder order, StepReport report) {
    if (!report.hasLead()) {
      return;
    }
    Lead lead = report.getLead();
    if (isNews(lead) && lead.getRank() < Double.POSITIVE_INFINITY) {
      latest = lead.toBuilder().clearProof().build();
      // One with no proof is only there to be shown.
      if (!lead.getProof().isEmpty()) {
        keep(lead);
      }
    }
    for (List<Lead> leads : heard.values()) {
      leads.removeIf(it -> it.getSearch() == lead.getSearch() && order.getLeadsList().contains(it));
    }
    heard.values().removeIf(List::isEmpty);
  }

  private void keep(Lead lead) {
    ownBytes += bytesOf(lead) - bytesOf(own.putLast(lead.getSearch(), lead));
    untold.add(lead.getSearch());
    while (own.size() > MAX_SEARCHES && ownBytes > MAX_OWN_BYTES) {
      ownBytes -= bytesOf(own.pollFirstEntry().getValue());
    }
  }

  private static int bytesOf(@Nullable Lead lead) {
    return lead == null ? 0 : BYTES_PER_LEAD + lead.getSerializedSize();
  }

  private boolean isNews(Lead lead) {
    boolean isLatest = latest != null && latest.getSearch() == lead.getSearch();
    Lead known = own.getOrDefault(lead.getSearch(), isLatest ? latest : null);
    return known == null || (lead.getRank() <= known.getRank() && !lead.equals(known));
  }
}
