package quarry.core.keepers.record;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.blobs.Chunks;
import quarry.core.facts.Facts;
import quarry.core.identity.Additions;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.job.AwaitedJobs;
import quarry.core.job.Electorate;
import quarry.core.job.Job;
import quarry.core.job.KeptFiles;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.Named;
import quarry.model.Rope;
import quarry.wire.Decision;
import quarry.wire.Failure;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.JobRecord;
import quarry.wire.Motion;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Progress;
import quarry.wire.Seating;
import quarry.wire.Signature;
import quarry.wire.Submission;

/** A job's record, verified from its ID through every hand-over to its end, if it has one. */
public final class Chain {
  public static final int MAX_NAME_CHARS = 200;

  /** The rank of every chain that has ended. */
  public static final int ENDED = Integer.MAX_VALUE;

  public static final int MAX_ACCOUNT_BYTES = 4 << 10;

  private static final long MAX_CANCELLED_BLOB_BYTES = 16 << 20;
  private static final int VERSION = 1;

  private final JobRecord record;
  private final Job job;
  private final Committee first;
  private final Committee committee;
  private final Signatures signatures;
  private final Map<Payload, ByteString> contents;
  private final boolean isWithheld;

  private Chain(
      JobRecord record, Job job, Committee first, Committee committee, Signatures signatures) {
    this(record, job, first, committee, signatures, Map.of(), false);
  }

  private Chain(
      JobRecord record,
      Job job,
      Committee first,
      Committee committee,
      Signatures signatures,
      Map<Payload, ByteString> contents,
      boolean isWithheld) {
    this.isWithheld = isWithheld;
    this.contents = contents;
    this.record = record;
    this.job = job;
    this.first = first;
    this.committee = committee;
    this.signatures = signatures;
  }

  /** Signs a new job over to its first committee. */
  public static JobRecord sign(Submission.Body.Builder body, Seating first, Signer signer) {
    Submission submission = Job.sign(body.setCommittee(Statements.seating(first).bytes()), signer);
    JobCard.Body card = cardOf(submission.getBody());
    return JobRecord.newBuilder()
        .setVersion(VERSION)
        .setSubmission(submission)
        .setCard(
            JobCard.newBuilder().setBody(card).setSignature(signer.sign(Statements.card(card))))
        .setFirst(first)
        .build();
  }

  /** Needs only the root key. Throws {@link Malformed}, with the reason, if anything is wrong. */
  public static Chain verify(JobRecord record, Signatures signatures) {
    Malformed.unless(record.getVersion() == VERSION, "a job's record is of an unknown version");
    Job job = Job.verify(record.getSubmission(), signatures);
    Chunks.check(job.body());
    JobCard card = record.getCard();
    Additions.CARD.check(card.getBody().getAdditions());
    Malformed.unless(
        card.getBody().toBuilder().clearAdditions().build().equals(cardOf(job.body()))
            && signatures
                .signer(Statements.card(card.getBody()), card.getSignature())
                .owner()
                .equals(job.owner()),
        "the card is not this job's");
    Malformed.unless(
        Statements.seating(record.getFirst()).bytes().equals(job.body().getCommittee()),
        "the first committee is not this job's");
    Malformed.unless(
        !record.hasFilesDropped()
            || (record.hasEnd()
                && signatures
                    .signer(Statements.dropFiles(job.id()), record.getFilesDropped())
                    .owner()
                    .equals(job.owner())),
        "only its owner can drop a job's files, after its end");
    Committee first =
        new Committee(record.getFirst(), signatures).drawnFrom(job.electorateOfRecord());
    JobRecord signed = record.toBuilder().clearHandovers().clearEnd().build();
    return new Chain(signed, job, first, first, signatures).extend(record);
  }

  /** This chain with whatever decisions a record of the same job adds to it, verified. */
  public Chain extend(JobRecord longer) {
    if (rank(longer) <= rank() || longer.getHandoversCount() < epoch()) {
      return this;
    }
    JobRecord.Builder extended = record.toBuilder();
    Committee current = committee;
    for (int epoch = epoch(); epoch < longer.getHandoversCount(); epoch++) {
      Decision handover = longer.getHandovers(epoch);
      Malformed.unless(handover.getMotion().hasSuccessor(), "a hand-over names no successor");
      requireVotes(current, epoch, handover);
      current = successor(handover.getMotion());
      extended.addHandovers(handover);
    }
    if (longer.hasEnd()) {
      requireVotes(current, longer.getHandoversCount(), longer.getEnd());
      requireEnding(longer.getEnd().getMotion(), job.electorateOfRecord());
      extended.setEnd(longer.getEnd());
    }
    return new Chain(extended.build(), job, first, current, signatures);
  }

  /** This chain and its latest committee's decision. */
  public Chain then(Decision decision) {
    JobRecord.Builder longer = record.toBuilder();
    return extend(
        (decision.getMotion().hasSuccessor()
                ? longer.addHandovers(decision)
                : longer.setEnd(decision))
            .build());
  }

  /**
   * Throws {@link Malformed} unless it is a certified outcome, the owner's cancellation, or a
   * retirement, revocation, lack of room or lost input. Only their voters can judge those.
   */
  public void requireEnding(Motion motion) {
    requireEnding(motion, job.electorate());
  }

  /** Throws {@link Malformed} unless the motion names a committee that this job may have. */
  public Committee successor(Motion motion) {
    return new Committee(motion.getSuccessor(), signatures).drawnFrom(job.electorateOfRecord());
  }

  private void requireEnding(Motion motion, Electorate electorate) {
    Malformed.unless(
        motion.getAccount().getSerializedSize() <= MAX_ACCOUNT_BYTES, "an account is too large");
    if (motion.hasOutcome()) {
      Facts.requireRoot(job, electorate, motion.getOutcome(), signatures);
      return;
    }
    if (motion.hasRetirement()) {
      Malformed.unless(
          Retirement.appliesTo(job) || !job.runtime().isEmpty(),
          "the job's runtime is still in use");
      return;
    }
    if (motion.hasLostInput()) {
      Malformed.unless(
          AwaitedJobs.of(job.body()).contains(Hash.from(motion.getLostInput())),
          "the job does not read that result");
      return;
    }
    if (motion.hasRevocation() || motion.hasNoRoom()) {
      return;
    }
    Malformed.unless(
        motion.hasCancellation()
            && signatures
                .signer(Statements.cancellation(id()), motion.getCancellation())
                .owner()
                .equals(job.owner()),
        "only its owner can cancel a job");
  }

  private void requireVotes(Committee voters, int epoch, Decision decision) {
    voters.requireQuorum(
        decision.getCommitsList(),
        Statements.commit(
            Statements.question(id(), epoch),
            decision.getView(),
            Statements.motion(decision.getMotion())));
  }

  private static JobCard.Body cardOf(Submission.Body body) {
    return JobCard.Body.newBuilder()
        .setJobId(Job.idOf(body).bytes())
        .setName(shorten(body.getName()))
        .setTitle(shorten(body.getTitle()))
        .setCreatedMs(body.getCreatedMs())
        .build();
  }

  private static String shorten(String text) {
    int[] kept = text.codePoints().limit(MAX_NAME_CHARS).toArray();
    return new String(kept, 0, kept.length);
  }

  public JobRecord record() {
    return record;
  }

  public Job job() {
    return job;
  }

  public Hash id() {
    return job.id();
  }

  public Committee first() {
    return first;
  }

  /** The committee that holds the job, or that ended it. */
  public Committee committee() {
    return committee;
  }

  /** How many hand-overs there have been. */
  public int epoch() {
    return record.getHandoversCount();
  }

  public boolean hasEnded() {
    return record.hasEnd();
  }

  /** Whether both have ended, and in the same way. Two decisions may differ in who signed them. */
  public boolean endsAs(Chain other) {
    return hasEnded()
        && other.hasEnded()
        && Statements.motion(record.getEnd().getMotion())
            .equals(Statements.motion(other.record.getEnd().getMotion()));
  }

  public static List<Payload> payloadsOf(Motion motion) {
    return motion.getOutcome().getOutcome().getPayloadsList();
  }

  /** What the end names and does not hold: the large parts of a value, or of a failure's task. */
  public List<Payload> payloads() {
    return payloadsOf(record.getEnd().getMotion()).stream().distinct().toList();
  }

  /** This chain with the bytes of all its {@link #payloads}, which the caller has verified. */
  public Chain withContents(Map<Payload, ByteString> verified) {
    return new Chain(record, job, first, committee, signatures, Map.copyOf(verified), isWithheld);
  }

  /** This chain, with an {@link #outcome} that cannot be read, or else with one that can. */
  public Chain withheld(boolean withholds) {
    return withholds == isWithheld
        ? this
        : new Chain(record, job, first, committee, signatures, contents, withholds);
  }

  /** Whether the bytes of its payloads are at hand. */
  public boolean isWhole() {
    return contents.keySet().containsAll(payloads());
  }

  public ByteString contentOf(Payload payload) {
    return requireNonNull(contents.get(payload), "a value's bytes have not been fetched");
  }

  /** What its value takes when encoded and whole; 0 if it has none. */
  public int valueBytes() {
    return Rope.parse(record.getEnd().getMotion().getOutcome().getOutcome().getValue()).size();
  }

  /**
   * The value or failure; null while the job runs, and if it was cancelled. A value can be decoded
   * only if this chain {@link #isWhole}.
   *
   * @throws IllegalStateException if it may rest on convicted members
   */
  public @Nullable Outcome outcome() {
    Motion end = record.getEnd().getMotion();
    if (end.hasRetirement()) {
      return Retirement.outcome(job);
    }
    if (end.hasRevocation()) {
      return Revocation.OUTCOME;
    }
    if (end.hasNoRoom()) {
      return NoRoom.OUTCOME;
    }
    if (end.hasLostInput()) {
      return LostInput.outcome(end);
    }
    if (!end.hasOutcome()) {
      return null;
    }
    Outcome outcome = end.getOutcome().getOutcome();
    if (isWithheld) {
      throw new IllegalStateException(
          "the outcome of %s may rest on convicted members. Submit the job again, or take it from JobStatus.accepting()"
              .formatted(id()));
    }
    return contents.isEmpty() ? outcome : Named.readInto(outcome, this::contentOf);
  }

  /** What a job that reads this one's result gets, once this has ended. A failure has one word. */
  public Outcome asInput() {
    if (state() == JobListing.State.DONE) {
      return requireNonNull(outcome());
    }
    String end = state() == JobListing.State.FAILED ? "failed" : "cancelled";
    return Outcome.newBuilder().setFailure(Failure.newBuilder().setKind(end)).build();
  }

  /** Keepers alone give a job any other end, and nothing about that is certified. */
  public boolean hasRunToItsEnd() {
    return record.getEnd().getMotion().hasOutcome();
  }

  /** What peers reported of its cost. Empty while it runs, and if release 0.1.0 ended it. */
  public Motion.Account account() {
    return record.getEnd().getMotion().getAccount();
  }

  /** With that report in its account, if it is cancelled and the report is a later one. */
  public Chain withLaterReport(Progress report) {
    Motion.Account later =
        account().toBuilder().setProgress(report.toBuilder().clearParts()).build();
    if (state() != JobListing.State.CANCELLED
        || report.getCpuMicros() <= account().getProgress().getCpuMicros()
        || later.getSerializedSize() > MAX_ACCOUNT_BYTES) {
      return this;
    }
    JobRecord.Builder amended = record.toBuilder();
    amended.getEndBuilder().getMotionBuilder().setAccount(later);
    return new Chain(amended.build(), job, first, committee, signatures);
  }

  /** False only for an outcome that release 0.1.0 decided, and that would not be decided today. */
  public boolean isCertifiedByPeople() {
    Motion end = record.getEnd().getMotion();
    return !end.hasOutcome()
        || job.electorate().count(Facts.voters(end.getOutcome(), signatures)) > job.collusion();
  }

  public JobListing.State state() {
    Motion end = record.getEnd().getMotion();
    if (end.hasRetirement()
        || end.hasRevocation()
        || end.hasNoRoom()
        || end.hasLostInput()
        || end.getOutcome().getOutcome().hasFailure()) {
      return JobListing.State.FAILED;
    } else if (end.hasOutcome()) {
      return JobListing.State.DONE;
    }
    return hasEnded() ? JobListing.State.CANCELLED : JobListing.State.RUNNING;
  }

  /** Whether its keepers hold its code and inputs: to run it, to replay it or to resume it. */
  public boolean keepsBlobs() {
    if (record.hasFilesDropped()) {
      return false;
    }
    return switch (state()) {
      case RUNNING, FAILED -> true;
      // Cancelling a large job must give its room back.
      case CANCELLED -> job.blobBytes() + job.inputBytes() <= MAX_CANCELLED_BLOB_BYTES;
      case DONE -> KeptFiles.areWishedBy(job.body());
      default -> false;
    };
  }

  /** Throws {@link Malformed} unless the job has ended, and its owner signed that word. */
  public Chain withoutFiles(Signature word) {
    return verify(record.toBuilder().setFilesDropped(word).build(), signatures);
  }

  public JobListing listing() {
    return JobListing.newBuilder().setCard(record.getCard()).setState(state()).build();
  }

  /** Of two chains of one job, the one of higher rank says all that the other does. */
  public int rank() {
    return rank(record);
  }

  public static int rank(JobRecord record) {
    return record.hasEnd() ? ENDED : record.getHandoversCount() + 1;
  }
}
