package quarry.core.job;

import java.util.ArrayList;
import java.util.List;
import quarry.core.identity.Additions;
import quarry.core.identity.Identity;
import quarry.core.identity.OwnerId;
import quarry.core.identity.Person;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.identity.Trust;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.inputs.InputIndex;
import quarry.wire.Blob;
import quarry.wire.Submission;
import quarry.wire.Task;

/**
 * A submission whose signature and limits have been verified.
 *
 * @param scope what its task IDs are made from
 */
public record Job(Hash id, OwnerId owner, Submission submission, Hash scope) {
  public static final int MAX_COLLUSION = 8;
  public static final int MAX_SUBMISSION_BYTES = 256 << 10;

  public Job(Hash id, OwnerId owner, Submission submission) {
    this(id, owner, submission, scopeOf(id, submission.getBody()));
  }

  /**
   * A resumed job shares its ancestor's task IDs, and so its facts. All that a fact's truth and
   * worth depend on is in them, so naming another's lineage gains nothing.
   */
  private static Hash scopeOf(Hash id, Submission.Body body) {
    if (body.getLineage().isEmpty()) {
      return id;
    }
    boolean isNamed = !body.getRuntime().isEmpty();
    Hasher scope =
        Hasher.of(isNamed ? "scope 2" : "scope 1").add(body.getLineage()).add(body.getOwnerKey());
    if (isNamed) {
      scope.add(body.getRuntimeBytes());
    } else {
      scope.add(body.getRuntimeVersion());
    }
    scope.add(body.getCollusion()).add(body.getCode());
    body.getInputsList().forEach(scope::add);
    if (body.hasInputTree()) {
      scope.add(body.getInputTree());
    }
    return scope.hash();
  }

  public static Submission sign(Submission.Body.Builder body, Signer signer) {
    if (body.getLineage().isEmpty()) {
      body.setLineage(body.getNonce());
    }
    Submission.Body owned = body.setOwnerKey(signer.identity().owner().bytes()).build();
    return Submission.newBuilder().setBody(owned).setSignature(signer.sign(idOf(owned))).build();
  }

  /** Throws {@link Malformed} unless a member who may submit has signed it. */
  public static Job verify(Submission submission, Signatures signatures) {
    Malformed.unless(
        submission.getSerializedSize() <= MAX_SUBMISSION_BYTES,
        "a job's arguments take more than 256 KiB; ship large data as an input");
    Submission.Body body = submission.getBody();
    Additions.SUBMISSION.check(body.getAdditions());
    Runtimes.check(body);
    if (body.hasInputTree()) {
      InputIndex.check(body.getInputTree());
    }
    checkCollusion(body.getCollusion());
    Hash id = idOf(body);
    Identity signer = signatures.signer(id, submission.getSignature());
    Malformed.unless(signer.owner().bytes().equals(body.getOwnerKey()), "not the owner's job");
    Malformed.unless(signer.maySubmit(), "this member may not submit jobs");
    return new Job(id, signer.owner(), submission);
  }

  public static void checkCollusion(int collusion) {
    Malformed.unless(
        collusion >= 0 && collusion <= MAX_COLLUSION,
        "collusion must be from 0 to " + MAX_COLLUSION);
  }

  /** The job's place, 176 bits of the body's hash, and 16 check bits. */
  public static Hash idOf(Submission.Body body) {
    Hash hash = Hasher.of("job 1").add(body).hash();
    return withCheckBits(new Hash(placeOf(body), hash.b(), hash.c(), hash.d()));
  }

  /**
   * False for nearly every mistyped ID. Nothing else can show that a job does not exist, because
   * its holders may always be beyond a split.
   */
  public static boolean couldBeId(Hash id) {
    return id.equals(withCheckBits(id));
  }

  private static Hash withCheckBits(Hash id) {
    Hash rest = new Hash(id.a(), id.b(), id.c(), id.d() & ~0xffffL);
    long check = Hasher.of("job check 1").add(rest).hash().a() & 0xffff;
    return new Hash(id.a(), id.b(), id.c(), rest.d() | check);
  }

  /** Says which peers keep the job. It is known before they are, and can be read from the ID. */
  public static long placeOf(Submission.Body body) {
    return Hasher.of("place 1").add(body.getOwnerKey()).add(body.getNonce()).hash().a();
  }

  /** The key by which the keepers of a job at this place are picked, and found again. */
  public static Hash keepersKey(long place) {
    return Hasher.of("keepers 1").add(place).hash();
  }

  public Submission.Body body() {
    return submission.getBody();
  }

  /** The name of its runtime. Empty if it has only a number. */
  public String runtime() {
    return body().getRuntime();
  }

  /** The owner, whichever of their keys signed. */
  public Person researcher() {
    return new Person(submission.getSignature().getSigner().getMember().getBody().getName());
  }

  public Electorate electorate() {
    return Electorate.of(body());
  }

  /** For what keepers have decided, which stays valid under the rule that it was decided by. */
  public Electorate electorateOfRecord() {
    return body().hasRoll() ? electorate() : Electorate.BY_KEY;
  }

  /** Whether to give the machine work or checks of this job today, and to take them from it. */
  public boolean reliesOn(Identity who, Trust trust) {
    return trust.admits(who) && !trust.shuns(who.owner(), researcher()) && electorate().admits(who);
  }

  /** How many people may agree on a lie without changing the result. */
  public int collusion() {
    return body().getCollusion();
  }

  /** Of its inputs, with their index. Steps fetch what they read of them. */
  public long inputBytes() {
    return body().getInputTree().getBytes();
  }

  /** Whether it pays to run its tasks where their inputs are. */
  public boolean hasLargeInputs() {
    return inputBytes() > InputIndex.SEGMENT_BYTES;
  }

  /** The code, then any inputs of an earlier release's job. */
  public List<Blob> blobs() {
    List<Blob> blobs = new ArrayList<>(body().getInputsList());
    blobs.addFirst(body().getCode());
    return blobs;
  }

  public long blobBytes() {
    return bytesOf(blobs());
  }

  public static long bytesOf(List<Blob> blobs) {
    return blobs.stream().mapToLong(Blob::getSize).sum();
  }

  /** Names no host and no attempt, so whoever spawns the task again finds the same ID. */
  public Hash taskId(Task task) {
    Hasher hasher =
        Hasher.of(task.getTile() ? "tile 1" : task.getSeat() ? "seat 1" : "task 1")
            .add(scope)
            .add(task.getDepth())
            .add(task.getBody())
            .add(task.getInput());
    task.getPayloadsList().forEach(hasher::add);
    return hasher.hash();
  }

  public Hash rootId() {
    return taskId(body().getRoot());
  }
}
