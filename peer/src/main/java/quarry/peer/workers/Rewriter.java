package quarry.peer.workers;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.peer.disk.PayloadFiles;
import quarry.wire.Blob;
import quarry.wire.FromWorker;
import quarry.wire.Rewriting;
import quarry.wire.ToWorker;

/**
 * The one process that rewrites jobs' classes for all of this release's workers. It only saves
 * time: a worker that gets an empty answer does the work itself. So the process is ended whenever a
 * jar takes too long, and that jar has then cost the others no more than this process saves them.
 * Used on the peer's thread, but for {@link #close} and {@link #busyCores}. See
 * journal/cheap-starts.md.
 */
final class Rewriter {
  static final int MAX_TICKS = 20;

  /** Its heap is this part of the workers'. */
  private static final int HEAP_PART = 8;

  private static final int LEAST_HEAP_MIB = 48;

  private static final int MAX_ORDER_BYTES = 1 << 20;

  private record Order(Blob code, long dueTick, Consumer<ByteString> answer) {}

  private final ProcessWorkers.Options options;
  private final Executor peerThread;
  private final PayloadFiles files;
  private final Map<Long, Order> orders = new HashMap<>();
  private volatile @Nullable WorkerPipe pipe;
  private volatile boolean closed;
  private volatile double busyCores;
  private long lastId;
  private long ticks;

  Rewriter(ProcessWorkers.Options workers, Executor peerThread, PayloadFiles files) {
    int heapMiB = Math.max(LEAST_HEAP_MIB, workers.heapMiB() / HEAP_PART);
    options = new ProcessWorkers.Options(heapMiB, List.of(), workers.niceness());
    this.peerThread = peerThread;
    this.files = files;
  }

  /** Starts the process if there is none, so that it is ready when a new worker is. */
  Rewriter start() {
    var _ = running();
    return this;
  }

  private WorkerPipe running() {
    WorkerPipe running = pipe;
    if (running == null) {
      running =
          new WorkerPipe(
              ChildJvm::rewriter, options, peerThread, files, this::receive, _ -> died());
      pipe = running;
    }
    if (closed) {
      running.kill();
    }
    return running;
  }

  /** Answers once. */
  void rewrite(Blob code, Rewriting rewriting, Consumer<ByteString> answer) {
    if (rewriting.getSerializedSize() > MAX_ORDER_BYTES) {
      answer.accept(ByteString.EMPTY);
      return;
    }
    orders.put(++lastId, new Order(code, ticks + MAX_TICKS, answer));
    ToWorker.Define.Builder define =
        ToWorker.Define.newBuilder().setProgram(lastId).setCodeBytes((int) code.getSize());
    running().send(ToWorker.newBuilder().setDefine(define.setRewriting(rewriting)));
  }

  /** Call it each second. */
  void tick(boolean hasWorkers) {
    ticks++;
    if (!hasWorkers || orders.values().stream().anyMatch(order -> order.dueTick <= ticks)) {
      kill();
    }
  }

  double busyCores() {
    return busyCores;
  }

  void close() {
    closed = true;
    kill();
  }

  private void kill() {
    WorkerPipe running = pipe;
    if (running != null) {
      running.kill();
    }
  }

  private void receive(FromWorker message) {
    if (message.hasBusyCores()) {
      busyCores = message.getBusyCores();
    } else if (message.hasNeed()) {
      Order order = orders.get(message.getNeed().getProgram());
      running().sendChunk(message.getNeed(), order == null ? null : order.code);
    } else if (message.hasRewritten()) {
      Order order = orders.remove(message.getRewritten().getProgram());
      if (order != null) {
        order.answer.accept(message.getRewritten().getData());
      }
    }
  }

  private void died() {
    pipe = null;
    busyCores = 0;
    List<Order> lost = List.copyOf(orders.values());
    orders.clear();
    lost.forEach(order -> order.answer.accept(ByteString.EMPTY));
  }
}
