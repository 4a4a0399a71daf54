package quarry.model.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import quarry.model.Hash;
import quarry.model.Hasher;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.model.Piece;
import quarry.model.Rope;
import quarry.wire.ChunkPage;
import quarry.wire.InputFile;
import quarry.wire.InputRoot;
import quarry.wire.LocalInputs;
import quarry.wire.LocalInputs.Recipe;
import quarry.wire.LocalInputs.Slice;
import quarry.wire.NamePage;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/**
 * Builds the tree of a job's inputs. It keeps no file's bytes, only where they lie. Past a limit it
 * throws {@link Malformed}, in words fit for the submitter, before it has read anything.
 */
public final class InputPacker {
  /**
   * A gateway looks for chunks near 64 jobs at once, among them the new one and one that it
   * resumes.
   */
  public static final int MAX_SOURCE_JOBS = 62;

  /** How a .npy file begins, in ISO 8859-1. */
  public static final String NPY_MAGIC = (char) 0x93 + "NUMPY";

  /** Smaller files share chunks, since each chunk costs a keeper a file and a sync. */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int NAME_PAGE_FILES = 256;
  private static final String TOO_MANY = "a job has at most 100,000 inputs";

  /** Hears how many bytes have been dealt with, from any thread. */
  public interface Progress {
    Progress NONE = (_, _) -> {};

    void at(long doneBytes, long allBytes);
  }

  /** Says whether a file is meant as an input. */
  public interface Filter {
    boolean takes(Path file) throws IOException;
  }

  /** A chunk with no payload is yet to be hashed, and one with no slices is on the grid. */
  private final List<Recipe> chunks = new ArrayList<>();

  private final SortedMap<String, InputFile> files = new TreeMap<>();

  /** By name, what appends each input. A resumed job needs the same tree from any client. */
  private final SortedMap<String, Runnable> unplaced = new TreeMap<>();

  /** By name, the first bytes of each file that is yet to be looked at. */
  private final Map<String, Slice> starts = new HashMap<>();

  private final Map<Payload, Piece> onGrid = new HashMap<>();
  private final Set<ByteString> sourceJobs = new LinkedHashSet<>();
  private final List<LocalInputs.Source> sources = new ArrayList<>();
  private final SortedMap<Hash, Supplier<Outcome>> awaited = new TreeMap<>();
  private final Set<Hash> ended = new TreeSet<>();
  private final FileStamps stamps = new FileStamps();
  private Recipe.Builder shared = Recipe.newBuilder();
  private long sharedBytes;
  private long streamBytes;
  private long placedBytes;

  /**
   * Adds a file by its own name, or a folder's files by their paths within it. A folder's hidden
   * files are left out, with a warning in the {@linkplain System#getLogger system's log}.
   */
  public InputPacker add(Path path) throws IOException {
    return add(
        path,
        _ -> true,
        false,
        note -> System.getLogger("quarry").log(System.Logger.Level.WARNING, note));
  }

  /** The same, with only some of a folder's files. {@code tell} hears of hidden ones left out. */
  public InputPacker add(Path path, Filter filter, boolean takesHidden, Consumer<String> tell)
      throws IOException {
    if (!Files.isDirectory(path)) {
      Malformed.unless(
          Files.isRegularFile(path), "the input " + path + " is not a file or a folder");
      stamps.note(path);
      return add(path.getFileName().toString(), path, 0, sizeOf(path));
    }
    stamps.note(path);
    InputFolder folder = InputFolder.list(path, takesHidden);
    Malformed.unless(folder.files.size() <= InputIndex.MAX_FILES, TOO_MANY);
    for (Map.Entry<String, Path> file : folder.files.entrySet()) {
      if (filter.takes(file.getValue())) {
        stamps.note(file.getValue());
        add(file.getKey(), file.getValue(), 0, sizeOf(file.getValue()));
      }
    }
    if (!folder.noteOfSkipped().isEmpty()) {
      tell.accept(folder.noteOfSkipped());
    }
    return this;
  }

  public InputPacker add(String name, Path file, long offset, long size) {
    String path = file.toAbsolutePath().toString();
    return add(name, Slice.newBuilder().setPath(path).setOffset(offset).setSize(size).build());
  }

  public InputPacker add(String name, ByteString bytes) {
    return add(name, sliceOf(bytes));
  }

  /**
   * Says that an input which has been added holds the elements of an array, row by row.
   *
   * @param dtype as NumPy's {@code dtype.str}, such as {@code <f8}
   */
  public InputPacker markAsArray(String name, String dtype, List<Long> shape) {
    InputFile file = files.get(InputNames.composed(name));
    if (file == null || file.getIsResult()) {
      throw new Malformed("no file among the inputs is named " + name);
    }
    Malformed.unless(
        ElementType.parse(dtype).fills(shape, file.getSize()),
        "the input %s has %d bytes, unlike an array of %s with the shape %s"
            .formatted(name, file.getSize(), dtype, shape));
    files.put(
        file.getName(), file.toBuilder().setDtype(dtype).clearShape().addAllShape(shape).build());
    return this;
  }

  private InputPacker add(String given, Slice whole) {
    String name = list(given, whole.getSize(), false);
    unplaced.put(name, () -> appendFile(name, whole));
    if (whole.getSize() >= NPY_MAGIC.length()) {
      starts.put(name, part(whole, 0, NPY_MAGIC.length()));
    }
    return this;
  }

  private void appendFile(String name, Slice whole) {
    append(whole);
    // The names decide where a shared chunk ends, so one more file changes only its own chunk.
    long draw = Hasher.of("input name 1").add(name.getBytes(UTF_8)).hash().a();
    if (Long.remainderUnsigned(draw, SMALL_BYTES) < whole.getSize()) {
      endSharedChunk();
    }
  }

  /** Adds another job's value. Its payloads become chunks as they are, so none is read. */
  public InputPacker addResult(String given, Hash job, Rope value) {
    String name = list(given, value.size(), true);
    ended.add(job);
    List<Runnable> appends = new ArrayList<>();
    for (Piece piece : value.pieces()) {
      if (piece.isLiteral()) {
        Slice bytes = sliceOf(piece.bytes());
        appends.add(() -> append(bytes));
      } else {
        sourceJobs.add(job.bytes());
        sources.add(
            LocalInputs.Source.newBuilder()
                .setChunkHash(piece.name().getHash())
                .setJob(job.bytes())
                .build());
        appends.add(() -> appendFromGrid(piece));
      }
    }
    unplaced.put(name, () -> appends.forEach(Runnable::run));
    return this;
  }

  /**
   * Adds the value that a job will have. Only its ID goes into the tree.
   *
   * @param end gives the job's end on this machine, as {@link InputData#resultOf} does
   */
  public InputPacker addAwaited(String given, Hash job, Supplier<Outcome> end) {
    String name = list(given, 0, true);
    files.computeIfPresent(name, (_, file) -> file.toBuilder().setResultOf(job.bytes()).build());
    awaited.put(job, end);
    Malformed.unless(
        awaited.size() <= MAX_SOURCE_JOBS, "a job can wait for the results of at most 62 others");
    return this;
  }

  private void appendFromGrid(Piece piece) {
    endSharedChunk();
    chunks.add(Recipe.newBuilder().setPayload(piece.name()).build());
    onGrid.put(piece.name(), piece);
  }

  private void placeByName() {
    for (Map.Entry<String, InputFile> file : files.entrySet()) {
      Runnable append = unplaced.remove(file.getKey());
      if (append != null) {
        file.setValue(file.getValue().toBuilder().setStart(placedBytes).build());
        placedBytes += file.getValue().getSize();
        append.run();
      }
    }
  }

  /** Hashes what has been added since the last call, on all cores. */
  public InputData pack(Progress progress) throws IOException {
    if (files.isEmpty()) {
      return InputData.NONE;
    }
    placeByName();
    endSharedChunk();
    try {
      hashChunks(progress);
      markNpyFiles();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      // Also the true cause of a file that has shrunk or gone.
      stamps.requireUnchanged();
    }
    LocalInputs.Builder local =
        LocalInputs.newBuilder().addAllSourceJobs(sourceJobs).addAllSources(sources);
    awaited.keySet().forEach(job -> local.addAwaitedJobs(job.bytes()));
    ended.forEach(job -> local.addEndedJobs(job.bytes()));
    InputRoot.Builder root = InputRoot.newBuilder();
    addSegments(root, local);
    for (List<InputFile> page :
        files.values().stream().gather(Gatherers.windowFixed(NAME_PAGE_FILES)).toList()) {
      root.addNamesBuilder()
          .setFirst(page.getFirst().getName())
          .setPage(addPage(NamePage.newBuilder().addAllFiles(page).build(), local));
    }
    Payload rootPage = addPage(root.build(), local);
    long indexBytes =
        local.getRecipesList().stream().mapToLong(page -> page.getPayload().getSize()).sum();
    local.getTreeBuilder().setRoot(rootPage).setBytes(indexBytes + streamBytes);
    chunks.stream().filter(chunk -> chunk.getSlicesCount() > 0).forEach(local::addRecipes);
    Map<Payload, Piece> pieces = Map.copyOf(onGrid);
    return new InputData(
            local.build(),
            chunk ->
                pieces.containsKey(chunk) ? pieces.get(chunk).bytes() : InputData.absent(chunk))
        .withResults(job -> requireNonNull(awaited.get(job)).get());
  }

  /** Files such as those in /proc have bytes and a size of 0. */
  private static long sizeOf(Path file) throws IOException {
    long size = Files.size(file);
    if (size == 0) {
      try (InputStream in = Files.newInputStream(file)) {
        Malformed.unless(
            in.read() < 0, "the input " + file + " does not say its size; give a copy of it");
      }
    }
    return size;
  }

  /** Returns the name that the job will see. */
  private String list(String given, long size, boolean isResult) {
    String name = InputNames.composed(given);
    Malformed.unless(
        !name.isEmpty() && name.getBytes(UTF_8).length <= InputIndex.MAX_NAME_BYTES,
        "an input's name has from 1 to 512 bytes, unlike \"" + name + "\"");
    Malformed.unless(
        !files.containsKey(name), "two inputs are named " + name + "; a job finds them by name");
    Malformed.unless(files.size() < InputIndex.MAX_FILES, TOO_MANY);
    Malformed.unless(size <= InputIndex.MAX_BYTES - streamBytes, InputIndex.TOO_LARGE);
    InputFile.Builder file = InputFile.newBuilder().setName(name).setIsResult(isResult);
    files.put(name, file.setSize(size).build());
    streamBytes += size;
    return name;
  }

  private void append(Slice whole) {
    long size = whole.getSize();
    if (size >= SMALL_BYTES || sharedBytes + size > PayloadHash.CHUNK_BYTES) {
      endSharedChunk();
    }
    if (size >= SMALL_BYTES) {
      for (long at = 0; at < size; at += PayloadHash.CHUNK_BYTES) {
        Slice part = part(whole, at, Math.min(PayloadHash.CHUNK_BYTES, size - at));
        chunks.add(Recipe.newBuilder().addSlices(part).build());
      }
    } else if (size > 0) {
      shared.addSlices(whole);
      sharedBytes += size;
    }
  }

  private void endSharedChunk() {
    if (sharedBytes > 0) {
      chunks.add(shared.build());
      shared = Recipe.newBuilder();
      sharedBytes = 0;
    }
  }

  private void hashChunks(Progress progress) {
    AtomicLong doneBytes = new AtomicLong();
    IntStream.range(0, chunks.size())
        .parallel()
        .forEach(i -> {
          chunks.set(i, hashed(chunks.get(i)));
          progress.at(doneBytes.addAndGet(chunks.get(i).getPayload().getSize()), streamBytes);
        });
  }

  private void markNpyFiles() {
    starts.entrySet().parallelStream()
        .filter(it -> InputData.join(List.of(it.getValue())).toString(ISO_8859_1).equals(NPY_MAGIC))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            name -> files.computeIfPresent(name, (_, it) -> it.toBuilder().setIsNpy(true).build()));
    starts.clear();
  }

  private void addSegments(InputRoot.Builder root, LocalInputs.Builder local) {
    for (int next = 0; next < chunks.size(); ) {
      ChunkPage.Builder page = ChunkPage.newBuilder();
      int bytes = 0;
      while (next < chunks.size()
          && page.getChunksCount() < InputIndex.MAX_SEGMENT_CHUNKS
          && bytes + chunks.get(next).getPayload().getSize() <= InputIndex.SEGMENT_BYTES) {
        page.addBlockRoots(chunks.get(next).getBlockRoot());
        Payload chunk = chunks.get(next++).getPayload();
        page.addChunks(chunk);
        bytes += (int) chunk.getSize();
      }
      root.addSegmentsBuilder().setBytes(bytes).setPage(addPage(page.build(), local));
    }
  }

  private static Payload addPage(MessageLite page, LocalInputs.Builder local) {
    Malformed.unless(
        page.getSerializedSize() <= PayloadHash.CHUNK_BYTES, "so many inputs need shorter names");
    Recipe recipe = hashed(Recipe.newBuilder().addSlices(sliceOf(page.toByteString())).build());
    local.addRecipes(recipe);
    return recipe.getPayload();
  }

  private static Recipe hashed(Recipe recipe) {
    if (recipe.hasPayload()) {
      return recipe;
    }
    ByteString bytes = InputData.join(recipe.getSlicesList());
    return recipe.toBuilder()
        .setPayload(PayloadHash.of(bytes.asReadOnlyByteBuffer()))
        .setBlockRoot(new BlockTree(bytes).root())
        .build();
  }

  static Slice sliceOf(ByteString bytes) {
    return Slice.newBuilder().setData(bytes).setSize(bytes.size()).build();
  }

  private static Slice part(Slice whole, long at, long size) {
    return whole.getPath().isEmpty()
        ? sliceOf(whole.getData().substring((int) at, (int) (at + size)))
        : whole.toBuilder().setOffset(whole.getOffset() + at).setSize(size).build();
  }
}
