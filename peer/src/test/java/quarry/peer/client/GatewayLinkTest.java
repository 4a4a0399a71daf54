package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.peer.TestCooperative;
import quarry.peer.keys.Profile;
import quarry.peer.net.ScriptedGateway;
import quarry.wire.ClientRequest;

class GatewayLinkTest {
  private static final ClientRequest ROLL_CALL = ClientRequest.getDefaultInstance();

  @TempDir Path folder;

  @Test
  void anUnansweredRollCallEndsAConnectionUnlessItIsInUse() throws Exception {
    TestCooperative cooperative = TestCooperative.in(folder);
    Profile profile = cooperative.join("researcher");
    try (ScriptedGateway gateway = new ScriptedGateway(cooperative.join("gateway"))) {
      GatewayLink uploading = new GatewayLink(profile, gateway.contact());
      GatewayLink answered = new GatewayLink(profile, gateway.contact());
      GatewayLink dead = new GatewayLink(profile, gateway.contact());
      try {
        CompletableFuture<Boolean> upload = call(uploading, find(100_000));
        Runnable endUpload = gateway.take();
        var _ = call(uploading, ROLL_CALL);
        gateway.take();
        var _ = call(answered, ROLL_CALL);
        gateway.take().run();

        CompletableFuture<Boolean> lost = call(dead, ROLL_CALL);
        gateway.take();
        // Well before the time limit of an ordinary call.
        assertThat(lost.get(40, TimeUnit.SECONDS)).isFalse();
        CompletableFuture<Boolean> redialled = call(dead, find(1));
        gateway.take().run();
        assertThat(redialled.get()).isTrue();

        assertThat(answered.isOpen()).isTrue();
        endUpload.run();
        assertThat(upload.get()).isTrue();
      } finally {
        uploading.close();
        answered.close();
        dead.close();
      }
    }
  }

  @Test
  void aClientThatOutlastsItsCertificateTakesTheRenewal() throws Exception {
    TestCooperative cooperative = TestCooperative.in(folder);
    Instant end = Instant.now().plusSeconds(3);
    Profile profile =
        cooperative.operator().invite("bob", "north", true, end).join(folder.resolve("bob"));
    try (ScriptedGateway gateway = new ScriptedGateway(cooperative.join("gateway"))) {
      GatewayLink link = new GatewayLink(profile, gateway.contact());
      try {
        Thread.sleep(Duration.between(Instant.now(), end).plusSeconds(1));
        assertThat(call(link, find(1)).get()).isFalse();
        assertThat(link.refusesThisSide()).isTrue();

        var _ = profile.renew(cooperative.join("bob").identity().credential().getMember());
        CompletableFuture<Boolean> renewed = call(link, find(1));
        gateway.take().run();
        assertThat(renewed.get()).isTrue();
      } finally {
        link.close();
      }
    }
  }

  private static ClientRequest find(int bytes) {
    return ClientRequest.newBuilder()
        .setFind(ClientRequest.Find.newBuilder().setJobId(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  /** Completes with whether it was answered. */
  private static CompletableFuture<Boolean> call(GatewayLink link, ClientRequest request) {
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    link.call(request, reply -> isAnswered.complete(reply != null));
    return isAnswered;
  }
}
