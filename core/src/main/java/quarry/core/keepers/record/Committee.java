package quarry.core.keepers.record;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.identity.Signatures;
import quarry.core.job.Electorate;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Ballot;
import quarry.wire.Seat;
import quarry.wire.Seating;
import quarry.wire.Signature;

/** A verified seating: the right number of machines, all of different owners. */
public final class Committee {
  private static final int MAX_FAULTS = 16;
  private static final int MAX_TOKEN_BYTES = 32;

  private final Seating seating;
  private final FaultTolerance shape;
  private final List<Identity> keepers;
  private final Signatures signatures;

  /** Throws {@link Malformed} unless the seating is sound. */
  public Committee(Seating seating, Signatures signatures) {
    this.seating = seating;
    this.signatures = signatures;
    FaultTolerance least = new FaultTolerance(seating.getLying(), seating.getCrashed());
    boolean hasSpare = least.allowsSpare() && seating.getSeatsCount() > least.size();
    FaultTolerance.Spare spare =
        vacancies() > 0 ? FaultTolerance.Spare.VACANT : FaultTolerance.Spare.SEATED;
    shape = hasSpare ? new FaultTolerance(least.lying(), least.crashed(), spare) : least;
    Malformed.unless(
        Integer.compareUnsigned(shape.lying(), MAX_FAULTS) <= 0
            && Integer.compareUnsigned(shape.crashed(), MAX_FAULTS) <= 0
            && seating.getSeatsCount() == shape.size()
            && seating.getSeatsList().stream()
                .allMatch(seat -> seat.getToken().size() <= MAX_TOKEN_BYTES),
        "a committee has the wrong size");
    Malformed.unless(voters() >= shape.leastVoters(), "a committee has too many vacant seats");
    keepers =
        seating.getSeatsList().stream().map(seat -> signatures.identify(seat.getKeeper())).toList();
    Malformed.unless(
        keepers.stream().map(Identity::owner).distinct().count() == keepers.size()
            && keepers.stream().map(Identity::peer).distinct().count() == keepers.size(),
        "two keepers have one owner");
  }

  /** Throws {@link Malformed} unless each keeper is a different person who has a vote. */
  public Committee drawnFrom(Electorate electorate) {
    Malformed.unless(
        electorate.count(keepers) == keepers.size(),
        "two keepers are one person, or one may not vote in the job");
    return this;
  }

  public Seating seating() {
    return seating;
  }

  public FaultTolerance shape() {
    return shape;
  }

  public List<Identity> keepers() {
    return keepers;
  }

  public List<PeerId> peers() {
    return keepers.stream().map(Identity::peer).toList();
  }

  /** The machine's seat, or -1. */
  public int seatOf(PeerId peer) {
    for (int seat = 0; seat < keepers.size(); seat++) {
      if (keepers.get(seat).peer().equals(peer) && !isVacant(seat)) {
        return seat;
      }
    }
    return -1;
  }

  /** Those that have a vote, in the order of their seats. */
  public List<PeerId> seatedPeers() {
    return peers().stream().filter(peer -> seatOf(peer) >= 0).toList();
  }

  /** A spare seat that the seating lacks counts as vacant. */
  public boolean isVacant(int seat) {
    return seat == keepers.size() || seating.getSeats(seat).getVacant();
  }

  /** A vacant seat is in no quorum. */
  public int voters() {
    return shape.size() - vacancies();
  }

  /** How many others a restarted keeper asks. So many meet each quorum in b + 1 keepers. */
  public int answersNeeded() {
    return Math.min(voters() - shape.quorum() + shape.lying() + 1, voters() - 1);
  }

  private int vacancies() {
    return (int) seating.getSeatsList().stream().filter(Seat::getVacant).count();
  }

  public ByteString token(int seat) {
    return seating.getSeats(requireSeat(seat)).getToken();
  }

  /** Throws {@link Malformed} unless the seat's keeper signed the digest. */
  public void verify(int seat, Hash digest, ByteString signature) {
    verify(signatures, keepers.get(requireSeat(seat)), digest, signature);
  }

  public static void verify(
      Signatures signatures, Identity signer, Hash digest, ByteString signature) {
    signatures.signer(
        digest, Signature.newBuilder().setSigner(signer.credential()).setBytes(signature).build());
  }

  /** How many keepers signed. Throws {@link Malformed} on a forged or repeated ballot. */
  public int count(List<Ballot> ballots, IntFunction<Hash> digestOfSeat) {
    BitSet seen = new BitSet();
    for (Ballot ballot : ballots) {
      int seat = requireSeat(ballot.getSeat());
      Malformed.unless(!seen.get(seat), "a keeper is counted twice");
      seen.set(seat);
      verify(seat, digestOfSeat.apply(seat), ballot.getSignature());
    }
    return ballots.size();
  }

  /** Throws {@link Malformed} unless a quorum signed the digest. */
  public void requireQuorum(List<Ballot> ballots, Hash digest) {
    Malformed.unless(count(ballots, _ -> digest) >= shape.quorum(), "too few keepers voted");
  }

  /** Whether enough of this committee, serving in that epoch, have saved the job. */
  public boolean hasSaved(Hash job, int epoch, List<Ballot> receipts) {
    return count(receipts, seat -> Statements.receipt(job, epoch, token(seat))) >= shape.receipts();
  }

  /** Whether more of its keepers than may lie have seen the job saved. */
  public boolean hasSeenSaved(Hash job, List<Ballot> witnesses) {
    return count(witnesses, _ -> Statements.saved(job)) > Math.max(1, shape.lying());
  }

  private int requireSeat(int seat) {
    Malformed.unless(seat >= 0 && seat < keepers.size() && !isVacant(seat), "no such seat");
    return seat;
  }
}
