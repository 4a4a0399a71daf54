package quarry.model.inputs;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.model.Hash;
import quarry.model.PayloadHash;
import quarry.model.PayloadReader;
import quarry.wire.InputTree;
import quarry.wire.LocalInputs;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/** A job's inputs outside a worker: on this machine's disk, in memory, or on the grid. */
public final class InputData implements PayloadReader {
  public static final InputData NONE = of(LocalInputs.getDefaultInstance());

  private final LocalInputs local;
  private final PayloadReader grid;
  private final Function<Hash, Outcome> results;
  private final Map<ByteString, LocalInputs.Recipe> recipes = new HashMap<>();

  /** {@code grid} reads what has no recipe. */
  public InputData(LocalInputs local, PayloadReader grid) {
    this(local, grid, InputData::notAtHand);
  }

  private InputData(LocalInputs local, PayloadReader grid, Function<Hash, Outcome> results) {
    this.results = results;
    this.local = local;
    this.grid = grid;
    local.getRecipesList().forEach(recipe -> recipes.put(recipe.getPayload().getHash(), recipe));
  }

  public static InputData of(LocalInputs local) {
    return new InputData(local, InputData::absent);
  }

  /** Inputs of which nothing is on this machine. */
  public static InputData remote(InputTree tree, PayloadReader grid) {
    return new InputData(LocalInputs.newBuilder().setTree(tree).build(), grid);
  }

  /**
   * The same with the index in memory, as a submitter needs it, and the chunks too if they are few.
   * Throws as {@link #read} does.
   */
  public InputData withIndexAtHand() {
    ByteString root = read(tree().getRoot());
    InputIndex index = new InputIndex(tree(), root);
    Map<Payload, ByteString> copies = new LinkedHashMap<>(Map.of(tree().getRoot(), root));
    index.pages().forEach(page -> copies.put(page, read(page)));
    if (index.segments() == 1) {
      ByteString page = requireNonNull(copies.get(index.pageOf(0)));
      index.chunksIn(0, page).forEach(chunk -> copies.put(chunk, read(chunk)));
    }
    LocalInputs.Builder fuller = local.toBuilder();
    copies.forEach((payload, bytes) ->
        fuller.addRecipesBuilder().setPayload(payload).addSlices(InputPacker.sliceOf(bytes)));
    return new InputData(fuller.build(), grid, results);
  }

  /** The same, with a way to answer {@link #resultOf}. */
  public InputData withResults(Function<Hash, Outcome> ends) {
    return new InputData(local, grid, ends);
  }

  /**
   * The whole value of a job that the tree only names, or a failure whose kind says how else it
   * ended. Throws {@link UncheckedIOException} if it has not ended, or cannot be read.
   */
  public Outcome resultOf(Hash job) {
    return results.apply(job);
  }

  public static Outcome notAtHand(Hash job) {
    throw new UncheckedIOException(
        new IOException("the result of job " + job + " is not at hand: read it in a task's run()"));
  }

  /** It has no root if there are no files. */
  public InputTree tree() {
    return local.getTree();
  }

  public LocalInputs local() {
    return local;
  }

  /** Throws {@link UncheckedIOException} if a file or the grid no longer has it. */
  @Override
  public ByteString read(Payload payload) {
    ByteString bytes = readLocal(payload.getHash());
    return bytes != null ? bytes : grid.read(payload);
  }

  /** Null if only the grid has it. Throws as {@link #read} does. */
  public @Nullable ByteString readLocal(ByteString hash) {
    LocalInputs.Recipe recipe = recipes.get(hash);
    if (recipe == null) {
      return null;
    }
    ByteString bytes = join(recipe.getSlicesList());
    List<String> paths =
        recipe.getSlicesList().stream()
            .map(LocalInputs.Slice::getPath)
            .filter(path -> !path.isEmpty())
            .toList();
    if (!paths.isEmpty() && !PayloadHash.of(bytes.asReadOnlyByteBuffer()).getHash().equals(hash)) {
      String input = paths.getFirst() + (paths.size() > 1 ? ", or one soon after it," : "");
      throw new UncheckedIOException(
          new IOException("the input " + input + " has changed since it was first read"));
    }
    return bytes;
  }

  static ByteString absent(Payload payload) {
    throw new UncheckedIOException(new IOException("a part of the job's inputs is not at hand"));
  }

  static ByteString join(List<LocalInputs.Slice> slices) {
    if (slices.size() == 1 && slices.getFirst().getPath().isEmpty()) {
      return slices.getFirst().getData();
    }
    ByteBuffer bytes =
        ByteBuffer.allocate((int) slices.stream().mapToLong(LocalInputs.Slice::getSize).sum());
    for (LocalInputs.Slice slice : slices) {
      bytes.limit(bytes.position() + (int) slice.getSize());
      if (slice.getPath().isEmpty()) {
        slice.getData().copyTo(bytes);
      } else {
        fill(bytes, Path.of(slice.getPath()), slice.getOffset());
      }
    }
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  private static void fill(ByteBuffer bytes, Path path, long offset) {
    try (FileChannel file = FileChannel.open(path)) {
      for (file.position(offset); bytes.hasRemaining(); ) {
        if (file.read(bytes) < 0) {
          throw new IOException("the input " + path + " has shrunk since it was first read");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
