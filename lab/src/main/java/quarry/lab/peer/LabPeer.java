package quarry.lab.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.core.identity.Signer;
import quarry.core.kernel.Env;
import quarry.core.kernel.Workers;
import quarry.lab.records.Entry;
import quarry.lab.records.Stock;
import quarry.lab.script.Conduct;
import quarry.peer.Daemon;
import quarry.peer.DaemonOptions;
import quarry.peer.Hooks;
import quarry.peer.disk.PayloadFiles;
import quarry.peer.keys.Address;
import quarry.peer.keys.Profile;
import quarry.peer.net.LocalNetwork;
import quarry.runtime.worker.HeapTrimmer;
import quarry.sim.faults.Misconduct;
import quarry.sim.liars.FalseGateway;
import quarry.sim.liars.Liar;
import quarry.sim.liars.Lie;
import quarry.sim.liars.Plot;
import quarry.sim.scenarios.fleet.Role;
import quarry.sim.world.Costs;
import quarry.sim.world.SimInputs;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;
import quarry.wire.Payload;

/**
 * A real peer that records what it does and misbehaves to order. The lab that started it names
 * faults on its standard input, and it ends when that closes, so that none outlives its lab.
 */
public final class LabPeer implements Hooks {
  /**
   * What the lab tells a new peer.
   *
   * @param quirk liars with the same one give the same wrong answers
   * @param networkMap that of a {@link ShapedNetwork}, or null for the network as it is
   */
  public record Options(
      Path folder,
      Address listen,
      int slots,
      boolean waiting,
      Path records,
      long quirk,
      @Nullable Path networkMap,
      List<String> workerFlags) {
    public List<String> toArgs() {
      return Stream.concat(
              Stream.of(
                  folder, listen, slots, waiting, records, quirk, Objects.toString(networkMap, "")),
              workerFlags.stream())
          .map(Object::toString)
          .toList();
    }

    static Options parse(String[] args) {
      return new Options(
          Path.of(args[0]),
          Address.parse(args[1]),
          Integer.parseInt(args[2]),
          Boolean.parseBoolean(args[3]),
          Path.of(args[4]),
          Long.parseLong(args[5]),
          args[6].isEmpty() ? null : Path.of(args[6]),
          List.of(args).subList(7, args.length));
    }
  }

  /** The faults that a peer injects itself. Each is a line, with one argument. */
  public enum Cue {
    /** The warm-up is over: behave as this {@link Conduct} says. */
    BEHAVE,
    /** Take the key in this profile's folder as an accomplice's. */
    PLOT,
    /** By this many milliseconds. */
    DELAY,
    /** So many campuses from the others; with none, the cut heals. */
    CUT,
    /** To this address. */
    ROAM,
    /** With true, hand over as before a sleep. With false, wake. */
    DOZE,
    /** Hang for good, after sending so many messages with a keeper's vote. */
    HANG_WHILE_VOTING,
    /** Write its {@link Stock} to this file. */
    TAKE_STOCK;

    public void give(Process peer, String argument) throws IOException {
      peer.getOutputStream().write((this + " " + argument + "\n").getBytes(UTF_8));
      peer.getOutputStream().flush();
    }
  }

  private final Options options;
  private final Recorder recorder;
  private final FaultyNetwork network = new FaultyNetwork();
  private final @Nullable ShapedNetwork shaped;
  private final CompletableFuture<PayloadFiles> payloads = new CompletableFuture<>();
  private volatile Conduct conduct = Conduct.HONEST;
  private @Nullable Stocktaker stocktaker;
  private @Nullable FalseGateway falseGateway;

  /** Its own, and its accomplices'. */
  private final List<Signer> keys = new CopyOnWriteArrayList<>();

  private LabPeer(Options options) throws IOException {
    this.options = options;
    recorder = new Recorder(options.records());
    Path map = options.networkMap();
    shaped = map == null ? null : new ShapedNetwork(map, options.listen());
  }

  /** It halts however it ends, since other threads would keep a peer alive that does nothing. */
  public static void main(String[] args) {
    HeapTrimmer.start();
    try {
      new LabPeer(Options.parse(args)).run();
    } catch (IOException | RuntimeException | Error e) {
      e.printStackTrace();
      // The lab shows the last line.
      System.err.println(e.getMessage());
    } finally {
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
      Runtime.getRuntime().halt(0);
    }
  }

  private void run() throws IOException {
    DaemonOptions dedicated = DaemonOptions.dedicated(options.listen(), options.slots());
    Daemon daemon = Daemon.start(options.folder(), dedicated.with(this));
    payloads.complete(daemon.payloadFiles());
    daemon.call(peer -> {
      network.watch(peer.membership().members());
      recorder.watch(peer.work(), daemon.metrics(), shaped);
      return peer;
    });
    MetricsLog.start(daemon.metrics(), Path.of(options.records() + ".metrics"));
    BufferedReader cues = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = cues.readLine(); line != null; line = cues.readLine()) {
      String[] words = line.split(" ", 2);
      switch (Cue.valueOf(words[0])) {
        case BEHAVE -> conduct = Conduct.parse(words[1]);
        case PLOT -> keys.add(Profile.open(Path.of(words[1])).signer());
        case DELAY -> network.delay(Long.parseLong(words[1]));
        case CUT -> network.cut(Integer.parseInt(words[1]));
        case ROAM -> daemon.moveTo(Address.parse(words[1]));
        case DOZE ->
            daemon.execute(
                Boolean.parseBoolean(words[1])
                    ? peer -> peer.doze(() -> {})
                    : peer -> peer.wake(options.slots()));
        case HANG_WHILE_VOTING ->
            daemon.execute(_ -> network.muteAfterVotes(Integer.parseInt(words[1]), this::hang));
        case TAKE_STOCK ->
            daemon.call(_ -> requireNonNull(stocktaker).take()).write(Path.of(words[1]));
      }
    }
  }

  /** Takes the peer's thread for good, with its sockets open. */
  private void hang() {
    recorder.write(new Entry.Stop(Entry.nowUs(), false));
    new Semaphore(0).acquireUninterruptibly();
  }

  private Workers waitingWorkers(Env env) {
    SimInputs inputs = new SimInputs(payload -> payloads.join().has(payload), this::read);
    return shaped == null
        ? new WaitingWorkers(env, 1, Costs.LIGHT, inputs, (_, _) -> {})
        : new WaitingWorkers(
            env, shaped.seat().speed(), Costs.MEASURED, inputs, recorder::noteLeaves);
  }

  private ByteString read(Payload payload) {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(payload.getSize()));
    try {
      payloads.join().read(payload, 0, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteString.copyFrom(bytes.array());
  }

  @Override
  public LocalNetwork localNetwork() {
    return shaped == null ? LocalNetwork.REAL : shaped;
  }

  @Override
  public boolean countsOwnMachine() {
    return shaped != null;
  }

  @Override
  public boolean findsOwnAddress() {
    return shaped != null && shaped.seat().role() != Role.DEDICATED;
  }

  @Override
  public boolean mayBeSteady() {
    return shaped == null || shaped.seat().role().isSteady();
  }

  @Override
  public Env wrap(Env env) {
    Workers cores = options.waiting() ? waitingWorkers(env) : env.workers();
    stocktaker = new Stocktaker(cores, env.disk());
    Workers recorded = recorder.wrap(stocktaker, env.clock());
    Env slowed =
        env.withNetwork(recorder.wrap(network.wrap(env)))
            .withWorkers(
                Misconduct.workers(
                    new FalseClaims(recorded, () -> conduct.lie() != null),
                    new FalseSearches(
                        () -> conduct.lie(),
                        new Misbehaviour(() -> conduct, recorded, env),
                        env.monitor())));
    keys.add(env.signer());
    Plot plot = new Plot(options.quirk(), keys);
    falseGateway = new FalseGateway(env, plot);
    Env lying = Liar.wrap(slowed, plot, lie -> conduct.lie() == lie);
    return lying.withNetwork(env.network().sendingBy(lying.network()));
  }

  @Override
  public void serve(
      ClientRequest request, Consumer<ClientReply> reply, Consumer<Consumer<ClientReply>> peer) {
    if (conduct.lie() == Lie.FALSE_GATEWAY) {
      requireNonNull(falseGateway).serve(request, reply, peer);
    } else {
      peer.accept(reply);
    }
  }

  @Override
  public List<String> workerFlags() {
    return options.workerFlags();
  }
}
