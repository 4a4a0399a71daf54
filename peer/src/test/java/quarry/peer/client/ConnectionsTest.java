package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.peer.Eventually.eventually;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.peer.TestCooperative;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Profile;
import quarry.wire.ClientRequest;

class ConnectionsTest {
  private static final int REQUESTS = 200;

  @TempDir Path folder;

  @Test
  void requestsToAFrozenGatewayShareOneDialAndHoldNoThreads() throws IOException {
    Profile profile = TestCooperative.in(folder).join("researcher");
    AtomicInteger failed = new AtomicInteger();
    try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        Connections connections =
            new Connections(
                profile,
                List.of(Contact.parse("127.0.0.1:" + frozen.getLocalPort())),
                Runnable::run)) {
      long before = callingThreads();
      for (int i = 0; i < REQUESTS; i++) {
        connections.send(
            0,
            ClientRequest.getDefaultInstance(),
            reply -> failed.addAndGet(reply == null ? 1 : 0));
      }
      assertThat(callingThreads() - before).isLessThan(REQUESTS / 2);
      try (Socket dial = frozen.accept()) {
        dial.shutdownOutput();
        eventually("all fail with the one dial", () -> failed.get() == REQUESTS);
      }
    }
  }

  private static long callingThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("quarry-call"))
        .count();
  }
}
