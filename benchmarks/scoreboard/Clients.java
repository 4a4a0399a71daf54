import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import quarry.core.client.JobStatus;
import quarry.model.Hash;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.JobJson;
import quarry.peer.client.KnownPeers;
import quarry.peer.client.Ticket;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;
import quarry.runtime.job.RefusedJob;

/**
 * Many researchers' clients in one process, for crowd.py. It judges nothing.
 *
 * <p>A line of the plan has, between tabs, the milliseconds until a job is due, a profile, a source
 * file and the job's arguments. It prints "go" when the clock starts, and then "JOB WHAT [TEXT]",
 * where JOB counts the plan's lines from 0. A line on standard input has every ended job read
 * again, through other peers.
 */
final class Clients {
  private static final Duration FOLLOW = Duration.ofSeconds(30);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private record Researcher(GridClient client, GridClient witness) {}

  private record Order(int number, Duration due, Researcher researcher, Draft draft) {}

  private final Map<String, Researcher> researchers = new ConcurrentHashMap<>();
  private final Map<Order, Hash> ended = new ConcurrentHashMap<>();

  void main(String[] args) throws IOException, RefusedJob {
    List<String> plan = Files.readAllLines(Path.of(args[0]));
    Order[] orders = new Order[plan.size()];
    for (int number = 0; number < orders.length; number++) {
      List<String> words = List.of(plan.get(number).split("\t"));
      JobPackage job =
          JobPackage.prepare(
              Path.of(words.get(2)), words.subList(3, words.size()), List.of(), Path.of(args[1]));
      orders[number] =
          new Order(
              number,
              Duration.ofMillis(Long.parseLong(words.get(0))),
              researchers.computeIfAbsent(words.get(1), Clients::open),
              Draft.of(job, "job " + number, Draft.DEFAULT_COLLUSION));
    }
    IO.println("go");
    for (Order order : orders) {
      start(order, () -> see(order));
    }
    while (IO.readln() != null) {
      ended.forEach((order, id) ->
          start(order, () -> tell(order, "again", end(order.researcher().witness(), id))));
    }
    System.exit(0);
  }

  private static Researcher open(String folder) {
    try {
      Profile profile = Profile.open(Path.of(folder));
      return new Researcher(
          new GridClient(profile, KnownPeers.gateways(profile)),
          GridClient.only(profile, KnownPeers.gateways(profile).reversed()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void see(Order order) throws IOException, InterruptedException {
    Thread.sleep(order.due());
    Hash id = save(order);
    tell(order, "saved", id);
    String end = end(order.researcher().client(), id);
    ended.put(order, id);
    tell(order, "end", end);
  }

  private static Hash save(Order order) throws IOException, InterruptedException {
    GridClient client = order.researcher().client();
    Ticket ticket = null;
    while (true) {
      try {
        ticket = ticket == null ? client.sign(order.draft()) : ticket;
        return client.retry(ticket);
      } catch (GridException.Busy busy) {
        ticket = null;
        Thread.sleep(busy.retryAfter());
      } catch (GridException.NoAnswer _) {
        Thread.sleep(PAUSE);
      }
    }
  }

  /** The state and the value, or "denied" if the grid says that there is no such job. */
  private static String end(GridClient client, Hash id) throws IOException, InterruptedException {
    while (true) {
      try {
        JobStatus status = client.result(id, FOLLOW);
        if (status.chain().hasEnded()) {
          Map<String, Object> end = JobJson.result(status);
          return end.get("state") + " " + end.get("value");
        }
      } catch (GridException.Refused _) {
        return "denied";
      } catch (GridException.NoAnswer _) {
        Thread.sleep(PAUSE);
      }
    }
  }

  private static void start(Order order, Action action) {
    Thread.ofPlatform()
        .start(() -> {
          try {
            action.run();
          } catch (IOException | InterruptedException | RuntimeException e) {
            tell(order, "error", e.toString().replace('\n', ' '));
          }
        });
  }

  private static void tell(Order order, String what, Object text) {
    IO.println(order.number() + " " + what + " " + text);
  }

  private interface Action {
    void run() throws IOException, InterruptedException;
  }
}
