package quarry.core.keepers.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.core.kernel.Disk;
import quarry.model.Hash;
import quarry.sim.world.Machine;
import quarry.sim.world.World;

class TombstonesTest {
  @Test
  void aFullRowLosesOnlyItsOldestBeforeAndAfterARestart() {
    World world = new World(1);
    Machine machine = world.addMachine(0);
    machine.boot(_ -> (_, _) -> {});
    Disk disk = machine.disk();
    Tombstones tombstones = new Tombstones(disk);
    List<Hash> ids = IntStream.rangeClosed(0, 256).mapToObj(i -> new Hash(0, i, -7, 0)).toList();
    for (Hash id : ids) {
      Disk.Change change = tombstones.add(id, 2);
      disk.write(List.of(change), _ -> tombstones.written(change));
    }
    assertThat(ids).filteredOn(id -> tombstones.rank(id) != 2).containsExactly(ids.getFirst());
    world.runFor(60_000);
    Tombstones reread = new Tombstones(disk);
    assertThat(ids).filteredOn(id -> reread.rank(id) != 2).containsExactly(ids.getFirst());
  }
}
