package quarry.core.kernel;

import java.util.random.RandomGenerator;
import quarry.core.identity.Identity;
import quarry.core.identity.Signer;
import quarry.core.identity.Trust;

/** All that the protocols know of the world. They use it from one thread and read nothing else. */
public record Env(
    Signer signer,
    Trust trust,
    Clock clock,
    Network network,
    Disk disk,
    PayloadDisk payloadDisk,
    Workers workers,
    Heap heap,
    RandomGenerator random,
    Monitor monitor) {
  public Identity self() {
    return signer.identity();
  }

  public Env withNetwork(Network other) {
    return new Env(signer, trust, clock, other, disk, payloadDisk, workers, heap, random, monitor);
  }

  public Env withClock(Clock other) {
    return new Env(
        signer, trust, other, network, disk, payloadDisk, workers, heap, random, monitor);
  }

  public Env withDisk(Disk other) {
    return new Env(
        signer, trust, clock, network, other, payloadDisk, workers, heap, random, monitor);
  }

  public Env withWorkers(Workers other) {
    return new Env(signer, trust, clock, network, disk, payloadDisk, other, heap, random, monitor);
  }

  public Env withHeap(Heap other) {
    return new Env(
        signer, trust, clock, network, disk, payloadDisk, workers, other, random, monitor);
  }
}
