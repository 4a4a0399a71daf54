package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ClientLoopTest {
  @Test
  void requestsUnderWayAtTheCloseAndAfterItHaveNoAnswer() {
    ClientLoop loop = new ClientLoop();

    assertThatThrownBy(() -> loop.await(_ -> loop.close()))
        .isInstanceOf(GridException.NoAnswer.class);
    assertThatThrownBy(() -> loop.await(done -> done.accept("late")))
        .isInstanceOf(GridException.NoAnswer.class);
  }
}
