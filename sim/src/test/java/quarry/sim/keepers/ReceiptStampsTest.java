package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import quarry.core.keepers.record.Chain;
import quarry.core.kernel.Disk;

/** Only a pledge makes a peer notice that it has gone back to a backup from just before. */
class ReceiptStampsTest {
  @Test
  void aJobIsAcknowledgedOnlyOnceItsKeepersHavePledged() {
    Bench bench = new Bench(1, 8);
    Set<Station> pledged = new HashSet<>();
    for (Station station : bench.stations) {
      station.machine.wrap(env ->
          env.withDisk(
              (Disk)
                  Proxy.newProxyInstance(
                      getClass().getClassLoader(),
                      new Class<?>[] {Disk.class},
                      (_, method, arguments) -> {
                        if (method.getName().equals("pledge")) {
                          pledged.add(station);
                        }
                        return method.invoke(env.disk(), arguments);
                      })));
    }
    Chain job = bench.start().save();
    assertThat(bench.stations)
        .filteredOn(it -> it.holds(job.id()))
        .hasSizeGreaterThan(6)
        .isSubsetOf(pledged);
  }
}
