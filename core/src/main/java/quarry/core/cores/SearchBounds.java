package quarry.core.cores;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.PeerId;
import quarry.wire.Lead;
import quarry.wire.StepOrder;
import quarry.wire.StepReport;

/**
 * The best that one job's searches have found. What other peers say goes only to this peer's steps,
 * and only what those report is passed on. So a false lead travels one hop, and hides no true one.
 */
public final class SearchBounds {
  private static final int MAX_SEARCHES = 8;
  private static final int MAX_SENDERS = 32;
  private static final int MAX_BYTES_PER_SENDER = 32 << 10;

  /** By search, the latest to change last. */
  private final LinkedHashMap<Long, Lead> own = new LinkedHashMap<>();

  private final LinkedHashMap<PeerId, List<Lead>> heard = new LinkedHashMap<>();
  private boolean news;

  SearchBounds() {}

  /** Takes these in place of what the sender said before. */
  public void hear(PeerId sender, List<Lead> leads) {
    List<Lead> kept = new ArrayList<>();
    long bytes = 0;
    for (Lead lead : leads) {
      bytes += lead.getSerializedSize();
      if (bytes <= MAX_BYTES_PER_SENDER && kept.size() < MAX_SEARCHES && isNews(lead)) {
        kept.add(lead);
      }
    }
    if (!kept.isEmpty()) {
      heard.putLast(sender, kept);
    }
    if (heard.size() > MAX_SENDERS) {
      heard.pollFirstEntry();
    }
  }

  /** Those that others can verify. */
  public List<Lead> toTell() {
    return own.values().stream().filter(lead -> !lead.getProof().isEmpty()).toList();
  }

  /** Whether {@link #toTell} has changed since this was last asked. */
  public boolean takeNews() {
    boolean any = news;
    news = false;
    return any;
  }

  /** For people to read. */
  public @Nullable Lead latest() {
    return own.isEmpty() ? null : own.lastEntry().getValue().toBuilder().clearProof().build();
  }

  StepOrder addTo(StepOrder order) {
    if (own.isEmpty() && heard.isEmpty()) {
      return order;
    }
    StepOrder.Builder told = order.toBuilder().addAllLeads(toTell());
    heard.values().forEach(told::addAllLeads);
    return told.build();
  }

  void stepped(StepOrder order, StepReport report) {
    if (!report.hasLead()) {
      return;
    }
    Lead lead = report.getLead();
    if (isNews(lead) && lead.getRank() < Double.POSITIVE_INFINITY) {
      // One with no proof is only there to be shown.
      own.values().removeIf(it -> it.getProof().isEmpty() && own.size() >= MAX_SEARCHES);
      own.putLast(lead.getSearch(), lead);
      news |= !lead.getProof().isEmpty();
      if (own.size() > MAX_SEARCHES) {
        own.pollFirstEntry();
      }
    }
    for (List<Lead> leads : heard.values()) {
      leads.removeIf(it -> it.getSearch() == lead.getSearch() && order.getLeadsList().contains(it));
    }
    heard.values().removeIf(List::isEmpty);
  }

  private boolean isNews(Lead lead) {
    Lead known = own.get(lead.getSearch());
    return known == null || (lead.getRank() <= known.getRank() && !lead.equals(known));
  }
}
