package quarry.core.facts;

/**
 * What a peer does beyond the promise, against more than f liars who agree. Every peer uses {@link
 * #DEFAULT}; the simulator compares it with others.
 *
 * @param redo whether to do again what rests only on owners who have since been shunned
 * @param rollCall whether a machine has a hint certified at its start, and after new proofs of lies
 * @param specimens whether peers run the items on which others were caught, and so find outbreaks
 * @param newcomerBatches how many of a machine's first batches get one more vote
 * @param outbreakMs for how long after a new proof of a lie all batches get one more vote
 * @param sampleShare the share of the other batches that get one more vote
 * @param clerklessPeers up to this size of the grid, hosts tell keepers of late checks and dissents
 *     themselves. No clerk can then withhold those, but from 5,000 peers on they fill the keepers
 */
public record Defences(
    boolean redo,
    boolean rollCall,
    boolean specimens,
    int newcomerBatches,
    long outbreakMs,
    double sampleShare,
    int clerklessPeers) {
  /**
   * Three are off. The figures are from journal/agreeing-liars.md: wrong jobs in 40 seeds, with 10
   * agreeing liars among 200 peers, for each defence alone. With none they were 13 if the liars lie
   * from the start, and 7 if from mid-job. {@code redo} gives 0 and 0 for under 1% more work. What
   * one of these adds to {@code redo} was not measured.
   *
   * <ul>
   *   <li>{@code newcomerBatches} = 2 gives 2 and 5. It is off because it costs up to 35% more
   *       work. Turn it on if new machines share a bug and are not caught, which {@code redo}
   *       needs.
   *   <li>{@code outbreakMs} = 3,000 gives 13 and 6, for up to 18% more work. It is off because the
   *       false certificates come before the first proof. Turn it on only to compare defences.
   *   <li>{@code sampleShare} = 0.1 gives 15 and 5, for up to 5% more work. It is off because it
   *       removes only its own share of false certificates. Turn it on only to compare defences.
   * </ul>
   */
  public static final Defences DEFAULT = new Defences(true, true, true, 0, 0, 0, 3000);

  /** For a small simulated grid that stands for a large one. */
  public Defences withClerks() {
    return new Defences(redo, rollCall, specimens, newcomerBatches, outbreakMs, sampleShare, 0);
  }
}
