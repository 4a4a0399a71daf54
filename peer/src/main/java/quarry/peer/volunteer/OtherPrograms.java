package quarry.peer.volunteer;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;
import quarry.runtime.worker.CpuGauge;

/** The share of the machine's CPU that programs other than this peer and its workers just used. */
final class OtherPrograms implements DoubleSupplier {
  private final CpuGauge peer = new CpuGauge();
  private final DoubleSupplier workerCores;
  private long busyTicks;
  private long allTicks;

  OtherPrograms(DoubleSupplier workerCores) {
    this.workerCores = workerCores;
  }

  @Override
  public double getAsDouble() {
    double ownCores = peer.cores() + workerCores.getAsDouble();
    if (Platform.current() != Platform.LINUX) {
      var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      return Math.max(0, system.getCpuLoad() - ownCores / system.getAvailableProcessors());
    }
    // Under a CPU quota, the JDK gives the load and the cores of the peer's own cgroup.
    try {
      return fromProcStat(Files.readAllLines(Path.of("/proc/stat")), ownCores);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The first line has the ticks of all cores: user, nice, system, idle, waiting, and three more.
   */
  double fromProcStat(List<String> lines, double ownCores) {
    long[] ticks =
        Arrays.stream(lines.getFirst().split(" +", -1))
            .skip(1)
            .limit(8)
            .mapToLong(Long::parseLong)
            .toArray();
    long cores = lines.stream().filter(line -> line.startsWith("cpu")).count() - 1;
    long all = Arrays.stream(ticks).sum();
    long busy = all - ticks[3] - ticks[4];
    double load = allTicks == 0 ? 0 : (busy - busyTicks) / (double) Math.max(1, all - allTicks);
    busyTicks = busy;
    allTicks = all;
    return Math.max(0, load - ownCores / cores);
  }
}
