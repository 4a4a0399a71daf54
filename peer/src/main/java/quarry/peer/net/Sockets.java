package quarry.peer.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import quarry.core.transport.LinkRules;
import quarry.peer.keys.Address;
import quarry.peer.keys.TlsKey;
import quarry.wire.Frame;

/** Makes and accepts TCP connections with mutual TLS 1.3, on the thread of the handshakes. */
@SuppressWarnings("FutureReturnValueIgnored") // The result of addListener is the same future.
final class Sockets {

  /** What the kernel holds is past overtaking, so it holds little. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  private final Host host;
  private final Loop loop;
  private final Greeter greeter;
  private final Outbox.Room room;
  private final SslContext serverTls;
  private final SslContext clientTls;
  private final TrafficCap cap = new TrafficCap();
  private final Strangers strangers = new Strangers();
  private volatile @Nullable Channel listener;
  private volatile LocalNetwork network = LocalNetwork.REAL;

  Sockets(Host host, TlsKey key, Greeter greeter, Outbox.Room room) throws SSLException {
    this.host = host;
    this.greeter = greeter;
    loop = host.loop();
    this.room = room;
    serverTls =
        build(
            SslContextBuilder.forServer(key.key(), key.certificate())
                .clientAuth(ClientAuth.REQUIRE));
    clientTls =
        build(
            SslContextBuilder.forClient()
                .keyManager(key.key(), key.certificate())
                .endpointIdentificationAlgorithm(null));
  }

  /**
   * Not for the loop's thread, since it waits. Gives up any earlier port, and returns the new
   * address.
   */
  Address bind(Address address, Handshake.Outcome accepted) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.handshakes())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    strangers.add(greet(channel, serverTls, accepted), loop.nowMs());
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    if (listener != null) {
      listener.close();
    }
    listener = bound.channel();
    return new Address(
        address.host(), ((InetSocketAddress) bound.channel().localAddress()).getPort());
  }

  void placeIn(LocalNetwork network) {
    this.network = network;
  }

  TrafficCap cap() {
    return cap;
  }

  void startAccepting() {
    Objects.requireNonNull(listener).config().setAutoRead(true);
  }

  /** Says the hello there. The outcome follows later. */
  void connect(Address address, Frame hello, Handshake.Outcome outcome) {
    if (cap.isReached()) {
      fail(outcome, TrafficCap.refusal());
      return;
    }
    Runnable resolve =
        () -> {
          List<InetSocketAddress> sockets = network.route(address);
          loop.executeWithHandshakes(() -> connect(sockets, hello, outcome));
        };
    if (NetUtil.isValidIpV4Address(address.host())) {
      resolve.run();
    } else {
      try {
        Thread.ofPlatform().daemon().name("quarry-resolver").start(resolve);
      } catch (OutOfMemoryError noThread) {
        fail(outcome, new IOException("no thread can be started", noThread));
      }
    }
  }

  private void connect(List<InetSocketAddress> sockets, Frame hello, Handshake.Outcome outcome) {
    if (sockets.isEmpty()) {
      loop.after(
          LinkRules.CONNECT_TIMEOUT_MS,
          () -> outcome.failed(new IOException("connection timed out")));
      return;
    }
    InetSocketAddress socket = sockets.getFirst();
    if (socket.isUnresolved()) {
      fail(outcome, new UnknownHostException("no address is known for " + socket.getHostString()));
      return;
    }
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop.handshakes())
            .channel(NioSocketChannel.class)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS, LinkRules.CONNECT_TIMEOUT_MS / sockets.size())
            .option(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(socket);
    attempt.addListener(_ ->
        loop.guard(() -> {
          if (attempt.isSuccess()) {
            greet(attempt.channel(), clientTls, outcome).speakFirst(hello);
          } else if (sockets.size() > 1) {
            connect(sockets.subList(1, sockets.size()), hello, outcome);
          } else {
            fail(outcome, new IOException(attempt.cause().getMessage(), attempt.cause()));
          }
        }));
  }

  private void fail(Handshake.Outcome outcome, IOException cause) {
    loop.execute(() -> loop.guard(() -> outcome.failed(cause)));
  }

  private Handshake greet(Channel channel, SslContext context, Handshake.Outcome outcome) {
    network.attach(channel);
    cap.applyTo(channel);
    return new Handshake(
        host, greeter, room, channel, context.newHandler(channel.alloc()), outcome);
  }

  private static SslContext build(SslContextBuilder builder) throws SSLException {
    return builder
        // There is no BoringSSL for some systems, such as Windows on ARM.
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
        .protocols("TLSv1.3")
        .trustManager(new AnyCertificate())
        .build();
  }
}
