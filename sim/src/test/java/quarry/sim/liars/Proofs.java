package quarry.sim.liars;

import java.util.List;
import quarry.core.facts.Facts;
import quarry.core.job.Job;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.wire.Basis;
import quarry.wire.CheckItem;
import quarry.wire.LieProof;
import quarry.wire.Vote;

/** Convicts a member at a moment of the test's choice, on an item that nobody has. */
public final class Proofs {
  private static final Hash TASK = Hasher.of("task").hash();
  private static final Hash TRUTH = Hasher.of("truth").hash();
  private static final Hash LIE = Hasher.of("lie").hash();

  private Proofs() {}

  /** In the job, as if it had just lied there. */
  public static void convictIn(Job job, Host liar, Grid grid) {
    publish(basisOf(job, grid), liar, grid);
  }

  /** In another job of the same researcher. */
  public static void convictBeside(Job job, Host liar, Grid grid) {
    Basis basis = basisOf(job, grid);
    publish(basis.toBuilder().setCreatedMs(basis.getCreatedMs() + 1).build(), liar, grid);
  }

  private static Basis basisOf(Job job, Grid grid) {
    long wallMs = grid.hosts().getFirst().machine().env().clock().wallMs();
    return Facts.basis(job, Facts.dated(CheckItem.getDefaultInstance(), job, wallMs));
  }

  private static void publish(Basis basis, Host liar, Grid grid) {
    liar.markDishonest();
    List<Host> panel = grid.hosts().subList(0, 5);
    LieProof proof =
        LieProof.newBuilder()
            .setBasis(basis)
            .setTaskId(TASK.bytes())
            .setAnswer(TRUTH.bytes())
            .addAllPanel(panel.stream().map(it -> vote(it, basis, TRUTH)).toList())
            .setLieMask(Facts.mask(LIE, liar.machine().id()).bytes())
            .setLie(vote(liar, basis, LIE))
            .setFoundMs(basis.getDatedMs())
            .build();
    panel.getFirst().peer().membership().bulletins().publish("lies", proof.toByteString());
  }

  private static Vote vote(Host voter, Basis basis, Hash answer) {
    var claim = new Facts.Claim(TASK, Facts.hash(basis), Facts.mask(answer, voter.machine().id()));
    return Facts.sign(List.of(claim), voter.machine().env().signer()).getFirst();
  }
}
