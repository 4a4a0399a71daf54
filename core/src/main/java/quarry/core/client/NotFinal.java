package quarry.core.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import quarry.core.facts.Facts;
import quarry.core.identity.Signatures;
import quarry.core.job.Job;
import quarry.model.Named;
import quarry.model.Rope;
import quarry.wire.Fact;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/**
 * A running job's certified outcome, on which its keepers cannot decide for now. It is as right as
 * a final one, but the job may still end as cancelled, or may have done so out of reach.
 */
public final class NotFinal {
  private final Fact fact;
  private final Map<Payload, ByteString> contents;

  private NotFinal(Fact fact, Map<Payload, ByteString> contents) {
    this.fact = fact;
    this.contents = contents;
  }

  /** Throws {@link quarry.model.Malformed} unless the fact certifies the job's root task. */
  static NotFinal verify(Job job, Fact fact, Signatures signatures) {
    Facts.requireRoot(job, job.electorate(), fact, signatures);
    return new NotFinal(fact, Map.of());
  }

  Fact fact() {
    return fact;
  }

  /** The value or failure. A value can be decoded only if this {@link #isWhole}. */
  public Outcome outcome() {
    return contents.isEmpty()
        ? fact.getOutcome()
        : Named.readInto(fact.getOutcome(), payload -> requireNonNull(contents.get(payload)));
  }

  /** The large parts of the value, which the outcome only names. */
  public List<Payload> payloads() {
    return fact.getOutcome().getPayloadsList().stream().distinct().toList();
  }

  /** This outcome with the bytes of all its {@link #payloads}, which the caller has verified. */
  public NotFinal withContents(Map<Payload, ByteString> verified) {
    return new NotFinal(fact, Map.copyOf(verified));
  }

  public boolean isWhole() {
    return contents.keySet().containsAll(payloads());
  }

  /** What its value takes when encoded and whole; 0 for a failure. */
  public int valueBytes() {
    return Rope.parse(fact.getOutcome().getValue()).size();
  }
}
