package quarry.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.core.identity.Identity;
import quarry.core.kernel.Env;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.sim.grid.Fleet;
import quarry.sim.grid.Grid;
import quarry.wire.MailMessage.Bundle;
import quarry.wire.MailMessage.Letter;
import quarry.wire.SpecimenMessage;

/** All times are simulated. */
class InboxTest implements Inbox.Reader {
  private static final Hash JOB = Hasher.of("job").hash();
  private static final ByteString SECRET = Hasher.of("secret").hash().bytes();

  private final Grid grid = Grid.fast(1, Fleet.uniform(3)).start();
  private final Env host = grid.hosts().getFirst().machine().env();
  private final Inbox inbox = new Inbox(grid.hosts().getLast().machine().env(), this);
  private final List<SpecimenMessage> read = new ArrayList<>();

  @Test
  void aNoticeThatIsRetractedInTimeIsNeverOpened() {
    deliver(Bundle.newBuilder().addLetters(notice()));
    grid.world().runFor(Inbox.UNOPENED_MS - 1000);
    deliver(Bundle.newBuilder().addSecrets(SECRET));
    grid.world().runFor(5000);
    inbox.openAll(JOB);

    assertThat(read).isEmpty();
  }

  @Test
  void aLaterRetractionDropsIt() {
    deliver(Bundle.newBuilder().addLetters(notice()));
    grid.world().runFor(Inbox.UNOPENED_MS + 2000);
    deliver(Bundle.newBuilder().addSecrets(SECRET));

    assertThat(read)
        .map(SpecimenMessage::getKindCase)
        .containsExactly(SpecimenMessage.KindCase.DISPUTE, SpecimenMessage.KindCase.DROPPED);
  }

  @Test
  void aClerkThatRepeatsALetterHasItReadOnce() {
    Letter letter = notice();
    for (int i = 0; i < 40; i++) {
      deliver(Bundle.newBuilder().addLetters(letter));
      grid.world().runFor(20_000);
    }

    assertThat(read).hasSize(1);
  }

  @Test
  void aBurstOfPassesIsOpenedSlowlyUntilTheirJobNeedsThem() {
    Bundle.Builder bundle = Bundle.newBuilder();
    for (int i = 0; i < 500; i++) {
      var pass = SpecimenMessage.newBuilder().setBasis(Hasher.of("specimen").add(i).hash().bytes());
      pass.getTestedBuilder().setJobId(JOB.bytes());
      bundle.addLetters(Letters.signed(letterWith(pass), host));
    }
    deliver(bundle);
    grid.world().runFor(2000);
    assertThat(read).hasSizeBetween(100, 210);
    inbox.openAll(JOB);

    assertThat(read).hasSize(500);
  }

  @Test
  void oneMemberCannotHoardLettersForTheMomentOfAnOutcome() {
    for (int second = 0; second < 12; second++) {
      Bundle.Builder bundle = Bundle.newBuilder();
      for (int i = 0; i < Letters.MAX_PER_BUNDLE; i++) {
        var pass = SpecimenMessage.newBuilder();
        pass.setBasis(Hasher.of("specimen").add(second).add(i).hash().bytes());
        pass.getTestedBuilder().setJobId(JOB.bytes());
        bundle.addLetters(Letters.signed(letterWith(pass), host));
      }
      deliver(bundle);
      grid.world().runFor(1000);
    }
    int before = read.size();
    inbox.openAll(JOB);

    assertThat(read).hasSize(12 * Letters.MAX_PER_BUNDLE);
    assertThat(read.size() - before).as("opened in one event").isLessThanOrEqualTo(2048);
  }

  private Letter notice() {
    var word = SpecimenMessage.newBuilder();
    word.getDisputeBuilder().setJobId(JOB.bytes());
    return Letters.signed(letterWith(word).setSeal(Letters.sealOf(SECRET)), host);
  }

  private Letter.Builder letterWith(SpecimenMessage.Builder word) {
    return Letter.newBuilder()
        .setJobId(JOB.bytes())
        .setBody(word.build().toByteString())
        .setDatedMs(host.clock().wallMs());
  }

  private void deliver(Bundle.Builder bundle) {
    inbox.receive(host.self(), bundle.build());
  }

  @Override
  public boolean keeps(Hash jobId) {
    return true;
  }

  @Override
  public boolean hasEnded(Hash jobId) {
    return false;
  }

  @Override
  public boolean isJudging(Hash jobId) {
    return false;
  }

  @Override
  public boolean wants(Hash jobId, Identity writer, SpecimenMessage word) {
    return true;
  }

  @Override
  public void read(Hash jobId, Identity writer, SpecimenMessage word) {
    read.add(word);
  }
}
