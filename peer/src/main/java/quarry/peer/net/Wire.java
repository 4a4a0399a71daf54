package quarry.peer.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quarry.core.kernel.Monitor;
import quarry.model.Malformed;
import quarry.wire.Frame;

/** Frames in and out of one TLS socket, whoever is at the other end. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in channelInactive.
final class Wire extends SimpleChannelInboundHandler<ByteBuf> {
  /** Who reads the wire: the link, or whoever waits for a probe to end. */
  interface Reader {
    /** A packet came, and the frame that it completed, if any. */
    void read(@Nullable Frame frame);

    /** Called once. */
    void closed(IOException cause);
  }

  private final Channel channel;
  private final Loop loop;
  private final Monitor monitor;
  private final Outbox outbox;
  private final FrameDecoder decoder = new FrameDecoder(DirectRoom::new);
  private @Nullable Reader reader;
  private boolean flushDue;

  Wire(Channel channel, Loop loop, Monitor monitor, Outbox.Room room) {
    this.channel = channel;
    this.loop = loop;
    this.monitor = monitor;
    outbox = new Outbox(room);
  }

  void setReader(Reader reader) {
    this.reader = reader;
  }

  void startShortening() {
    outbox.startShortening();
  }

  FrameDecoder decoder() {
    return decoder;
  }

  InetSocketAddress local() {
    return (InetSocketAddress) channel.localAddress();
  }

  InetSocketAddress remote() {
    return (InetSocketAddress) channel.remoteAddress();
  }

  boolean hasLargeUnsent() {
    return outbox.hasLarge();
  }

  boolean hasUnsent() {
    return !outbox.isEmpty();
  }

  /** All that is sent in one turn of the loop leaves in one write. */
  void send(Frame frame) {
    if (reader == null || !outbox.add(frame)) {
      monitor.count("net_frames_dropped", 1);
      return;
    }
    monitor.count("net_frames_sent", 1);
    flushSoon();
  }

  /** Stops reading for a while, which slows the sender down and loses nothing. */
  void hold(long delayMs) {
    if (channel.config().isAutoRead()) {
      monitor.count("net_reads_held", 1);
      channel.config().setAutoRead(false);
      loop.after(delayMs, () -> channel.config().setAutoRead(true));
    }
  }

  /** Tells the other side why, and closes. */
  void refuse(Refused refused) {
    ByteBuffer packet =
        new Packets(Frame.newBuilder().setRefusal(refused.refusal()).build()).next();
    channel.writeAndFlush(Unpooled.wrappedBuffer(packet)).addListener(ChannelFutureListener.CLOSE);
    // In case the other side reads no more.
    loop.after(1000, channel::close);
    end(refused);
  }

  void closeAfterFlush(IOException cause) {
    flush();
    close(cause);
  }

  void close(IOException cause) {
    end(cause);
    channel.close();
  }

  private void end(IOException cause) {
    Reader last = reader;
    reader = null;
    outbox.clear();
    decoder.release();
    if (last != null) {
      loop.guard(() -> last.closed(cause));
    }
  }

  private void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      loop.execute(this::flush);
    }
  }

  /** Hands over only what the socket will take soon, so a later small frame can still get ahead. */
  private void flush() {
    flushDue = false;
    long bytes = 0;
    ByteBuf packet;
    while (channel.isWritable() && (packet = outbox.nextPacket()) != null) {
      bytes += packet.readableBytes();
      channel.write(packet);
    }
    channel.flush();
    monitor.count("net_bytes_sent", bytes);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable() && hasUnsent()) {
      // As a timer, which waits until the sockets have been read. A chain of tasks would not.
      loop.after(0, this::flush);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf packet) {
    Reader current = reader;
    if (current == null) {
      return;
    }
    monitor.count("net_bytes_received", packet.readableBytes());
    int header = packet.readInt();
    boolean wasSkipping = decoder.isSkipping();
    Frame frame =
        decoder.accept(
            header, packet.nioBuffer(packet.readerIndex(), FrameDecoder.bodyBytes(header)));
    if (decoder.isSkipping() && !wasSkipping) {
      monitor.count("net_frames_skipped", 1);
    }
    loop.guard(() -> current.read(frame));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(explain(cause, monitor));
  }

  static IOException explain(Throwable cause, Monitor monitor) {
    if (cause instanceof IOException broken) {
      return broken;
    }
    monitor.count("net_bad_bytes", 1);
    return new IOException(cause instanceof Malformed ? cause.getMessage() : "not Quarry", cause);
  }

  static IOException closedByOtherSide() {
    return new IOException("the other side closed the connection");
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end(closedByOtherSide());
  }
}
