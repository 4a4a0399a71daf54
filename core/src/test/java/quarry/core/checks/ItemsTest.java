package quarry.core.checks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quarry.model.Hash;
import quarry.wire.CheckMessage;

class ItemsTest {
  private final CheckMessage.Request.Builder request = CheckMessage.Request.newBuilder();

  private void addEntryThatNeeds(long name, int bytes) {
    request
        .addEntriesBuilder()
        .getItemBuilder()
        .getTaskBuilder()
        .addPayloadsBuilder()
        .setHash(new Hash(name, 0, 0, 0).bytes())
        .setSize(bytes);
  }

  @Test
  void onlyAnEntryWhoseLargeInputMayComeFromAnEarlierOneWaits() {
    request.addStockBuilder().addPayloads(1).addPayloads(2).addPayloads(3).addPayloads(4);
    request.addStockBuilder().addPayloads(2);
    addEntryThatNeeds(1, 1 << 20);
    addEntryThatNeeds(1, 1 << 20); // The first fetches it.
    addEntryThatNeeds(2, 1 << 20); // Another peer made it.
    addEntryThatNeeds(3, 5000);
    addEntryThatNeeds(4, 1 << 20);
    assertThat(Items.followers(request.build()).stream()).containsExactly(4);
  }
}
