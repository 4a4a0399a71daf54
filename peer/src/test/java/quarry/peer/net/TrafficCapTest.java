package quarry.peer.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Other tests have only this machine, and so cannot show that the cap is on by default. */
class TrafficCapTest {
  @ParameterizedTest
  @CsvSource({
    "192.0.2.1, 192.0.2.2, true",
    "2001:db8::1, 2001:db8::2, true",
    "192.0.2.1, 192.0.2.1, false",
    "127.0.0.1, 127.0.0.2, false"
  })
  void onlyLinksToOtherMachinesCount(String own, String other, boolean counts) {
    EmbeddedChannel inMemory =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress localAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(own), 7411);
          }

          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.ofLiteral(other), 7411);
          }
        };
    new TrafficCap().applyTo(inMemory);
    assertThat(inMemory.pipeline().get(TrafficCap.class) != null).isEqualTo(counts);
  }
}
