package quarry.lab.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import quarry.cli.grid.LocalGrid;
import quarry.lab.peer.LabPeer;
import quarry.lab.peer.ShapedNetwork;
import quarry.lab.records.Entry;
import quarry.lab.records.Stock;
import quarry.lab.script.Script;
import quarry.lab.script.Setup;
import quarry.model.Hash;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Profile;

/** The peers that this machine runs. */
public final class Fleet implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  final Setup setup;
  final Script script;
  final Layout layout;
  final Roll roll;
  final Path records;
  final Path networkMap;
  final List<Machine> machines = new ArrayList<>();
  private volatile int cutOff;
  private volatile boolean closed;

  public Fleet(Setup setup, Script script, Layout layout, Roll roll, Path scratch, Path records) {
    this.setup = setup;
    this.script = script;
    this.layout = layout;
    this.roll = roll;
    this.records = records;
    networkMap = scratch.resolve("network-map");
    for (int peer = 0; peer < setup.peers(); peer++) {
      if (layout.isHere(peer)) {
        machines.add(new Machine(this, peer, script.conductOf(peer), scratch));
      }
    }
  }

  /** Starts the peers, and returns when each of them knows the whole fleet. */
  public void start(Instant deadline) throws IOException, InterruptedException {
    admitClones();
    if (!script.seats().isEmpty()) {
      ShapedNetwork.writeMap(networkMap, layout, script.seats());
    }
    // Too many JVMs at once starve each other until their handshakes time out.
    int atOnce = Math.max(8, Runtime.getRuntime().availableProcessors());
    for (int i = 0; i < machines.size(); i++) {
      if (i >= atOnce) {
        await(machines.get(i - atOnce), 0, deadline);
      }
      machines.get(i).start();
    }
    for (Machine machine : machines) {
      await(machine, steadyPeers(), deadline);
    }
  }

  public int steadyPeers() {
    return (int) IntStream.range(0, setup.peers()).filter(script::isSteady).count();
  }

  /** Until now every peer is honest, so that no liar is caught during the warm-up. */
  public void begin() throws IOException {
    for (Machine liar : liars()) {
      for (Machine other : liars()) {
        if (setup.liarsPlot() && other.index != liar.index) {
          liar.cue(LabPeer.Cue.PLOT, other.folder.toString());
        }
      }
    }
    for (Machine machine : machines) {
      machine.begin();
    }
  }

  /** Peers that stopped with no fault to account for it. */
  public List<String> deaths() throws IOException {
    List<String> deaths = new ArrayList<>();
    for (Machine machine : machines) {
      machine.death().ifPresent(deaths::add);
    }
    return deaths;
  }

  public Stock stockOf(int peer) throws IOException, InterruptedException {
    return machine(peer).stock();
  }

  /** The steps of the job that the peer has run so far. */
  public List<Entry.Run> runsOf(int peer, Hash job) throws IOException {
    return machine(peer).runsOf(job);
  }

  public Contact contactOf(int peer) {
    return new Contact(machine(peer).address(), null);
  }

  @Override
  public void close() throws IOException, InterruptedException {
    closed = true;
    for (Machine machine : machines) {
      machine.kill();
    }
  }

  Machine machine(int peer) {
    return machines.get(peer / layout.shares());
  }

  boolean isClosed() {
    return closed;
  }

  int cutOff() {
    return cutOff;
  }

  void cut(int campuses) throws IOException {
    cutOff = campuses;
    for (Machine machine : machines) {
      machine.cue(LabPeer.Cue.CUT, "" + campuses);
    }
  }

  private List<Machine> liars() {
    return machines.stream().filter(it -> script.conductOf(it.index).lie() != null).toList();
  }

  private void admitClones() throws IOException {
    if (setup.oneOwner() && !liars().isEmpty()) {
      int first = liars().getFirst().index;
      Invitation invitation = roll.invite(Roll.ownerName(first, 0), setup.campusOf(first), false);
      for (Machine clone : liars()) {
        invitation.join(clone.folder);
      }
    }
  }

  void await(Machine machine, int members, Instant deadline)
      throws IOException, InterruptedException {
    Profile profile = Profile.open(machine.folder);
    long known;
    while ((known = LocalGrid.steadyPeersKnown(profile, contactOf(machine.index))) < members) {
      Optional<String> death = machine.death();
      if (death.isPresent()) {
        throw new IOException(death.get());
      }
      if (Instant.now().isAfter(deadline)) {
        throw new IOException(
            "peer %d came to know only %d of the %d peers"
                .formatted(machine.index, Math.max(0, known), members));
      }
      Thread.sleep(POLL);
    }
  }
}
