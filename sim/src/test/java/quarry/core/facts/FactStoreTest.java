package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Payload;
import quarry.wire.Task;
import quarry.wire.Vertex;

class FactStoreTest {
  private final Script script = new Script();
  private final FactStore store = newStore();

  @Test
  void anOldCertificateBringsLostBytesBackOnlyTwice() {
    List<Payload> named =
        List.of(Payload.newBuilder().setHash(script.job.id().bytes()).setSize(1).build());
    Fact.Builder answer = Fact.newBuilder();
    answer.getOutcomeBuilder().setValue(ByteString.EMPTY).addAllPayloads(named);
    Certified fact = script.certified(Script.task("large", 1), answer);
    for (int time = 1; time <= 3; time++) {
      store.markLost(named);
      assertThat(store.markOffered(named)).isEqualTo(time < 3).isEqualTo(store.isUsable(fact));
    }

    store.markFound(named);
    assertThat(store.isUsable(fact)).isTrue();
  }

  @Test
  void theStoreThatIsStuffedWithCutsIsEmptiedAndNoOther() {
    Hash id = script.job.id();
    ByteString cut = ByteString.copyFrom(new byte[1 << 20]);
    FactStore stuffed = newStore();
    store.addCut(id.a(), cut, 0);
    for (int i = 0; i < 200; i++) {
      stuffed.addCut(id.a() + i, cut, 0);
    }

    FactStore.trim(List.of(store, stuffed));
    assertThat(stuffed.peek(id)).isNull();
    assertThat(store.peek(id)).isNotNull();
  }

  @Test
  void ofTwoGraphsTheOneThatHasGotFurtherIsKeptInEitherOrder() {
    Certified first = spawning(Script.task("a", 1), Script.task("b", 1));
    for (Certified further :
        List.of(spawning(Script.task("c", 8)), spawning(Script.task("b", 1)))) {
      for (List<Certified> order : List.of(List.of(first, further), List.of(further, first))) {
        order.forEach(fact -> store.add(fact, 4));
        assertThat(store.take(first.taskId())).extracting(it -> it.fact()).isSameAs(further);
      }
    }
  }

  @Test
  void thatHoldsAlsoAgainstTheNamedHoldersButNotAgainstAMoreCredibleOne() {
    Certified first = spawning(Script.task("a", 1));
    Certified further = spawning(Script.task("c", 8));
    store.add(first, 6);
    store.add(further, 4);
    store.add(first, 6);
    assertThat(store.take(first.taskId())).extracting(it -> it.fact()).isSameAs(further);
    store.add(first, 4);
    store.add(further, 3);
    assertThat(store.take(first.taskId())).extracting(it -> it.fact()).isSameAs(first);
  }

  @Test
  void aGraphThatGoesOnFromTheNamedHoldersDoesNotOpenItsPlaceToAnotherCut() {
    Certified named = spawning(Script.task("a", 1), Script.task("b", 1));
    Certified further = spawning(Script.task("b", 1));
    store.add(named, 6);
    store.add(further, 4);
    store.add(spawning(Script.task("c", 1)), 4);
    assertThat(store.take(named.taskId())).extracting(it -> it.fact()).isSameAs(further);
  }

  private Certified spawning(Task... tasks) {
    Fact.Builder fact = Fact.newBuilder();
    for (Task task : tasks) {
      fact.getGraphBuilder().addVerticesBuilder().setKind(Vertex.Kind.SPAWN).setTask(task);
    }
    fact.getGraphBuilder()
        .addVerticesBuilder()
        .setKind(Vertex.Kind.ALL)
        .addAllInputs(IntStream.range(0, tasks.length).boxed().toList());
    return script.certified(Script.task("rounds", 0), fact);
  }

  private FactStore newStore() {
    return new FactStore(
        script.job, new Provenance(script.standing, script.peer.work().lies(), Defences.DEFAULT));
  }
}
