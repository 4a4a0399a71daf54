package quarry.cli.grid;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import quarry.cli.Patience;
import quarry.cli.Problem;
import quarry.cli.Quarry;
import quarry.core.identity.Identity;
import quarry.peer.client.GridException;
import quarry.peer.disk.FolderLock;
import quarry.peer.http.Access;
import quarry.peer.http.WebServer;
import quarry.peer.keys.Address;
import quarry.peer.keys.Contact;
import quarry.peer.keys.Cooperative;
import quarry.peer.keys.Invitation;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;
import quarry.peer.keys.Profile;
import quarry.peer.net.ClientConnection;
import quarry.peer.volunteer.Windows;
import quarry.wire.ClientRequest;
import quarry.wire.PeerListing;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** Peer processes on loopback, each of its own owner, and the folder that describes them. */
public final class LocalGrid {
  public static final int MAX_PEERS = 2000;

  private static final int CAMPUSES = 4;
  private static final int FIRST_CONTACTS = 16;
  private static final Duration MEMBERSHIP = Duration.ofDays(3650);
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration ANSWER_TIME = Duration.ofSeconds(10);
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(SerializationFeature.INDENT_OUTPUT).build();

  /** One row of peers.json. */
  public record Entry(long pid, String address, String data, int slots) {
    /**
     * A process ID may since have gone to another program, so its arguments must match too. Windows
     * does not tell them, and there the folder's lock must do.
     */
    Optional<ProcessHandle> process() {
      return ProcessHandle.of(pid)
          .filter(it ->
              Windows.isThisSystem()
                  ? FolderLock.isHeld(Path.of(data))
                  : List.of(it.info().arguments().orElse(new String[0])).contains(data));
    }
  }

  private final Path dir;
  private final List<Entry> peers;
  private final Ports ports = new Ports();
  private boolean isCopy;

  private LocalGrid(Path dir, List<Entry> peers) {
    this.dir = dir.toAbsolutePath().normalize();
    this.peers = new ArrayList<>(peers);
  }

  public static LocalGrid open(Path dir) throws IOException {
    Path file = dir.resolve("peers.json");
    if (!Presence.exists(file)) {
      throw Problem.usage(dir + " holds no grid; `quarry grid up` makes one");
    }
    try {
      LocalGrid grid =
          new LocalGrid(dir, List.of(JSON.readValue(PrivateFiles.read(file), Entry[].class)));
      grid.disownOriginals();
      return grid;
    } catch (JacksonException e) {
      throw Problem.usage(file + " is damaged: " + e.getOriginalMessage());
    }
  }

  /** In a copy of a grid's folder, peers.json names the processes of the original. */
  private void disownOriginals() throws IOException {
    for (int i = 0; i < peers.size(); i++) {
      Entry peer = peers.get(i);
      Path home = Path.of(peer.data()).resolveSibling("");
      if (Files.exists(home) && !Files.isSameFile(home, dir)) {
        isCopy = true;
        peers.set(i, new Entry(0, peer.address(), data(i).toString(), peer.slots()));
      }
    }
  }

  /** Makes a grid, or starts a stopped one again, and returns when it takes jobs. */
  public static LocalGrid up(Path dir, int size, int slots)
      throws IOException, InterruptedException {
    LocalGrid grid =
        Presence.exists(dir.resolve("peers.json")) ? open(dir) : create(dir, size, slots);
    if (grid.peers.stream().anyMatch(peer -> peer.process().isPresent())) {
      throw Problem.usage("the grid in " + dir + " is running; `quarry grid down` stops it");
    }
    grid.requireNoCopyRuns();
    if (grid.peers.size() != size) {
      throw Problem.usage(
          "%s holds a grid of %d peers; ask for as many, or use another folder"
              .formatted(dir, grid.peers.size()));
    }
    grid.peers.replaceAll(peer -> new Entry(0, peer.address(), peer.data(), slots));
    try {
      grid.launch(IntStream.range(0, size).boxed().toList());
      List<Integer> members = grid.unrevoked();
      for (int index : members) {
        grid.awaitPeer(index, members.size());
      }
      return grid;
    } catch (IOException | RuntimeException e) {
      grid.down();
      throw e;
    }
  }

  private List<Integer> unrevoked() throws IOException {
    Cooperative cooperative = Cooperative.open(cooperative());
    List<Integer> indexes = new ArrayList<>();
    for (int i = 0; i < peers.size(); i++) {
      Identity peer = Profile.open(data(i)).identity();
      if (!cooperative.isRevoked(peer.owner().bytes())
          && !cooperative.isRevoked(peer.peer().key().bytes())) {
        indexes.add(i);
      }
    }
    return indexes;
  }

  /** It has the same keys and addresses, so the two would become one grid. */
  private void requireNoCopyRuns() throws IOException {
    Profile member = Profile.open(researcher());
    for (Contact peer : member.contacts()) {
      if (!Ports.isFree(peer.address()) && steadyPeersKnown(member, peer) >= 0) {
        throw Problem.usage("a copy of this grid is running at " + peer + "; stop it first");
      }
    }
  }

  private static LocalGrid create(Path dir, int size, int slots) throws IOException {
    LocalGrid grid = new LocalGrid(dir, List.of());
    Cooperative cooperative =
        Cooperative.create(grid.cooperative(), "local grid", it -> SmallCharter.fit(it, size));
    invite(cooperative, "researcher", 0).join(grid.researcher());
    for (int i = 0; i < size; i++) {
      grid.peers.add(new Entry(0, grid.ports.next().toString(), grid.data(i).toString(), slots));
    }
    grid.save();
    return grid;
  }

  /** Starts one peer again, as a new machine of the same owner if its folder is gone. */
  public Entry start(int index) throws IOException, InterruptedException {
    if (index < 0 || index >= peers.size()) {
      throw Problem.usage("--peer must be from 0 to " + (peers.size() - 1));
    }
    // A peer that was killed a moment ago may still be dying.
    if (!awaitExit(peers.get(index), Duration.ofSeconds(2))) {
      throw Problem.usage("peer " + index + " is running, as process " + peers.get(index).pid());
    }
    if (isCopy) {
      requireNoCopyRuns();
    }
    launch(List.of(index));
    awaitPeer(index, 0);
    return peers.get(index);
  }

  /** Kills the peers: with all of them going, there is nobody to hand anything over to. */
  public int down() throws IOException, InterruptedException {
    List<ProcessHandle> running = peers.stream().flatMap(peer -> peer.process().stream()).toList();
    running.forEach(JavaProcess::kill);
    for (Entry peer : peers) {
      awaitExit(peer, PATIENCE);
    }
    return running.size();
  }

  /** Adds a liar, which is not in peers.json, and returns when it has joined. */
  public void admit(DemoLiar liar) throws IOException, InterruptedException {
    admit("liar", liar);
  }

  /** Each name is another member. */
  public void admit(String name, DemoLiar liar) throws IOException, InterruptedException {
    Profile profile = invite(Cooperative.open(cooperative()), name, 0).join(dir.resolve(name));
    liar.start(profile.folder(), ports.next());
    awaitPeer(0, peers.size() + 1);
  }

  public List<Entry> peers() {
    return List.copyOf(peers);
  }

  public Path researcher() {
    return dir.resolve("researcher");
  }

  private Path cooperative() {
    return dir.resolve("cooperative");
  }

  private Path httpFolder(int index) {
    return index == 0 ? researcher() : data(index);
  }

  /** Not what peers.json says, since the folder may have moved. */
  private Path data(int index) {
    return dir.resolve("peer-" + index);
  }

  private Path log(int index) {
    return dir.resolve("logs").resolve("peer-" + index + ".log");
  }

  private void launch(List<Integer> indexes) throws IOException {
    for (int index : indexes) {
      Entry peer = peers.get(index);
      if (!Ports.isFree(Address.parse(peer.address()))) {
        peers.set(index, new Entry(0, ports.next().toString(), peer.data(), peer.slots()));
      }
    }
    List<Contact> contacts =
        peers.stream().limit(FIRST_CONTACTS).map(peer -> Contact.parse(peer.address())).toList();
    Cooperative cooperative = Cooperative.open(cooperative());
    cooperative.setContacts(contacts);
    Profile.open(researcher()).setContacts(contacts);
    for (int index : indexes) {
      Entry peer = peers.get(index);
      Path data = data(index);
      Profile profile =
          Profile.exists(data)
              ? Profile.open(data)
              : invite(cooperative, "owner-" + index, index).join(data);
      profile.setContacts(contacts);
      List<String> args =
          new ArrayList<>(
              List.of(
                  "peer",
                  "--profile",
                  data.toString(),
                  "--listen=" + peer.address(),
                  "--slots=" + peer.slots(),
                  "--dedicated"));
      if (index == 0) {
        // So that scripts and commands see the same jobs.
        args.add("--http-for=" + researcher());
      }
      Path served = httpFolder(index);
      String refusal = "another peer serves HTTP for " + served + "; restart it with --no-http";
      try (var _ = FolderLock.acquire(served, WebServer.LOCK_FILE_NAME, refusal)) {
        Files.deleteIfExists(served.resolve(Access.TOKEN_FILE_NAME));
      }
      Process process = JavaProcess.forPeer(Quarry.class, args, log(index)).start();
      peers.set(index, new Entry(process.pid(), peer.address(), data.toString(), peer.slots()));
      save();
    }
  }

  private static Invitation invite(Cooperative cooperative, String name, int index)
      throws IOException {
    return cooperative.invite(
        name, "campus-" + index % CAMPUSES, true, Instant.now().plus(MEMBERSHIP));
  }

  /** Waits until the peer listens, and knows of that many steady peers. */
  private void awaitPeer(int index, int members) throws IOException, InterruptedException {
    Entry peer = peers.get(index);
    Profile profile = Profile.open(data(index));
    Path token = httpFolder(index).resolve(Access.TOKEN_FILE_NAME);
    Patience.Condition joined =
        () -> {
          if (ProcessHandle.of(peer.pid()).isEmpty()) {
            throw new IOException(
                "peer " + index + " stopped: " + JavaProcess.lastWords(log(index)));
          }
          return Files.exists(token)
              && steadyPeersKnown(profile, Contact.parse(peer.address())) >= members;
        };
    if (!Patience.await(PATIENCE, joined)) {
      throw new GridException.NoAnswer("peer " + index + " did not join; see " + log(index));
    }
  }

  /** Returns -1 if the peer does not answer. */
  public static long steadyPeersKnown(Profile profile, Contact peer) {
    ClientRequest request =
        ClientRequest.newBuilder()
            .setListPeers(ClientRequest.ListPeers.getDefaultInstance())
            .build();
    try (ClientConnection connection = ClientConnection.open(profile, peer, ANSWER_TIME)) {
      return connection.call(request, ANSWER_TIME).getPeers().getListingsList().stream()
          .filter(PeerListing::getSteady)
          .count();
    } catch (IOException e) {
      return -1;
    }
  }

  private static boolean awaitExit(Entry peer, Duration limit)
      throws IOException, InterruptedException {
    return Patience.await(limit, () -> peer.process().isEmpty());
  }

  private void save() throws IOException {
    PrivateFiles.write(dir.resolve("peers.json"), JSON.writeValueAsString(peers) + "\n");
  }
}
