package quarry.core.facts;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.identity.Signer;
import quarry.core.job.Electorate;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.wire.Basis;
import quarry.wire.CheckItem;
import quarry.wire.CheckMessage;
import quarry.wire.Fact;
import quarry.wire.Graph;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Signature;
import quarry.wire.StepReport;
import quarry.wire.Vertex;
import quarry.wire.Vote;

/**
 * Signs and verifies facts. A fact is certified when f + 1 people of its job's {@link Electorate}
 * have voted for it.
 */
public final class Facts {
  public static final int MAX_VOTES = 32;

  /** The basis of a witness's vote. No item has it, so such a vote can never prove a lie. */
  public static final Hash SEEN = Hasher.of("seen 1").hash();

  /** Signatures do not cover padding, which would swell an honest peer's messages past sending. */
  private static final int MAX_VOTE_BYTES = 2048;

  private static final int MAX_UNKNOWN_BYTES = 256;
  static final int MAX_CUT_BYTES = 256;

  /**
   * What a vote says. The answer appears only as a mask, which differs for each signer: a checker
   * can test it against its own answer, but cannot copy it.
   */
  public record Claim(Hash taskId, Hash basis, Hash mask) {
    public static Claim of(Fact fact, Hash basis, PeerId signer) {
      return new Claim(Hash.from(fact.getTaskId()), basis, Facts.mask(answer(fact), signer));
    }

    private Hash leaf() {
      return Hasher.of("claim 1").add(taskId).add(basis).add(mask).hash();
    }
  }

  private Facts() {}

  /** The outcome or graph of a report that has one, with no votes. */
  static Fact resultOf(Hash taskId, StepReport report) {
    Fact.Builder fact = Fact.newBuilder().setTaskId(taskId.bytes());
    return (report.hasGraph()
            ? fact.setGraph(report.getGraph())
            : fact.setOutcome(report.getOutcome()))
        .build();
  }

  /** The payloads that the fact names. One may come more than once. */
  public static List<Payload> payloads(Fact fact) {
    return payloads(fact.getOutcome(), fact.getGraph());
  }

  public static List<Payload> payloads(Outcome outcome, Graph graph) {
    List<Payload> payloads = new ArrayList<>(outcome.getPayloadsList());
    for (Vertex vertex : graph.getVerticesList()) {
      payloads.addAll(vertex.getTask().getPayloadsList());
      payloads.addAll(vertex.getOutcome().getPayloadsList());
    }
    return payloads;
  }

  /** About its size without its sources. */
  static int signedBytes(Fact fact) {
    int bytes =
        Hash.BYTES + fact.getOutcome().getSerializedSize() + fact.getGraph().getSerializedSize();
    for (Vote vote : fact.getVotesList()) {
      bytes += vote.getSerializedSize();
    }
    for (Fact.Voter voter : fact.getVotersBelowList()) {
      bytes += voter.getSerializedSize();
    }
    return bytes;
  }

  /** The hash of the fact's outcome or graph. */
  public static Hash answer(Fact fact) {
    Malformed.unless(fact.hasGraph() || fact.hasOutcome(), "a fact says nothing");
    return fact.hasGraph()
        ? Hasher.of("graph 1").add(fact.getGraph()).hash()
        : Hasher.of("outcome 1").add(fact.getOutcome()).hash();
  }

  /** All that an answer depends on. Bounds only decide whether there is an answer. */
  public static Basis basis(Job job, CheckItem item) {
    Hash itemHash =
        Hasher.of("item 1").add(item.toBuilder().clearFuel().clearCpuMicros().build()).hash();
    return Basis.newBuilder()
        .setResearcher(job.researcher().name())
        .setCreatedMs(job.body().getCreatedMs())
        .setDatedMs(item.getDatedMs())
        .setCollusion(job.collusion())
        .setRuntimeVersion(job.body().getRuntimeVersion())
        .setRuntime(job.runtime())
        .setItemHash(itemHash.bytes())
        .build();
  }

  /** Whether the basis names the job's researcher, its terms and the moment of its making. */
  public static boolean isOf(Job job, Basis basis) {
    return basis(job, CheckItem.getDefaultInstance()).toBuilder()
        .setDatedMs(basis.getDatedMs())
        .setItemHash(basis.getItemHash())
        .build()
        .equals(basis);
  }

  /** How a vote names its basis. */
  public static Hash hash(Basis basis) {
    return Hasher.of("basis 3").add(basis).hash();
  }

  /** The item as a host asks about it now. */
  public static CheckItem dated(CheckItem item, Job job, long wallMs) {
    return item.toBuilder().setDatedMs(Math.max(wallMs, job.body().getCreatedMs())).build();
  }

  /** What the sender of a request has signed. Throws {@link Malformed} if it has not. */
  public static Claim claimOf(
      Identity sender, Job job, CheckMessage.Request.Entry entry, Signatures signatures) {
    CheckItem item = entry.getItem();
    Claim claim =
        new Claim(job.taskId(item.getTask()), hash(basis(job, item)), Hash.from(entry.getMask()));
    Malformed.unless(
        voter(claim, entry.getVote(), signatures).peer().equals(sender.peer())
            && entry.getVote().getBasis().equals(claim.basis().bytes()),
        "a check request is another peer's, or names another basis");
    return claim;
  }

  public static boolean isWitness(Vote vote) {
    return vote.getBasis().equals(SEEN.bytes());
  }

  /** Checks nothing. */
  public static Identity signerOf(Vote vote) {
    return Identity.of(vote.getSignature().getSigner());
  }

  /**
   * Whether one person answers for a verified fact, and another has checked or witnessed it. A
   * failure must be checked: it may end its job long before an audit could find it false.
   */
  public static boolean isSeconded(Job job, Fact fact) {
    Electorate electorate = job.electorate();
    List<Vote> votes =
        fact.getVotesList().stream().filter(vote -> electorate.admits(signerOf(vote))).toList();
    long witnesses = votes.stream().filter(Facts::isWitness).count();
    return witnesses < (fact.getOutcome().hasFailure() ? 1 : votes.size())
        && electorate.count(votes.stream().map(Facts::signerOf).toList()) > 1;
  }

  public static Hash mask(Hash answer, PeerId signer) {
    return Hasher.of("mask 1").add(signer.key()).add(answer).hash();
  }

  /** One vote for each claim, all under one signature. */
  public static List<Vote> sign(List<Claim> claims, Signer signer) {
    return sign(claims, Collections.nCopies(claims.size(), SignedNotes.NONE), signer);
  }

  /** With the {@linkplain SignedNotes#path path} of each claim's notes. */
  public static List<Vote> sign(List<Claim> claims, List<ByteString> notes, Signer signer) {
    MerkleTree tree =
        new MerkleTree(
            IntStream.range(0, claims.size())
                .mapToObj(i -> MerkleTree.root(claims.get(i).leaf(), notes.get(i)))
                .toList());
    Signature signature = signer.sign(batchDigest(tree.root()));
    List<Vote> votes = new ArrayList<>();
    for (int i = 0; i < claims.size(); i++) {
      votes.add(
          Vote.newBuilder()
              .setSignature(signature)
              .setPath(notes.get(i).concat(tree.path(i)))
              .setBasis(claims.get(i).basis().bytes())
              .build());
    }
    return votes;
  }

  /** Who made the claim. Throws {@link Malformed} if the vote is not for it. */
  public static Identity voter(Claim claim, Vote vote, Signatures signatures) {
    Malformed.unless(vote.getSerializedSize() <= MAX_VOTE_BYTES, "a vote is padded");
    Hash root = MerkleTree.root(claim.leaf(), vote.getPath());
    return signatures.signer(batchDigest(root), vote.getSignature());
  }

  /** Who voted for the fact, in order. Throws {@link Malformed} if any vote is forged. */
  public static List<Identity> voters(Fact fact, Signatures signatures) {
    Malformed.unless(
        fact.getUnknownFields().getSerializedSize() <= MAX_UNKNOWN_BYTES
            && fact.getCut().size() <= MAX_CUT_BYTES
            && fact.getScreenedForCount() <= Recall.MAX_PER_JOB,
        "a fact is padded");
    return voters(Hash.from(fact.getTaskId()), answer(fact), fact.getVotesList(), signatures);
  }

  public static List<Identity> voters(
      Hash taskId, Hash answer, List<Vote> votes, Signatures signatures) {
    Malformed.unless(votes.size() <= MAX_VOTES, "a fact has too many votes");
    List<Identity> voters = new ArrayList<>();
    for (Vote vote : votes) {
      ByteString key = vote.getSignature().getSigner().getMachineKey();
      Hash mask = mask(answer, PeerId.from(key));
      Claim claim = new Claim(taskId, Hash.from(vote.getBasis()), mask);
      voters.add(voter(claim, vote, signatures));
    }
    return voters;
  }

  /**
   * Throws {@link Malformed} unless the fact is an outcome of the job's root, certified by them.
   */
  public static void requireRoot(Job job, Electorate electorate, Fact fact, Signatures signatures) {
    requireAbout(job.rootId(), fact);
    requireVotes(job, electorate, fact, signatures);
  }

  private static void requireAbout(Hash taskId, Fact fact) {
    Malformed.unless(
        fact.hasOutcome() && fact.getTaskId().equals(taskId.bytes()),
        "the fact is another task's outcome");
  }

  /** Gives the voters. */
  static List<Identity> requireVotes(
      Job job, Electorate electorate, Fact fact, Signatures signatures) {
    List<Identity> voters = voters(fact, signatures);
    Malformed.unless(
        electorate.count(voters) > job.collusion(),
        "too few people who may vote in the job signed a fact");
    return voters;
  }

  private static Hash batchDigest(Hash root) {
    return Hasher.of("batch 1").add(root).hash();
  }
}
