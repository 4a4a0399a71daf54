package quarry.peer.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.core.client.Answer;
import quarry.model.Hash;
import quarry.peer.keys.Profile;

class FolderMemoryTest {
  private static final Hash KEY = new Hash(1, 2, 3, 4);

  @TempDir Path profile;

  @BeforeEach
  void makeProfile() throws IOException {
    Files.createFile(Profile.keyFile(profile));
  }

  @Test
  void aProfileThatIsGoneIsNotEmpty() throws IOException {
    Files.delete(Profile.keyFile(profile));
    assertThat(read()).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void ofClientsThatRaceAllGetTheFirstValue() {
    List<CompletableFuture<Answer<ByteString>>> racing =
        IntStream.range(0, 20).mapToObj(i -> setIfAbsent("value " + i)).toList();
    Answer<ByteString> first = racing.getFirst().join();
    assertThat(first).isInstanceOf(Answer.Got.class).asString().contains("value ");
    assertThat(racing).map(CompletableFuture::join).containsOnly(first);
    assertThat(read()).isEqualTo(first);
  }

  @Test
  void aMissingFileIsEmptyAndAnUnreadableOneIsNot() throws IOException {
    assertThat(read()).isEqualTo(new Answer.Got<>(ByteString.EMPTY));
    Files.createDirectories(file());
    assertThat(read()).isInstanceOf(Answer.Unknown.class);
    assertThat(setIfAbsent("value").join()).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aReadThatHangsGivesNoAnswer() throws IOException, InterruptedException {
    Files.createDirectories(file().getParent());
    assertThat(new ProcessBuilder("mkfifo", file().toString()).start().waitFor()).isZero();
    assertThat(read()).isInstanceOf(Answer.Unknown.class).asString().contains("has not answered");
    // A writer frees the thread that waits for one.
    Files.write(file(), new byte[0]);
  }

  @Test
  void aFileThatIsLargerThanAnyRecordIsReplacedUnread() throws IOException {
    Files.createDirectories(file().getParent());
    try (RandomAccessFile sparse = new RandomAccessFile(file().toFile(), "rw")) {
      sparse.setLength(65 << 20);
    }
    assertThat(read().map(ByteString::size)).isEqualTo(new Answer.Got<>(0));
    assertThat(setIfAbsent("value").join()).isEqualTo(read());
    assertThat(file()).hasContent("value");
  }

  private Path file() {
    return profile.resolve(FolderMemory.FOLDER_NAME).resolve(KEY.hex() + ".1");
  }

  private CompletableFuture<Answer<ByteString>> setIfAbsent(String value) {
    CompletableFuture<Answer<ByteString>> done = new CompletableFuture<>();
    new FolderMemory(profile, Runnable::run)
        .compareAndSet(KEY, ByteString.EMPTY, ByteString.copyFromUtf8(value), done::complete);
    return done;
  }

  private Answer<ByteString> read() {
    CompletableFuture<Answer<ByteString>> done = new CompletableFuture<>();
    new FolderMemory(profile, Runnable::run).read(KEY, done::complete);
    return done.join();
  }
}
