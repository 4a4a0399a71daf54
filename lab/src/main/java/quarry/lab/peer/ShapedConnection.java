package quarry.lab.peer;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import quarry.sim.world.Line;

/**
 * Holds one connection's bytes back, in order, for as long as its machine's line and its distance
 * would.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in channelInactive.
final class ShapedConnection extends ChannelDuplexHandler {
  /** A write up to this size does not queue behind other connections', as under fair queueing. */
  private static final int SMALL_BYTES = 4096;

  /** With more than this waiting for the line, the connection is not writable. */
  private static final int SEND_BUFFER_BYTES = 64 << 10;

  private static final int WRITABILITY_FLAG = 1;

  private final Line line;
  private final long delayUs;
  private final IntConsumer meter;
  private final Direction out = new Direction();
  private final Direction in = new Direction();
  private int unsentBytes;

  ShapedConnection(Line line, long delayUs, IntConsumer meter) {
    this.line = line;
    this.delayUs = delayUs;
    this.meter = meter;
  }

  @Override
  public void write(ChannelHandlerContext context, Object data, ChannelPromise written) {
    int bytes = ((ByteBuf) data).readableBytes();
    meter.accept(bytes);
    long leftUs;
    synchronized (line) {
      leftUs =
          bytes <= SMALL_BYTES ? line.sendSmall(nowUs(), bytes) : line.sendBulk(nowUs(), bytes);
    }
    out.at(leftUs + delayUs, context, () -> context.writeAndFlush(data, written));
    if (bytes > SMALL_BYTES) {
      addUnsent(context, bytes);
      schedule(context, leftUs, () -> addUnsent(context, -bytes));
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise closed) {
    out.at(nowUs(), context, () -> context.close(closed));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    int bytes = ((ByteBuf) data).readableBytes();
    meter.accept(bytes);
    long receivedUs;
    synchronized (line) {
      receivedUs = line.receive(nowUs(), bytes);
    }
    in.at(
        (bytes <= SMALL_BYTES ? nowUs() : receivedUs) + delayUs,
        context,
        () -> context.fireChannelRead(data).fireChannelReadComplete());
  }

  /** Netty takes the pipeline apart once the socket closes, so what is held must go on first. */
  @Override
  public void channelInactive(ChannelHandlerContext context) {
    while (in.runNext()) {}
    context.fireChannelInactive();
  }

  private void addUnsent(ChannelHandlerContext context, int bytes) {
    unsentBytes += bytes;
    ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
    if (buffer != null) {
      buffer.setUserDefinedWritability(WRITABILITY_FLAG, unsentBytes <= SEND_BUFFER_BYTES);
    }
  }

  /** A connection changes threads after its handshake, and a timer may be set before that. */
  private static void schedule(ChannelHandlerContext context, long dueUs, Runnable action) {
    Runnable onItsThread =
        () -> {
          EventLoop thread = context.channel().eventLoop();
          if (thread.inEventLoop()) {
            action.run();
          } else {
            thread.execute(action);
          }
        };
    context.executor().schedule(onItsThread, dueUs - nowUs(), MICROSECONDS);
  }

  private static long nowUs() {
    return System.nanoTime() / 1000;
  }

  private static final class Direction {
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private long lastUs;

    boolean runNext() {
      Runnable next = waiting.poll();
      if (next != null) {
        next.run();
      }
      return next != null;
    }

    /** Each timer runs the oldest action, since timers that are due together may swap places. */
    void at(long dueUs, ChannelHandlerContext context, Runnable action) {
      lastUs = Math.max(lastUs, dueUs);
      if (waiting.isEmpty() && lastUs <= nowUs()) {
        action.run();
      } else {
        waiting.add(action);
        schedule(context, lastUs, this::runNext);
      }
    }
  }
}
