package quarry.sim.transport;

import java.util.ArrayList;
import java.util.List;
import quarry.core.identity.PeerId;
import quarry.core.members.Member;
import quarry.core.transport.RouteTable;
import quarry.sim.world.Machine;

/** The routes of a simulated peer. */
final class Routes extends RouteTable<Link, Frame> {
  private final SimTransport owner;

  Routes(SimTransport owner) {
    super(owner.machine.id(), owner.clock, owner.machine.monitor());
    this.owner = owner;
  }

  @Override
  protected String addressOf(PeerId peer) {
    Member member = owner.members().find(peer);
    return member == null ? "" : member.presence().address();
  }

  @Override
  protected void connect(PeerId to, String address, Runnable failed) {
    Machine machine = owner.machine.world().find(to);
    if (machine == null || !machine.hasLine()) {
      owner.clock.after(0, failed);
    } else {
      owner.links.dial(machine, address, failed);
    }
  }

  @Override
  protected Backlog<Frame> newBacklog() {
    return new Waiting(new ArrayList<>());
  }

  @Override
  protected void undeliverable(PeerId to, List<Frame> frames) {
    owner.undeliverable(to, frames);
  }

  @Override
  protected Frame ping() {
    return Frame.Signal.PING;
  }

  @Override
  protected Frame pong() {
    return Frame.Signal.PONG;
  }

  private record Waiting(List<Frame> frames) implements Backlog<Frame> {
    @Override
    public boolean offer(Frame frame) {
      return frames.add(frame);
    }

    @Override
    public List<Frame> drain() {
      return frames;
    }
  }
}
