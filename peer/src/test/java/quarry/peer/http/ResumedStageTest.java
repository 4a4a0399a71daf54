package quarry.peer.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.job.AwaitedJobs;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.peer.client.Draft;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.RememberingClients;
import quarry.peer.keys.Profile;
import quarry.runtime.job.JobPackage;

class ResumedStageTest {
  @Test
  @Timeout(120)
  void aStageWhoseInputIsGoneIsNotSignedAgain(@TempDir Path folder) throws Exception {
    Hash gone = Hasher.of("long expired").hash();
    try (SmallGrid grid = new SmallGrid(folder)) {
      Profile owner = grid.cooperative.join("owner");
      try (GridClient client = RememberingClients.of(owner, owner.contacts())) {
        JobPackage job =
            JobPackage.prepare(
                SmallGrid.ROOT.resolve("examples/Fib.java"), List.of("1"), List.of(), grid.cache);
        Draft plain = Draft.of(job, "", 0);
        var body = plain.body().toBuilder().setAdditions(AwaitedJobs.encode(List.of(gone.bytes())));
        Hash stage = client.submit(new Draft(body.build(), plain.chunks()), _ -> {});
        assertThat(client.cancel(stage).chain().hasEnded()).isTrue();

        assertThatThrownBy(() -> client.resumption(stage, null))
            .isInstanceOf(GridException.Refused.class)
            .hasMessageContaining(gone.toString());
      }
    }
  }
}
