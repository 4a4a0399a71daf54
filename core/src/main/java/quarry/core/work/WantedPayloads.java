package quarry.core.work;

import java.util.LinkedHashSet;
import java.util.Set;
import quarry.core.graph.TaskGraph;
import quarry.core.job.Job;
import quarry.core.payloads.Payloads;
import quarry.wire.Payload;

/** Keeps the caches told of the payloads that one job's graph here has yet to use. */
final class WantedPayloads {
  /** Between ticks it looks again after so many new bytes for each node, which pay for the look. */
  private static final long BYTES_PER_NODE = 4096;

  /** By then a successor has found the same tasks, and speaks for them. */
  private static final int HANDED_ON_TICKS = 10;

  private final Job job;
  private final TaskGraph graph;
  private final Payloads payloads;
  private Set<Payload> awaited = Set.of();
  private Set<Payload> handedOn = Set.of();
  private int handedOnTicks;
  private long seenBytes;

  WantedPayloads(Job job, TaskGraph graph, Payloads payloads) {
    this.job = job;
    this.graph = graph;
    this.payloads = payloads;
  }

  void settle() {
    if (graph.namedBytes() - seenBytes > BYTES_PER_NODE * graph.size()) {
      look();
    }
  }

  void tick() {
    handedOn = --handedOnTicks > 0 ? handedOn : Set.of();
    if (graph.namedBytes() > 0) {
      look();
      payloads.tellNeeds(job);
    }
  }

  /** A part of the graph is about to go to another peer. */
  void handOn() {
    handedOn = awaited;
    handedOnTicks = HANDED_ON_TICKS;
  }

  private void look() {
    seenBytes = graph.namedBytes();
    awaited = graph.awaited();
    Set<Payload> all = new LinkedHashSet<>(awaited);
    all.addAll(handedOn);
    payloads.need(job, all);
  }
}
