package quarry.core.facts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.Script;
import quarry.model.Hash;
import quarry.wire.Fact;
import quarry.wire.Payload;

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

  private FactStore newStore() {
    return new FactStore(
        script.job, new Provenance(script.standing, script.peer.work().lies(), Defences.DEFAULT));
  }
}
