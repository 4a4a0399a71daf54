package quarry.peer.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Identity;
import quarry.core.transport.LinkRules;
import quarry.wire.Frame;

/**
 * A connection until the other side's hello has come. TLS and the hello's signatures take over a
 * millisecond, so they run on a thread of their own. The socket then moves to the peer's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in channelInactive.
final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
  /** Exactly one of these is called, on the peer's thread. */
  interface Outcome {
    /** {@code signer} is null unless the frame is a member's hello. Nothing else is judged yet. */
    void greeted(Handshake handshake, Wire wire, Frame first, @Nullable Identity signer);

    void failed(IOException cause);
  }

  private final Host host;
  private final Greeter greeter;
  private final Outbox.Room room;
  private final Channel channel;
  private final SslHandler tls;
  private final Outcome outcome;
  private final Future<?> timeout;

  /** The packets that came in one read with the hello. */
  private final List<ByteBuf> early = new ArrayList<>(0);

  private boolean hasHeard;

  /** From then on, only the peer's thread ends the connection. */
  private boolean hasLeft;

  private volatile boolean isAdmitted;

  Handshake(
      Host host,
      Greeter greeter,
      Outbox.Room room,
      Channel channel,
      SslHandler tls,
      Outcome outcome) {
    this.host = host;
    this.greeter = greeter;
    this.room = room;
    this.channel = channel;
    this.tls = tls;
    this.outcome = outcome;
    // One timeout covers TLS and the hellos together.
    tls.setHandshakeTimeoutMillis(0);
    timeout =
        channel
            .eventLoop()
            .schedule(
                () -> fail(new SocketTimeoutException("no hello came")),
                LinkRules.HANDSHAKE_TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
    int packetBytes = Packets.HEADER_BYTES + Packets.MAX_BODY_BYTES;
    channel.pipeline().addLast(tls, new LengthFieldBasedFrameDecoder(packetBytes, 1, 3), this);
  }

  /** The dialler speaks first, so an outsider learns nothing by dialling. */
  void speakFirst(Frame hello) {
    channel.writeAndFlush(Unpooled.wrappedBuffer(new Packets(hello).next()));
  }

  InetSocketAddress remote() {
    return (InetSocketAddress) channel.remoteAddress();
  }

  /** Whether any byte has come. */
  boolean hasHeard() {
    return hasHeard;
  }

  /** For the peer's thread: the connection is now a link, and counts against the caps on those. */
  void admitted() {
    isAdmitted = true;
  }

  boolean isOver() {
    return isAdmitted || !channel.isOpen();
  }

  /** Closes the connection, unless it has become a link meanwhile. */
  void turnAway() {
    if (!hasLeft) {
      fail(new IOException("too many handshakes"));
      return;
    }
    host.loop()
        .execute(() -> {
          if (!isAdmitted) {
            channel.close();
          }
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
    if (hasLeft) {
      early.add(Unpooled.copiedBuffer(packet));
      return;
    }
    int header = packet.readInt();
    Frame first =
        new FrameDecoder(DirectRoom::new)
            .accept(header, packet.nioBuffer(packet.readerIndex(), FrameDecoder.bodyBytes(header)));
    if (first == null) {
      return;
    } else if (first.hasRefusal()) {
      fail(Refused.from(first.getRefusal()));
      return;
    }
    Identity signer = greeter.identify(first.getHello(), tls.engine().getSession());
    hasLeft = true;
    timeout.cancel(false);
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(_ ->
            host.loop()
                .eventLoop()
                .register(channel)
                .addListener(_ -> host.loop().guard(() -> arrive(first, signer))));
  }

  private void arrive(Frame first, @Nullable Identity signer) {
    if (!channel.isActive()) {
      outcome.failed(Wire.closedByOtherSide());
      return;
    }
    Wire wire = new Wire(channel, host.loop(), host.monitor(), room);
    channel.pipeline().replace(this, null, wire);
    channel.config().setAutoRead(true);
    outcome.greeted(this, wire, first, signer);
    early.forEach(channel.pipeline().context(LengthFieldBasedFrameDecoder.class)::fireChannelRead);
  }

  private void fail(IOException cause) {
    if (!hasLeft) {
      hasLeft = true;
      timeout.cancel(false);
      host.loop().execute(() -> host.loop().guard(() -> outcome.failed(cause)));
    }
    channel.close();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    hasHeard = true;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(Wire.explain(cause, host.monitor()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(Wire.closedByOtherSide());
  }
}
