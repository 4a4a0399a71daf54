package quarry.core.keepers.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Signer;
import quarry.core.keepers.record.Committee;
import quarry.core.keepers.record.FaultTolerance;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.sim.world.Cooperative;
import quarry.sim.world.World;
import quarry.wire.Decision;
import quarry.wire.Lock;
import quarry.wire.Motion;
import quarry.wire.Seat;
import quarry.wire.Seating;
import quarry.wire.Signature;
import quarry.wire.Stand;
import quarry.wire.ViewChange;
import quarry.wire.Votes;

/**
 * The real consensus under a hostile schedule. A liar is played by twins with one key, who favour
 * different motions and forget their votes at will. committee.pml covers every schedule, of a
 * model.
 */
class AgreementTest {
  private static final List<Motion> MOTIONS =
      List.of(
          Motion.newBuilder().setCancellation(Signature.getDefaultInstance()).build(),
          Motion.newBuilder().setSuccessor(Seating.getDefaultInstance()).build());

  private static final List<Hash> HASHES = MOTIONS.stream().map(Statements::motion).toList();

  /** {@code catchesUp} is false only to plant a bug. */
  private record Faults(FaultTolerance shape, int liars, int oldDisks, boolean catchesUp) {}

  @Test
  void aLiarAndAnOldDiskNeverSplitACommitteeAndItDecidesOnceThingsCalmDown() {
    assertThat(splits(new Faults(new FaultTolerance(1, 0), 1, 1, true), 1_000)).isZero();
    assertThat(splits(new Faults(new FaultTolerance(1, 2), 1, 1, true), 100)).isZero();
  }

  @Test
  void aLiarNeverSplitsSixKeepers() {
    FaultTolerance six = new FaultTolerance(0, 2, FaultTolerance.Spare.SEATED);
    assertThat(splits(new Faults(six, 1, 0, true), 100)).isZero();
    assertThat(splits(new Faults(six.withoutSpare(), 1, 0, true), 100)).isPositive();
  }

  @Test
  void twoLiarsNeverSplitElevenKeepers() {
    assertThat(splits(new Faults(new FaultTolerance(2, 2), 2, 0, true), 20)).isZero();
  }

  @Test
  void twoOldDisksNeverSplitACommittee() {
    assertThat(splits(new Faults(new FaultTolerance(1, 0), 0, 2, true), 500)).isZero();
  }

  @Test
  void anEmptiedKeeperDoesNotCatchUpFromOneWhoseLostDiskMayHaveBeenAViewFurther() {
    Cooperative cooperative = new World(1).cooperative();
    List<Signer> signers =
        Stream.generate(() -> cooperative.newSigner(cooperative.newOwner(0))).limit(3).toList();
    Seating.Builder seating = Seating.newBuilder().setCrashed(1);
    signers.forEach(
        it -> seating.addSeats(Seat.newBuilder().setKeeper(it.identity().credential())));
    ConsensusInstance question =
        new ConsensusInstance(
            new Hash(0, 0, 0, 0), new Committee(seating.build(), cooperative.signatures()));
    IntFunction<ConsensusReplica> emptied =
        seat ->
            new ConsensusReplica(
                question,
                seat,
                signers.get(seat),
                new EmptyAgenda(),
                null,
                new CatchUp(question, 1));
    Stand closed = Stand.newBuilder().setClosed(true).setEcho(1).build();
    ConsensusReplica first = emptied.apply(0);
    first.hear(1, closed);
    first.hear(2, closed);
    first.step();
    assertThat(first.status()).isEqualTo(Stand.Status.VOTING);

    ConsensusReplica second = emptied.apply(1);
    second.hear(0, first.stand().setEcho(1).build());
    second.hear(2, closed);
    second.step();
    assertThat(second.status()).isEqualTo(Stand.Status.BLANK);
  }

  @Test
  void theScheduleFindsOneLiarTooManyAndAKeeperThatVotesWithoutCatchingUp() {
    assertThat(splits(new Faults(new FaultTolerance(1, 0), 2, 0, true), 200)).isPositive();
    assertThat(splits(new Faults(new FaultTolerance(1, 0), 1, 1, false), 1_000)).isPositive();
  }

  @Test
  void aRestartedKeeperTakesALockWhoseMotionItKnowsOnlyFromTheViewThatItLeaves() {
    Cooperative cooperative = new World(1).cooperative();
    Signer signer = cooperative.newSigner(cooperative.newOwner(0));
    Seating seating =
        Seating.newBuilder()
            .addSeats(Seat.newBuilder().setKeeper(signer.identity().credential()))
            .build();
    ConsensusInstance question =
        new ConsensusInstance(
            new Hash(0, 0, 0, 0), new Committee(seating, cooperative.signatures()));
    Lock lock = Lock.newBuilder().setMotion(HASHES.getFirst().bytes()).build();
    Votes disk =
        Votes.newBuilder()
            .setEntry(ViewChange.newBuilder().setLock(lock))
            .setEntryMotion(MOTIONS.getFirst())
            .build();
    ConsensusReplica agreement =
        new ConsensusReplica(
            question, 0, signer, new EmptyAgenda(), disk, new CatchUp(question, 1));

    agreement.hear(
        0, Stand.newBuilder().setEntry(ViewChange.newBuilder().setView(1)).setLock(lock).build());
    assertThat(agreement.unsaved().getLockMotion()).isEqualTo(MOTIONS.getFirst());
  }

  /** A power cut may have come between the write of its votes and the new stamp. */
  @Test
  void aRestartedKeeperStoresItsVotesAgainBeforeItSpeaks() {
    Cooperative cooperative = new World(1).cooperative();
    Signer signer = cooperative.newSigner(cooperative.newOwner(0));
    Seating seating =
        Seating.newBuilder()
            .addSeats(Seat.newBuilder().setKeeper(signer.identity().credential()))
            .build();
    ConsensusInstance question =
        new ConsensusInstance(
            new Hash(0, 0, 0, 0), new Committee(seating, cooperative.signatures()));
    Votes disk = Votes.newBuilder().setClosed(true).build();
    ConsensusReplica agreement =
        new ConsensusReplica(
            question, 0, signer, new EmptyAgenda(), disk, new CatchUp(question, 1));
    assertThat(agreement.unsaved()).isEqualTo(disk);
    agreement.markSaved(disk);
    assertThat(agreement.unsaved()).isNull();
  }

  private static final class EmptyAgenda implements ConsensusReplica.Agenda {
    @Override
    public Motion find(Hash motion) {
      return null;
    }

    @Override
    public boolean accepts(Hash motion) {
      return false;
    }

    @Override
    public Hash favourite() {
      return null;
    }
  }

  private static long splits(Faults faults, int runs) {
    Cooperative cooperative = new World(1).cooperative();
    List<Signer> signers = new ArrayList<>();
    Seating.Builder seating =
        Seating.newBuilder().setLying(faults.shape().lying()).setCrashed(faults.shape().crashed());
    for (int i = 0; i < faults.shape().size(); i++) {
      signers.add(cooperative.newSigner(cooperative.newOwner(0)));
      seating.addSeats(Seat.newBuilder().setKeeper(signers.get(i).identity().credential()));
    }
    Committee committee = new Committee(seating.build(), cooperative.signatures());
    return IntStream.range(0, runs)
        .filter(seed -> new Run(faults, signers, committee, seed).play() > 1)
        .count();
  }

  private static final class Run {
    private final Faults faults;
    private final List<Signer> signers;
    private final ConsensusInstance question;
    private final SplittableRandom random;
    private final List<Keeper> keepers = new ArrayList<>();
    private final List<Letter> post = new ArrayList<>();
    private final Set<Motion> decided = new HashSet<>();

    private record Letter(Keeper from, Keeper to, Stand stand) {}

    Run(Faults faults, List<Signer> signers, Committee committee, int seed) {
      this.faults = faults;
      this.signers = signers;
      question = new ConsensusInstance(new Hash(2L * seed, 0, 0, 0), committee);
      random = new SplittableRandom(seed);
      for (int seat = 0; seat < question.size(); seat++) {
        for (int twin = 0; twin < (seat < faults.liars() ? 2 : 1); twin++) {
          keepers.add(new Keeper(seat, keepers.size() % 2));
        }
      }
    }

    /** How many motions were decided. */
    int play() {
      for (int phase = 0; phase < 8; phase++) {
        keepers.forEach(keeper -> keeper.side = random.nextInt(2));
        for (int i = random.nextInt(25 * keepers.size()); i > 0; i--) {
          act(keepers.get(random.nextInt(keepers.size())));
        }
        keepers.forEach(this::trouble);
      }
      // Catching up takes a quorum of the others, so in the smallest shape the liars must answer.
      for (int round = 0; round < 60 && decided.isEmpty(); round++) {
        for (Keeper from : keepers) {
          if (round % 5 == 4) {
            from.agreement.close();
          }
          from.advance();
          keepers.forEach(to -> deliver(new Letter(from, to, from.standFor(to))));
        }
      }
      assertThat(decided).as("a calm committee decides").isNotEmpty();
      return decided.size();
    }

    /** Most letters stay on the sender's side of a split. The rest are late, or never come. */
    private void act(Keeper from) {
      from.advance();
      Keeper to = keepers.get(random.nextInt(keepers.size()));
      Letter letter = new Letter(from, to, from.standFor(to));
      if (from.side == to.side || from.seat < faults.liars()) {
        deliver(letter);
      } else {
        post.add(letter);
      }
      if (!post.isEmpty() && random.nextInt(8) == 0) {
        deliver(post.get(random.nextInt(post.size())));
      }
    }

    private void trouble(Keeper keeper) {
      int draw = random.nextInt(12);
      boolean lies = keeper.seat < faults.liars();
      if (draw < 3) {
        keeper.agreement.close();
      } else if (draw < 6 && keeper.seat < faults.liars() + faults.oldDisks()) {
        keeper.restart(keeper.disks.get(random.nextInt(keeper.disks.size())), lies);
      } else if (draw == 6 && random.nextInt(3) == 0) {
        keeper.restart(keeper.disks.getLast(), lies);
      }
    }

    private void deliver(Letter letter) {
      int seat = letter.from().seat;
      if (seat != letter.to().seat) {
        question.verify(seat, letter.stand());
        letter.to().challenges[seat] = letter.stand().getChallenge();
        assertThat(letter.to().agreement.hear(seat, letter.stand())).isTrue();
        letter.to().advance();
      }
    }

    private final class Keeper implements ConsensusReplica.Agenda {
      final int seat;
      final int favourite;
      final long[] challenges = new long[question.size()];
      final List<Votes> disks = new ArrayList<>(List.of(Votes.getDefaultInstance()));
      ConsensusReplica agreement;
      int side;

      Keeper(int seat, int favourite) {
        this.seat = seat;
        this.favourite = favourite;
        restart(disks.getFirst(), true);
      }

      void restart(Votes disk, boolean atOnce) {
        CatchUp catchUp =
            atOnce || !faults.catchesUp() ? null : new CatchUp(question, random.nextLong() | 1);
        disks.add(disk);
        agreement = new ConsensusReplica(question, seat, signers.get(seat), this, disk, catchUp);
      }

      void advance() {
        agreement.step();
        Votes unsaved = agreement.unsaved();
        if (unsaved != null) {
          disks.add(unsaved);
          agreement.markSaved(unsaved);
        }
        Decision decision = agreement.decision();
        if (decision != null) {
          decided.add(decision.getMotion());
        }
      }

      Stand standFor(Keeper to) {
        return agreement.stand().setEcho(challenges[to.seat]).build();
      }

      @Override
      public Motion find(Hash motion) {
        return MOTIONS.get(HASHES.indexOf(motion));
      }

      @Override
      public boolean accepts(Hash motion) {
        return true;
      }

      @Override
      public Hash favourite() {
        return HASHES.get(favourite);
      }
    }
  }
}
