package quarry.peer.volunteer;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.DoubleSupplier;
import quarry.runtime.worker.CpuGauge;

/** The share of the machine's CPU that programs other than this peer and its workers just used. */
final class OtherPrograms implements DoubleSupplier {
  private final CpuGauge peer = new CpuGauge();
  private final DoubleSupplier workerCores;

  OtherPrograms(DoubleSupplier workerCores) {
    this.workerCores = workerCores;
  }

  @Override
  public double getAsDouble() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    double ownCores = peer.cores() + workerCores.getAsDouble();
    return Math.max(0, system.getCpuLoad() - ownCores / system.getAvailableProcessors());
  }
}
