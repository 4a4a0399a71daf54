package quarry.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Identity;
import quarry.core.identity.PeerId;
import quarry.core.kernel.Clock;
import quarry.core.kernel.Disk;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.wire.Message;
import quarry.wire.Signature;

class WorldTest {
  private static final Message PING = Message.getDefaultInstance();
  private static final ByteString KEY = ByteString.copyFromUtf8("key");

  private final World world = new World(1);
  private final Machine a = world.addMachine(0);
  private final Machine b = world.addMachine(1);
  private final Recorder atA = a.boot(_ -> new Recorder());
  private final Recorder atB = b.boot(_ -> new Recorder());

  private final class Recorder implements Program {
    final List<Long> receivedUs = new ArrayList<>();
    final List<Long> unreachableMs = new ArrayList<>();

    @Override
    public void receive(Identity from, Message message) {
      receivedUs.add(world.nowUs());
    }

    @Override
    public void unreachable(PeerId peer) {
      unreachableMs.add(world.nowMs());
    }
  }

  private void ping() {
    a.env().network().send(b.id(), PING);
  }

  @Test
  void onTheBeatAllMachinesTickOnTheSameUnixSecond() {
    world.keepBeat();
    List<Long> ticksMs = new ArrayList<>();
    for (Machine machine : List.of(a, b)) {
      world.runFor(300);
      Clock clock = machine.env().clock();
      clock.after(clock.period(1000), () -> ticksMs.add(clock.wallMs() - World.START_WALL_MS));
    }
    world.runFor(2000);
    assertThat(ticksMs).containsExactly(1000L, 1000L);
  }

  @Test
  void eventsFireInOrderOfTimeNearAndFar() {
    SplittableRandom random = new SplittableRandom(7);
    List<Long> fired = new ArrayList<>();
    List<Long> expected = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      long delayUs = random.nextLong(1L << random.nextInt(1, 29));
      expected.add(delayUs);
      world.afterUs(delayUs, () -> fired.add(world.nowUs()));
    }
    world.runFor(300_000);
    assertThat(fired).isEqualTo(expected.stream().sorted().toList());
  }

  @Test
  void pastSixtyFourLinksTheQuietestIsClosedAtBothEnds() {
    ping();
    world.runFor(11_000);
    for (int i = 0; i < 65; i++) {
      Machine other = world.addMachine(0);
      other.boot(_ -> new Recorder());
      assertThat(world.network().traffic(b).links()).isEqualTo(1);
      a.env().network().send(other.id(), PING);
    }
    assertThat(world.network().traffic(a).links()).isEqualTo(65);
    assertThat(world.network().traffic(b).links()).isZero();
  }

  @Test
  void onlyTheFirstMessagePaysForAHandshake() {
    long delayUs = world.network().delayUs(a, b);
    ping();
    world.runFor(1000);
    ping();
    world.runFor(1000);
    assertThat(atB.receivedUs.get(0)).isBetween(7 * delayUs, 8 * delayUs);
    assertThat(atB.receivedUs.get(1) - 1_000_000).isBetween(delayUs, 2 * delayUs);
    assertThat(world.network().traffic(b).links()).isEqualTo(1);
    world.runFor(100_000);
    assertThat(world.network().traffic(b).links()).isZero();
  }

  @Test
  void aCrashResetsLinks() {
    ping();
    world.runFor(1000);
    b.crash();
    world.runFor(100);
    assertThat(atA.unreachableMs).hasSize(1);
  }

  @Test
  void aSilentDeathShowsOnlyAsATimeout() {
    ping();
    world.runFor(1000);
    b.powerOff();
    world.runFor(1000);
    ping();
    world.runFor(30_000);
    assertThat(atA.unreachableMs).containsExactly(17_000L);
  }

  @Test
  void aCutCanGoOneWay() {
    ping();
    world.runFor(1000);
    world.network().cut((from, _) -> from.equals(a));
    ping();
    b.env().network().send(a.id(), PING);
    world.runFor(1000);
    assertThat(atB.receivedUs).hasSize(1);
    assertThat(atA.receivedUs).hasSize(1);
  }

  @Test
  void timersFollowTheKindOfSleepClock() {
    List<Long> firedMs = new ArrayList<>();
    a.env().clock().after(1000, () -> firedMs.add(world.nowMs()));
    b.env().clock().after(1000, () -> firedMs.add(world.nowMs()));
    a.pause(Machine.SleepClock.LEAPS);
    b.pause(Machine.SleepClock.STANDS_STILL);
    world.runFor(5000);
    a.resume();
    b.resume();
    world.runFor(5000);
    assertThat(firedMs).containsExactly(5000L, 6000L);
  }

  @Test
  void aRestartKeepsReportedWritesAndNoTimers() {
    List<Object> heard = new ArrayList<>();
    a.env().disk().write(List.of(new Disk.Change("t", KEY, KEY)), heard::add);
    a.env().clock().after(500, () -> heard.add("timer"));
    world.runFor(100);
    a.powerOff();
    a.restart();
    world.runFor(1000);
    assertThat(heard).containsExactly(true);
    assertThat(a.env().disk().get("t", KEY)).isEqualTo(KEY);
  }

  @Test
  void anUnreportedWriteMayOrMayNotSurvive() {
    for (int i = 0; i < 40; i++) {
      a.env()
          .disk()
          .write(List.of(new Disk.Change("t", ByteString.copyFromUtf8("" + i), KEY)), _ -> {});
      a.powerOff();
      a.restart();
    }
    assertThat(a.disk().keys("t")).hasSizeBetween(1, 39);
  }

  @Test
  void aFullDiskRefusesWrites() {
    List<Boolean> stored = new ArrayList<>();
    a.disk().setFull(true);
    a.env().disk().write(List.of(new Disk.Change("t", KEY, KEY)), stored::add);
    world.runFor(100);
    assertThat(stored).containsExactly(false);
    assertThat(a.disk().keys("t")).isEmpty();
  }

  @Test
  void aSignatureFitsOneSignerAndOneDigest() {
    Hash digest = new Hash(1, 2, 3, 4);
    Signature signature = a.env().signer().sign(digest);
    var signatures = world.cooperative().signatures();
    Signature stolen = signature.toBuilder().setSigner(b.identity().credential()).build();
    assertThat(signatures.signer(digest, signature)).isEqualTo(a.identity());
    assertThatThrownBy(() -> signatures.signer(digest, stolen)).isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> signatures.signer(new Hash(1, 2, 3, 5), signature))
        .isInstanceOf(Malformed.class);
  }

  @Test
  void anExceptionFailsTheRunWithItsSeedAndMachine() {
    b.env().clock().after(20, () -> List.of().getFirst());
    assertThatThrownBy(() -> world.runFor(100))
        .isInstanceOf(SimulationFailure.class)
        .hasMessageContaining("seed 1, at 20 ms, in m1/");
  }
}
