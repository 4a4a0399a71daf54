package quarry.core.keepers;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import quarry.core.checks.NondeterminismTally;
import quarry.core.facts.Conviction;
import quarry.core.facts.Facts;
import quarry.core.facts.LieProofs;
import quarry.core.job.Job;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Env;
import quarry.core.members.Bulletins;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.wire.Acquittal;

/**
 * Spreads the end of a job that has failed as unrepeatable, so that the proofs of lies in it lapse.
 * Honest peers differ in such a job. See journal/bugs/unrepeatable-job-convicts.md.
 */
public final class Acquittals {
  private static final String TOPIC = "acquittals";

  // They share places on the board, and take 16 MiB of it at most.
  private static final int PLACES = 32;
  private static final int MAX_BYTES = 512 << 10;

  /** A job that is dated further ahead would hold its place against all others. */
  private static final long MAX_CLOCK_ERROR_MS = 300_000;

  private final Env env;
  private final Bulletins bulletins;
  private final LieProofs lies;

  public Acquittals(Env env, Bulletins bulletins, LieProofs lies) {
    this.env = env;
    this.bulletins = bulletins;
    this.lies = lies;
    bulletins.subscribe(TOPIC, this::read);
  }

  /** Takes any verified end. Proofs in its job may come before it or after it. */
  public void ended(Chain chain) {
    if (isUnrepeatable(chain)) {
      lies.acquit(chain.job(), lapsed -> env.clock().after(0, () -> publish(chain, lapsed)));
    }
  }

  private void publish(Chain chain, Conviction lapsed) {
    Acquittal news =
        Acquittal.newBuilder().setRecord(chain.record()).setProof(lapsed.proof()).build();
    if (news.getSerializedSize() <= MAX_BYTES && lapsed.hasPanel(env.trust())) {
      bulletins.publish(TOPIC, news.toByteString());
    }
  }

  private Bulletins.Verdict read(ByteString encoded) {
    Acquittal news = parse(encoded);
    Chain chain = Chain.verify(news.getRecord(), env.trust().signatures());
    Job job = chain.job();
    Conviction lapsed = Conviction.verify(news.getProof(), env.trust());
    Malformed.unless(
        isUnrepeatable(chain) && Facts.isOf(job, Conviction.parse(news.getProof()).getBasis()),
        "an acquittal shows nothing");
    lies.acquit(job, _ -> {});
    long createdMs = job.body().getCreatedMs();
    long wallMs = env.clock().wallMs();
    Hash place = Hasher.of("acquittal 1").add(Math.floorMod(job.id().b(), PLACES)).hash();
    return new Bulletins.Verdict(
        place,
        createdMs << 16 | (job.id().a() & 0xffff),
        createdMs > wallMs + MAX_CLOCK_ERROR_MS ? 0 : lapsed.untilMs());
  }

  /** At least two members and more than f have signed it, so up to f liars cannot make it up. */
  private static boolean isUnrepeatable(Chain chain) {
    var end = chain.record().getEnd().getMotion();
    return end.hasOutcome()
        && NondeterminismTally.isVerdict(chain.job(), end.getOutcome())
        && Facts.isSeconded(chain.job(), end.getOutcome());
  }

  private static Acquittal parse(ByteString encoded) {
    Malformed.unless(encoded.size() <= MAX_BYTES, "an acquittal is padded");
    try {
      return Incoming.parse(Acquittal.parser(), encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("an acquittal cannot be read");
    }
  }
}
