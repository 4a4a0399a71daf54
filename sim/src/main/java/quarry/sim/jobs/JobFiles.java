package quarry.sim.jobs;

/** How large a synthetic job's jar and its one input are. A job with 0 bytes of input has none. */
public record JobFiles(long codeBytes, long inputBytes) {}
