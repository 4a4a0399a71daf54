package quarry.lab.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.lab.fleet.Layout;
import quarry.peer.keys.Address;
import quarry.sim.scenarios.fleet.Role;
import quarry.sim.scenarios.fleet.Seat;
import quarry.sim.world.Line;

class ShapedNetworkTest {
  @Test
  void onlyItsOwnCampusCanDialAPeerBehindNat(@TempDir Path folder) {
    Layout layout = Layout.across(List.of(new Address("127.0.0.1", 7411)), 0, 3);
    Path map = folder.resolve("map");
    ShapedNetwork.writeMap(map, layout, List.of(seat(0, true), seat(0, false), seat(1, false)));
    Address hidden = layout.addressOf(0, true);
    String inside = new ShapedNetwork(map, hidden).campusAddress(hidden, "");
    ShapedNetwork near = new ShapedNetwork(map, layout.addressOf(1, false));
    ShapedNetwork far = new ShapedNetwork(map, layout.addressOf(2, false));

    assertThat(near.route(hidden)).isEmpty();
    assertThat(near.route(Address.parse(inside))).containsExactly(hidden.resolve());
    assertThat(far.route(Address.parse(inside))).isEmpty();
    assertThat(far.route(layout.addressOf(1, false))).hasSize(1);
  }

  @Test
  void aSlowLineHoldsBytesBackInOrderAndStopsTheWriter() {
    // A byte a second.
    Line line = new Line(8e-6, false);
    EmbeddedChannel channel = new EmbeddedChannel(new ShapedConnection(line, 0, _ -> {}));
    channel.writeOutbound(
        Unpooled.wrappedBuffer(new byte[100_000]), Unpooled.wrappedBuffer(new byte[1]));
    channel.advanceTimeBy(90_000, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.isWritable()).isFalse();

    channel.advanceTimeBy(20_000, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.outboundMessages())
        .map(it -> ((ByteBuf) it).readableBytes())
        .containsExactly(100_000, 1);
    assertThat(channel.isWritable()).isTrue();
  }

  private static Seat seat(int campus, boolean behindNat) {
    return new Seat(campus, Role.DESKTOP, 1, 1, 50, behindNat);
  }
}
