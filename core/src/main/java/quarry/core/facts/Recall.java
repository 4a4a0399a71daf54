package quarry.core.facts;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Alarm;
import quarry.wire.Fact;

/**
 * The word of a job's keepers on who has passed one specimen, given since not all its voters have.
 * From then on a fact counts only if no step at or below it can stand on the others alone.
 */
public final class Recall {
  /** Of one job. Their names must fit what release 0.5.0 allows a result in unknown fields. */
  public static final int MAX_PER_JOB = 24;

  /** In one alarm. At f = 3, the alarms of a recall still fit in a bulletin. */
  public static final int MAX_PASSES = 32_000;

  private final Hash specimen;

  /** Sorted digests. */
  private final int[] passes;

  private Recall(Hash specimen, int[] passes) {
    this.specimen = specimen;
    this.passes = passes;
  }

  /** Throws {@link Malformed} unless enough different members have signed the alarms. */
  public static Recall of(Job job, Hash specimen, List<Alarm> alarms, Signatures signatures) {
    Malformed.unless(areEnough(job, alarms), "a recall has too many or too few alarms");
    List<Identity> signers =
        alarms.stream().map(it -> signerOf(job, specimen, it, signatures)).toList();
    Malformed.unless(
        job.electorate().count(signers) == signers.size(),
        "a recall needs the alarms of more members");
    IntStream all =
        alarms.stream()
            .map(it -> IntStream.range(0, it.getPassesCount()).map(it::getPasses))
            .flatMapToInt(listed -> occurringOver(0, listed));
    // Those that over f keepers list, so that no liar can clear a machine.
    return new Recall(specimen, occurringOver(job.collusion(), all).toArray());
  }

  /** Sorted, and each once. A stream's own {@code distinct} would box thousands of them. */
  private static IntStream occurringOver(int times, IntStream digests) {
    int[] all = digests.sorted().toArray();
    return IntStream.range(times, all.length)
        .filter(i -> all[i] == all[i - times] && (i == times || all[i] != all[i - times - 1]))
        .map(i -> all[i]);
  }

  /** With so many, liars can neither put a machine on the list nor take one off it. */
  public static int alarmsNeeded(Job job) {
    return Math.max(2, 2 * job.collusion() + 1);
  }

  /** A stranded job has so few keepers. One of them is honest, and has waited for the others. */
  public static int overdueAlarmsNeeded(Job job) {
    return Math.max(2, job.collusion() + 1);
  }

  public static boolean areEnough(Job job, List<Alarm> alarms) {
    return alarms.size() == alarmsNeeded(job)
        || (alarms.size() < alarmsNeeded(job)
            && alarms.size() >= overdueAlarmsNeeded(job)
            && alarms.stream().allMatch(Alarm::getOverdue));
  }

  public static Alarm alarm(Job job, Hash specimen, List<Integer> passes, Signer signer) {
    return alarm(job, specimen, passes, false, signer);
  }

  public static Alarm alarm(
      Job job, Hash specimen, List<Integer> passes, boolean isOverdue, Signer signer) {
    Alarm unsigned = Alarm.newBuilder().addAllPasses(passes).setOverdue(isOverdue).build();
    return unsigned.toBuilder().setSignature(signer.sign(hash(job, specimen, unsigned))).build();
  }

  /** Throws {@link Malformed} on a forgery. */
  public static Identity signerOf(Job job, Hash specimen, Alarm alarm, Signatures signatures) {
    Malformed.unless(alarm.getPassesCount() <= MAX_PASSES, "an alarm is padded");
    return signatures.signer(hash(job, specimen, alarm), alarm.getSignature());
  }

  private static Hash hash(Job job, Hash specimen, Alarm alarm) {
    Hasher hasher =
        Hasher.of("alarm 2").add(job.scope()).add(specimen).add(alarm.getOverdue() ? 1 : 0);
    alarm.getPassesList().forEach(hasher::add);
    return hasher.hash();
  }

  /** In the longest list, under one machine in 100,000 is taken for another that has passed. */
  public static int digest(Hash specimen, PeerId machine) {
    return (int) Hasher.of("pass 2").add(specimen).add(machine.key()).hash().a();
  }

  /** How a fact or an item names the specimen. */
  public long name() {
    return specimen.a();
  }

  public int size() {
    return passes.length;
  }

  /** Keepers may issue several for one specimen, and all peers come to keep the highest. */
  public int rank() {
    return Math.min(passes.length, MAX_PASSES) << 16 | (Arrays.hashCode(passes) & 0xffff);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Recall that
        && specimen.equals(that.specimen)
        && Arrays.equals(passes, that.passes);
  }

  @Override
  public int hashCode() {
    return specimen.hashCode();
  }

  /** Of a verified fact. */
  public boolean spares(Job job, Fact fact) {
    Predicate<PeerId> hasPassed = it -> Arrays.binarySearch(passes, digest(specimen, it)) >= 0;
    return FactSources.isClear(job, fact, specimen, hasPassed)
        || FactSources.isEachStepClear(job, fact, hasPassed);
  }
}
