package quarry.core.graph;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.core.facts.Cost;
import quarry.wire.Progress;
import quarry.wire.ProgressOrBuilder;

/** A task that this peer holds for others, and the tally of the work below it. */
public final class Root {
  final Node node;
  final Runnable observer;
  final long sinceMs;

  /** All but the nodes' own {@link Cost}s. */
  final Progress.Builder overheads = Progress.newBuilder();

  boolean decisive;
  private boolean isTroubled;
  private boolean isOnTheSide;
  boolean resting;
  boolean oneStep;
  private boolean unhurried;
  private long defaulter;
  private ByteString served = ByteString.EMPTY;
  private ByteString predecessor = ByteString.EMPTY;
  long progressedMs;
  private long certificates;
  private final Set<Node> doubted = new HashSet<>(0);
  private long servedMs = Long.MIN_VALUE;
  private long depositedMs = Long.MIN_VALUE;
  Path longest = Path.NONE;

  Root(Node node, Runnable observer, long nowMs) {
    this.node = node;
    this.observer = observer;
    sinceMs = nowMs;
    progressedMs = nowMs;
  }

  public Node node() {
    return node;
  }

  public long sinceMs() {
    return sinceMs;
  }

  public long progressedMs() {
    return progressedMs;
  }

  /** Whether nobody is waiting for it, here or further up. */
  public boolean isResting() {
    return resting;
  }

  /** Whether only its own step is held here, and whoever takes the result runs the rest. */
  public boolean isOneStep() {
    return oneStep && node.parents.isEmpty();
  }

  /** Whether it was lent for one step. No core here would gain if that were cut short. */
  public boolean isOnTheSide() {
    return isOnTheSide && isOneStep();
  }

  public void setOnTheSide(boolean isOnTheSide) {
    this.isOnTheSide = isOnTheSide;
  }

  /** Whether a task of its own may get a core. */
  public boolean runs(Node task) {
    return task == node || !(resting || isOneStep());
  }

  /** Says that its lender will want a certificate if the outcome is true. */
  public void setDecisive(boolean decisive) {
    this.decisive = decisive;
  }

  /** Whether its lender has said that an earlier try of its step gave trouble. */
  public boolean isTroubled() {
    return isTroubled;
  }

  public void setTroubled(boolean isTroubled) {
    this.isTroubled = isTroubled;
  }

  /** Whether its lender goes on by the hint, so that the certificate may wait for others. */
  public boolean isUnhurried() {
    return unhurried;
  }

  public void setUnhurried(boolean unhurried) {
    this.unhurried = unhurried;
  }

  /** The member above who has shown no warrant, by a part of their key, or else 0. */
  public long defaulter() {
    return defaulter;
  }

  public void setDefaulter(long defaulter) {
    this.defaulter = defaulter;
  }

  /** The peer whom the seats under it serve. Empty if that is this one. */
  public ByteString servedPeer() {
    return node.parents.isEmpty() ? served : ByteString.EMPTY;
  }

  public void setServedPeer(ByteString peer) {
    served = peer;
  }

  /** Its last holder before this peer, by its lender's word. Empty if there was none. */
  public ByteString predecessor() {
    return predecessor;
  }

  public void setPredecessor(ByteString peer) {
    predecessor = peer;
  }

  /** If its hinter is gone, the node is done again, before what its search has begun since. */
  public void setDoubted(Node hinted) {
    doubted.removeIf(Node::isDropped);
    doubted.add(hinted);
  }

  public boolean isUnderDoubted(Node task) {
    Node above = doubted.isEmpty() ? null : task;
    while (above != null && !doubted.contains(above)) {
      above = above.isRoot() ? null : above.parent();
    }
    return above != null;
  }

  /** When a step of it last started here, or else when it came. */
  public long servedMs() {
    return Math.max(servedMs, sinceMs());
  }

  public void served(long nowMs) {
    servedMs = nowMs;
  }

  /** How many outcomes have been certified under it. */
  public long certificates() {
    return certificates;
  }

  public void countCertificate() {
    certificates++;
  }

  public void deposited(long nowMs) {
    depositedMs = nowMs;
  }

  /** Whether the homes may not know yet where this open node was cut. */
  public boolean isUndeposited(Node open) {
    return open.branches != null && open.branches.path.endMs() >= depositedMs;
  }

  /** Its own nodes, and the other roots that they wait for. */
  public List<Node> nodes() {
    return node.subtree(each -> each.root == this);
  }

  /** Of its own nodes that pass the test, the one that a sequential run would reach first. */
  public @Nullable Node leftmost(Predicate<Node> test) {
    Set<Node> seen = new HashSet<>();
    Deque<Node> unvisited = new ArrayDeque<>(List.of(node));
    for (Node next; (next = unvisited.poll()) != null; ) {
      if (next.root != this || !seen.add(next)) {
        continue;
      }
      if (test.test(next)) {
        return next;
      } else if (next.branches != null) {
        next.branches.edges().reversed().forEach(edge -> unvisited.push(edge.child));
      }
    }
    return null;
  }

  /** Work that is finished here, or by holders whose loans are closed. */
  public Progress.Builder finished() {
    Progress.Builder sum = cost().wire();
    Tally.add(sum, overheads);
    return sum.setSpanMicros(Math.max(0, longest.spanMicros() - node.start.spanMicros()))
        .setWaits(longest.waits());
  }

  Cost cost() {
    Predicate<Node> counts = each -> each.root == this || isInheritedBy(each.root.node.parent());
    Cost sum = Cost.NONE;
    for (Node each : node.subtree(counts)) {
      sum = counts.test(each) ? sum.plus(each.cost) : sum;
    }
    return sum;
  }

  /**
   * A root's lender counts its work. A parent here does so only if it has taken over from another
   * holder, who then was most likely that lender.
   */
  static boolean isInheritedBy(@Nullable Node parent) {
    return parent != null && parent.earlier != null;
  }

  /** Takes only the {@linkplain Tally#overheads overheads}. */
  public void add(ProgressOrBuilder work, long nowMs) {
    Tally.add(overheads, Tally.overheads(work));
    progressedMs = work.getCpuMicros() + work.getCheckCpuMicros() > 0 ? nowMs : progressedMs;
  }

  void reached(Path path) {
    longest = longest.then(path);
  }
}
