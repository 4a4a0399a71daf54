package quarry.sim.payloads;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import quarry.core.identity.PeerId;
import quarry.model.Hash;
import quarry.sim.grid.Daemon.Terms;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.sim.grid.Host;
import quarry.sim.transport.TrafficKinds;
import quarry.sim.transport.Wired;
import quarry.sim.world.SimPayloads.Content;
import quarry.wire.Payload;

/**
 * Whole peers on simulated lines, who all want the same files at the same moment, and know only
 * their first holders. {@code main} takes settings such as {@code peers=1000,holders=1}.
 */
final class Swarm {
  private static final Hash JOB = new Hash(1, 2, 3, 4);

  int seed = 1;
  int peers = 100;
  int campuses = 12;
  int holders = 8;
  int mebibytes = 256;
  int fileKib = 256;
  int mbit = 50;

  /** Unless it is 0, the askers' lines are spread evenly from this up to {@code mbit}. */
  int slowestMbit;

  int natPercent;

  /** Unless it is 0, each asks for only so many files at once, in their order. */
  int readAhead;

  /** Each wants only one in so many of the files. */
  int oneIn = 1;

  Runnable halfWay = () -> {};

  /**
   * Times are in seconds, and bytes in copies of all files.
   *
   * @param linkS what one line of the mean speed takes for what one asker wants
   * @param wasted the share of the served bytes that nobody kept
   */
  record Result(
      double linkS,
      double medianS,
      double ninetyS,
      double lastS,
      int failed,
      double wasted,
      double crossingsPerCampus,
      double fromHolders,
      double relayed,
      double messagesPerPart) {}

  private final List<Double> doneS = new ArrayList<>();
  private int failed;

  public static void main(String[] runs) throws ReflectiveOperationException {
    for (String run : runs) {
      Swarm swarm = new Swarm();
      for (String setting : run.split(",", -1)) {
        String[] pair = setting.split("=", -1);
        Swarm.class.getDeclaredField(pair[0]).setInt(swarm, Integer.parseInt(pair[1]));
      }
      System.out.println(
          run + " " + swarm.run(swarm.grid()).toString().replaceAll("(\\.\\d{3})\\d+", "$1"));
    }
  }

  /** Not yet started. */
  Grid grid() {
    Grid grid = new Grid(seed, new Fleet(peers, campuses, 1, 1, 1));
    List<Host> hosts = grid.hosts();
    int open = peers - peers * natPercent / 100;
    for (int i = 0; i < peers; i++) {
      int speed =
          slowestMbit == 0 || i < holders ? mbit : slowestMbit + i * 7 % (mbit - slowestMbit + 1);
      hosts.get(i).connect(i < open ? Terms.dedicated(speed) : Terms.volunteer(speed, true));
      if (i >= open) {
        hosts.get(i).machine().setSteady(false);
        hosts
            .get(i)
            .daemon()
            .setFirstRelays(
                List.of(
                    hosts.get(i % open).machine().id(), hosts.get((i + 1) % open).machine().id()));
      }
    }
    return grid;
  }

  Result run(Grid grid) {
    grid.start();
    List<Host> first = grid.hosts().subList(0, holders);
    List<Content> files =
        IntStream.range(0, mebibytes * 1024 / fileKib)
            .mapToObj(i -> Content.synthetic(i, fileKib * 1024L))
            .toList();
    List<Payload> names = files.stream().map(Content::payload).toList();
    for (Host host : first) {
      files.forEach(host.machine().disk().payloads()::make);
      host.peer().payloads().holdFiles(JOB, names);
    }
    long[] messages = {0};
    grid.world()
        .network()
        .filter((_, _, message) -> {
          messages[0] += message.hasPayloads() ? 1 : 0;
          return true;
        });
    List<PeerId> sources = first.stream().map(host -> host.machine().id()).toList();
    int each = names.size() / oneIn;
    for (int i = holders; i < peers; i++) {
      int from = i / campuses % oneIn * each;
      new Reader(grid, grid.hosts().get(i), names.subList(from, from + each), sources).begin();
    }
    double bytes = mebibytes * 1048576.0;
    double linkS = bytes / oneIn * 8e-6 / (slowestMbit == 0 ? mbit : (mbit + slowestMbit) / 2.0);
    grid.world().after((long) (500 * linkS), halfWay);
    grid.world()
        .runUntil(() -> doneS.size() + failed == peers - holders, (long) (60_000 + 12_000 * linkS));
    double served = sum(grid.hosts(), "payloads_bytes_served");
    double kept = sum(grid.hosts(), "payloads_bytes_fetched");
    double relayed =
        (double)
            grid.hosts().stream()
                .mapToLong(
                    host -> Wired.bytes(host, (TrafficKinds.PASSED_ON + "payloads.answer")::equals))
                .sum();
    return new Result(
        linkS,
        quantile(0.5),
        quantile(0.9),
        quantile(1),
        failed,
        1 - kept / served,
        sum(grid.hosts(), "payloads_bytes_served_afar") / bytes / campuses,
        sum(first, "payloads_bytes_served") / bytes,
        relayed / 2 / bytes,
        (double) messages[0] / (kept / 1024 / Math.min(256, fileKib)));
  }

  int finished() {
    return doneS.size();
  }

  private double quantile(double share) {
    int rank = (int) Math.ceil(share * (peers - holders));
    return rank <= doneS.size() ? doneS.get(rank - 1) : Double.POSITIVE_INFINITY;
  }

  private static double sum(List<Host> hosts, String counter) {
    return (double) hosts.stream().mapToLong(host -> host.machine().monitor().value(counter)).sum();
  }

  private final class Reader {
    private final Grid grid;
    private final Host host;
    private final List<Payload> files;
    private final List<PeerId> sources;
    private final long startMs;
    private int asked;
    private int got;
    private boolean gaveUp;

    Reader(Grid grid, Host host, List<Payload> files, List<PeerId> sources) {
      this.grid = grid;
      this.host = host;
      this.files = files;
      this.sources = sources;
      startMs = grid.world().nowMs();
    }

    void begin() {
      for (int i = 0; i < Math.max(1, readAhead); i++) {
        ask(readAhead == 0 ? files.size() : 1);
      }
    }

    private void ask(int count) {
      if (asked == files.size()) {
        return;
      }
      asked += count;
      host.peer()
          .payloads()
          .fetchFiles(
              JOB,
              files.subList(asked - count, asked),
              sources,
              fetched -> {
                got += count;
                if (!fetched.missing().isEmpty() || gaveUp) {
                  failed += gaveUp ? 0 : 1;
                  gaveUp = true;
                } else if (got == files.size()) {
                  doneS.add((double) (grid.world().nowMs() - startMs) / 1000);
                } else {
                  ask(1);
                }
              });
    }
  }
}
