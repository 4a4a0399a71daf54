package quarry.sim.keepers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.client.Answer;
import quarry.core.keepers.record.Statements;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.wire.JobCard;
import quarry.wire.JobListing;
import quarry.wire.KeepersMessage;
import quarry.wire.Message;

/** A gateway verifies each line that it is sent within one event, so none may bring many. */
class LongListTest {
  private static final int JOBS = 9_000;

  private final Bench bench = new Bench(1, 8).start();

  @Test
  void aLongListComesInPartsAndANameInAFewLines() {
    for (int i = 0; i < JOBS; i++) {
      list(i);
      bench.world.runFor(1);
    }
    bench.world.runFor(10_000);
    List<Integer> lines = new ArrayList<>();
    bench
        .world
        .network()
        .filter(
            (_, _, message) -> lines.add(message.getKeepers().getListTell().getListingsCount()));

    assertThat(resolve("job 7")).isEqualTo(new Answer.Got<>(id(JOBS - 993)));
    assertThat(resolve(id(5).hex().substring(0, 12))).isEqualTo(new Answer.Got<>(id(5)));
    assertThat(resolve("a")).isInstanceOf(Answer.Refused.class);
    assertThat(lines).allMatch(count -> count <= 4);

    List<JobListing> all = Bench.got(bench.await(bench.client()::list, 60_000));
    assertThat(all).hasSize(JOBS);
    assertThat(all.getFirst().getCard().getBody().getJobId()).isEqualTo(id(JOBS - 1).bytes());
    assertThat(lines).allMatch(count -> count <= 1000);
  }

  @Test
  void aNameMeansItsNewestJobWhenTheListIsFull() {
    for (int i = 0; i <= 53_007; i++) {
      list(i);
      bench.world.runFor(3);
    }
    bench.world.runFor(10_000);
    assertThat(resolve("job 7")).isEqualTo(new Answer.Got<>(id(53_007)));
    assertThat(resolve(id(2_500).hex().substring(0, 12))).isEqualTo(new Answer.Got<>(id(2_500)));
    assertThat(resolve(id(2_499).hex().substring(0, 12))).isNotInstanceOf(Answer.Got.class);
  }

  private Answer<Hash> resolve(String text) {
    return bench.await(done -> bench.client().resolve(text, done), 10_000);
  }

  private void list(int job) {
    JobCard.Body body =
        JobCard.Body.newBuilder()
            .setJobId(id(job).bytes())
            .setName("job " + job % 1000)
            .setCreatedMs(job)
            .build();
    JobCard.Builder card = JobCard.newBuilder().setBody(body);
    card.setSignature(bench.laptop.machine.env().signer().sign(Statements.card(body)));
    JobListing.Builder line = JobListing.newBuilder().setCard(card).setState(JobListing.State.DONE);
    Message message =
        Message.newBuilder().setKeepers(KeepersMessage.newBuilder().setListing(line)).build();
    for (Station to : bench.stations) {
      Station from = bench.stations.get(to == bench.stations.getFirst() ? 1 : 0);
      from.machine.env().network().send(to.machine.id(), message);
    }
  }

  private static Hash id(int job) {
    return Hasher.of("listed").add(job).hash();
  }
}
