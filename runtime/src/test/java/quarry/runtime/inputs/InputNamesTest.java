package quarry.runtime.inputs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.model.inputs.InputPacker;

/** Which files a job sees, and by what names. */
class InputNamesTest {
  private static final String COMPOSED = "r\u00e9colte";
  private static final String DECOMPOSED = "re\u0301colte";

  @TempDir Path folder;
  private final List<String> notes = new ArrayList<>();

  @Test
  void aFoldersHiddenFilesAreLeftOutAndNamed() throws IOException {
    create("a.csv", "b/c.csv", ".env", "b/.git/HEAD", "b/Thumbs.db", "~$a.xlsx");
    assertThat(namesIn(folder, false)).containsExactly("a.csv", "b/c.csv");
    assertThat(notes).singleElement().asString().contains(".env, b/.git, b/Thumbs.db, ~$a.xlsx");
  }

  @Test
  void hiddenFilesThatAreAskedForAreTaken() throws IOException {
    create(".cache/a", ".cache/.zarray");
    assertThat(namesIn(folder, true)).containsExactly(".cache/.zarray", ".cache/a");
    assertThat(namesIn(folder.resolve(".cache/.zarray"), false)).containsExactly(".zarray");
    assertThat(notes).isEmpty();
    assertThat(namesIn(folder.resolve(".cache"), false)).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {COMPOSED, DECOMPOSED})
  void eitherSpellingOfAnAccentFindsEither(String stored) throws IOException {
    JobInputs inputs = read(new InputPacker().add(stored + "/a", ByteString.copyFromUtf8("30")));
    for (String typed : List.of(COMPOSED, DECOMPOSED)) {
      assertThat(inputs.names(typed + "/")).containsExactly(COMPOSED + "/a");
      assertThat(inputs.text(typed + "/a")).isEqualTo("30");
    }
  }

  @Test
  void twoSpellingsOfOneNameAreRefused() {
    InputPacker packer = new InputPacker().add(COMPOSED, ByteString.EMPTY);
    assertThatThrownBy(() -> packer.add(DECOMPOSED, ByteString.EMPTY))
        .hasMessageContaining("two inputs are named");
  }

  private void create(String... names) throws IOException {
    for (String name : names) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.createFile(folder.resolve(name));
    }
  }

  private List<String> namesIn(Path path, boolean takesHidden) throws IOException {
    return read(new InputPacker().add(path, _ -> true, takesHidden, notes::add)).names("");
  }

  private static JobInputs read(InputPacker packer) throws IOException {
    return JobInputs.unmetered(packer.pack(InputPacker.Progress.NONE));
  }
}
