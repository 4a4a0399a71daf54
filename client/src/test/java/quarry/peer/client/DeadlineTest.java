package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import quarry.core.client.Gateways;
import quarry.core.kernel.Clock;
import quarry.wire.ClientReply;
import quarry.wire.ClientRequest;

class DeadlineTest implements Clock, Gateways {
  private record Due(long atMs, Runnable action) {}

  private final Queue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::atMs));
  private final Deadline deadline = new Deadline(this, this, 10_000);
  private long nowMs;
  private long slowUntilMs;

  @Test
  void callsInARowShareOneLimit() {
    assertThat(callTaking(6_000)).isEqualTo("answered");
    assertThat(callTaking(6_000)).isEqualTo("late");
    assertThat(nowMs).isEqualTo(10_000);
  }

  @Test
  void theTimeInWhichBytesArriveSlowlyDoesNotCount() {
    slowUntilMs = 50_000;
    assertThat(callTaking(25_000)).isEqualTo("answered");
    assertThat(callTaking(25_000)).isEqualTo("answered");
    assertThat(callTaking(25_000)).isEqualTo("late");
    assertThat(nowMs).isBetween(59_000L, 60_000L);
  }

  private String callTaking(long ms) {
    List<String> answers = new ArrayList<>();
    deadline.limit("late", done -> after(ms, () -> done.accept("answered"))).accept(answers::add);
    while (answers.isEmpty()) {
      Due due = timers.remove();
      nowMs = due.atMs();
      due.action().run();
    }
    return answers.getFirst();
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public long wallMs() {
    return nowMs;
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    Due due = new Due(nowMs + delayMs, action);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public int count() {
    return 1;
  }

  @Override
  public void send(int gateway, ClientRequest request, Consumer<ClientReply> reply) {
    throw new AssertionError("a deadline sends nothing");
  }

  @Override
  public boolean sendsSlowly(int gateway) {
    return nowMs <= slowUntilMs;
  }
}
