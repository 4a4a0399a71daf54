package quarry.core.facts;

/**
 * What a peer does beyond the promise, against more than f liars who agree. Every peer uses {@link
 * #DEFAULT}; the simulator compares it with others.
 *
 * @param redo whether to do again what rests only on owners who have since been shunned
 * @param rollCall whether a machine has a hint certified at its start, and after new proofs of lies
 * @param specimens whether peers run the items on which others were caught
 * @param newcomerBatches how many of a machine's first batches get one more vote
 * @param outbreakMs for how long after a new proof of a lie all batches get one more vote
 * @param sampleShare the share of the other batches that get one more vote
 */
public record Defences(
    boolean redo,
    boolean rollCall,
    boolean specimens,
    int newcomerBatches,
    long outbreakMs,
    double sampleShare) {
  public static final Defences DEFAULT = new Defences(true, true, true, 0, 0, 0);
}
