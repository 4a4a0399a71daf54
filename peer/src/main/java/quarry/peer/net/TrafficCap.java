package quarry.peer.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import quarry.core.transport.TrafficUse;

/**
 * Counts the bytes between a peer and other machines, TLS included, and lets none pass beyond a
 * ceiling. To the protocols that is an outage of the network, which they already survive.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in channelInactive.
public final class TrafficCap extends ChannelDuplexHandler {
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile long ceilingBytes = Long.MAX_VALUE;
  private volatile boolean countsOwnMachine;

  /** In and out, since the start. For any thread. */
  public long usedBytes() {
    return usedBytes.get();
  }

  /** What {@link #usedBytes} may rise to. For any thread. */
  public void setCeilingBytes(long ceilingBytes) {
    this.ceilingBytes = ceilingBytes;
  }

  /** What may still pass today. */
  public long spareBytes() {
    return ceilingBytes - usedBytes.get();
  }

  TrafficUse use(long bytesPerDay) {
    return new TrafficUse(usedBytes.get(), ceilingBytes, bytesPerDay);
  }

  public boolean isReached() {
    return usedBytes.get() >= ceilingBytes;
  }

  /** For tests, whose other machines are this one. */
  public void countOwnMachine() {
    countsOwnMachine = true;
  }

  /** What stays inside this machine costs its volunteer nothing. */
  void applyTo(Channel channel) {
    InetAddress other = ((InetSocketAddress) channel.remoteAddress()).getAddress();
    InetAddress own = ((InetSocketAddress) channel.localAddress()).getAddress();
    if (countsOwnMachine || !(other.isLoopbackAddress() || other.equals(own))) {
      channel.pipeline().addLast(this);
    }
  }

  static IOException refusal() {
    return new IOException("today's limit on traffic is reached");
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    if (admits(context, (ByteBuf) data)) {
      context.fireChannelRead(data);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object data, ChannelPromise written) {
    if (admits(context, (ByteBuf) data)) {
      context.write(data, written);
    } else {
      written.tryFailure(refusal());
    }
  }

  private boolean admits(ChannelHandlerContext context, ByteBuf data) {
    if (isReached()) {
      data.release();
      // Later, so that the link does not end in the middle of its own write.
      context.executor().execute(context::close);
      return false;
    }
    usedBytes.addAndGet(data.readableBytes());
    return true;
  }
}
