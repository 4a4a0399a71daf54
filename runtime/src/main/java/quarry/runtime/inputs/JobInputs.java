package quarry.runtime.inputs;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.api.Inputs;
import quarry.model.Hash;
import quarry.model.Malformed;
import quarry.model.inputs.InputData;
import quarry.model.inputs.InputNames;
import quarry.runtime.codec.ByteOrderMark;
import quarry.runtime.codec.Codec;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.sandbox.support.Meter;
import quarry.runtime.sandbox.support.StepStopped;
import quarry.runtime.sandbox.support.StepThread;
import quarry.wire.InputFile;
import quarry.wire.InputTree;
import quarry.wire.Outcome;
import quarry.wire.Payload;

/** One thread's view of a job's inputs. */
public final class JobInputs implements Inputs.Source {
  /**
   * The name of a root task that is too large for its submission, or of a sweep's tasks. The job
   * cannot see it.
   */
  public static final String LARGE_ROOT = "/";

  private static final int MAX_READ_BYTES = 1 << 30;
  private static final int BYTES_PER_FUEL = 4;
  private static final int FUEL_PER_CALL = 500;
  private static final int FUEL_PER_NAME = 50;
  private static final int FIRST_LINE_END_BYTES = 1 << 10;
  private static final int FUEL_PER_HEADER = 2000;
  private static final int FUEL_PER_INDEX = 10;
  private static final int NAMES_SHOWN = 20;

  /** The names of files whose bytes are surely not just their numbers. */
  private static final Pattern NOT_BARE =
      Pattern.compile("(?i)\\.(npy|npz|csv|tsv|txt|json|gz|zip|pkl|mat|h5|parquet)$");

  private final InputTree tree;
  private final ChunkSource source;
  private final InputCache cache;
  private final TreeReader reader;
  private final @Nullable Codec codec;
  private final boolean metered;

  // Reading a header again between two ranges would stop the reader from fetching ahead.
  private @Nullable InputFile lastLookedInto;
  private @Nullable StoredArray lastArray;

  public JobInputs(InputTree tree, ChunkSource source, InputCache cache) {
    this(tree, source, cache, null, true);
  }

  private JobInputs(
      InputTree tree,
      ChunkSource source,
      InputCache cache,
      @Nullable Codec codec,
      boolean metered) {
    this.tree = tree;
    this.source = source;
    this.cache = cache;
    this.codec = codec;
    this.metered = metered;
    reader = new TreeReader(tree, source, cache);
  }

  /** A chunk that cannot be read is no outcome: it stops the step, as the stop's cause. */
  public static JobInputs of(InputData data) {
    ChunkSource source =
        new ChunkSource() {
          @Override
          public ByteString read(Payload chunk) {
            return orStop(() -> data.read(chunk));
          }

          @Override
          public Outcome resultOf(Hash job) {
            return orStop(() -> data.resultOf(job));
          }
        };
    return new JobInputs(data.tree(), source, new InputCache());
  }

  private static <T> T orStop(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (UncheckedIOException e) {
      StepStopped stop = new StepStopped(StepStopped.Reason.CANCELLED, "an input is lost");
      stop.initCause(e);
      throw uncatchable(stop);
    }
  }

  /** For code that runs as plain Java. */
  public static JobInputs unmetered(InputData data) {
    return new JobInputs(data.tree(), data::read, new InputCache(), null, false);
  }

  /** Makes a stop that arose in a read one that job code cannot catch. */
  public static StepStopped uncatchable(StepStopped stop) {
    if (Thread.currentThread() instanceof StepThread thread && thread.meter != null) {
      thread.meter.cancelWith(stop);
    }
    return stop;
  }

  /** Another thread's view of the same inputs. */
  public JobInputs readingFrom(ChunkSource other) {
    return new JobInputs(tree, other, cache, codec, metered);
  }

  /** Another thread's view, which can also decode results. */
  public JobInputs decodingWith(Codec jobs) {
    return new JobInputs(tree, source, cache, jobs, metered);
  }

  /** Empty if there is none, or the tree is unsound. It costs no fuel. */
  public ByteString largeRoot() {
    try {
      InputFile file = reader.find(LARGE_ROOT);
      return file == null || file.getSize() > MAX_READ_BYTES
          ? ByteString.EMPTY
          : UnsafeByteOperations.unsafeWrap(read(file, 0, (int) file.getSize()));
    } catch (Malformed | TaskFailure unsound) {
      return ByteString.EMPTY;
    }
  }

  /** The size of {@link #LARGE_ROOT}. */
  public long rootDataSize() {
    return rootFile().getSize();
  }

  public ByteString rootData(long from, long to) {
    InputFile file = rootFile();
    requireRange(file, from, to);
    charge(FUEL_PER_CALL + to - from);
    return UnsafeByteOperations.unsafeWrap(read(file, from, lengthOf(file, to - from)));
  }

  private InputFile rootFile() {
    return sound(() -> Optional.ofNullable(reader.find(LARGE_ROOT)))
        .orElseThrow(() -> TaskFailure.mistake("the job is no sweep"));
  }

  @Override
  public List<String> names(String prefix) {
    List<String> names = sound(() -> reader.names(InputNames.composed(String.valueOf(prefix))));
    names.remove(LARGE_ROOT);
    charge(FUEL_PER_CALL + (long) FUEL_PER_NAME * names.size());
    return names;
  }

  /** Unlike {@link #names}, it costs little for the name of a large folder. */
  public boolean has(String name) {
    charge(FUEL_PER_CALL);
    return !name.equals(LARGE_ROOT) && sound(() -> reader.find(InputNames.composed(name)) != null);
  }

  @Override
  public long size(String name) {
    return findFile(name).getSize();
  }

  @Override
  public ByteBuffer bytes(String name) {
    InputFile file = findFile(name);
    chargeForWhole(file);
    return view(orderOf(file), whole(file));
  }

  @Override
  public ByteBuffer bytes(String name, long offset, int length) {
    InputFile file = findFile(name);
    requireRange(file, offset, offset + length);
    charge(length / BYTES_PER_FUEL);
    return view(orderOf(file), read(file, offset, lengthOf(file, length)));
  }

  private static ByteBuffer view(ByteOrder order, byte[] bytes) {
    return ByteBuffer.wrap(bytes).asReadOnlyBuffer().order(order);
  }

  private ByteOrder orderOf(InputFile file) {
    // Inputs that 0.6.0 has packed have only their names to go by.
    if (!file.getIsNpy() && file.getDtype().isEmpty() && !file.getName().endsWith(".npy")) {
      return ByteOrder.BIG_ENDIAN;
    }
    try {
      StoredArray array = arrayIn(file);
      return array == null ? ByteOrder.BIG_ENDIAN : array.type().order();
    } catch (Malformed notOfNumbers) {
      // The job knows this format better.
      return ByteOrder.BIG_ENDIAN;
    }
  }

  @Override
  public long[] shape(String name) {
    InputFile file = findFile(name);
    StoredArray array =
        asArray(file, () -> Optional.ofNullable(arrayIn(file)))
            .orElseThrow(() -> mistake(file, "has no shape, as it is no array and no .npy file"));
    return array.shape().stream().mapToLong(it -> it).toArray();
  }

  @Override
  public <T> T elements(String name, Class<T> type) {
    InputFile file = findFile(name);
    StoredArray array = arrayOrBare(file, type);
    return elements(file, array, type, 0, lengthOf(file, array.count()));
  }

  @Override
  public <T> T elements(String name, Class<T> type, long from, int count) {
    InputFile file = findFile(name);
    return elements(file, arrayOrBare(file, type), type, from, count);
  }

  private <T> T elements(InputFile file, StoredArray array, Class<T> type, long from, int count) {
    if (from < 0 || count < 0 || count > array.count() - from) {
      throw mistake(
          file, "has " + array.count() + " elements, and not " + count + " from index " + from);
    }
    long size = array.type().bytes();
    charge(lengthOf(file, count * Math.max(size, Elements.typeOf(type).bytes())) / 2);
    byte[] bytes;
    if (array.isByColumns()) {
      if (file.getSize() > MAX_READ_BYTES) {
        throw mistake(file, "is over 1 GiB in Fortran's order: save numpy.ascontiguousarray of it");
      }
      chargeForWhole(file);
      charge((long) count * array.shape().size() * FUEL_PER_INDEX);
      bytes = array.gather(whole(file), from, count);
    } else {
      bytes = read(file, array.offset() + from * size, (int) (count * size));
    }
    return asArray(file, () -> Elements.decode(array.type(), bytes, from, type));
  }

  private StoredArray arrayOrBare(InputFile file, Class<?> type) {
    return asArray(
        file,
        () -> {
          StoredArray array = arrayIn(file);
          Malformed.unless(
              array != null || !NOT_BARE.matcher(file.getName()).find(),
              "save it with numpy.save, or read text with Inputs.lines");
          return array != null ? array : StoredArray.bare(Elements.typeOf(type), file.getSize());
        });
  }

  private @Nullable StoredArray arrayIn(InputFile file) {
    charge(FUEL_PER_HEADER);
    if (!file.equals(lastLookedInto)) {
      lastArray = StoredArray.of(file, length -> read(file, 0, length));
      lastLookedInto = file;
    }
    return lastArray;
  }

  private static <T> T asArray(InputFile file, Supplier<T> reading) {
    try {
      return reading.get();
    } catch (Malformed e) {
      throw mistake(file, "cannot be read as an array: " + e.getMessage());
    }
  }

  private void chargeForWhole(InputFile file) {
    // Inputs that all fit the cache are copied only once or twice, however often they are read.
    boolean isCopied = tree.getBytes() > InputCache.WHOLE_FILES_BYTES;
    charge(isCopied ? file.getSize() / BYTES_PER_FUEL : 0);
  }

  @Override
  public String text(String name) {
    InputFile file = findFile(name);
    charge(file.getSize());
    return ByteOrderMark.strip(utf8(file, UnsafeByteOperations.unsafeWrap(whole(file))));
  }

  @Override
  public List<String> lines(String name, long from, long to) {
    InputFile file = findFile(name);
    requireRange(file, from, to);
    charge(to - from);
    // With the byte before it, which says whether a line begins at the range's start.
    long start = Math.max(0, from - 1);
    ByteString bytes =
        UnsafeByteOperations.unsafeWrap(read(file, start, lengthOf(file, to - start)));
    bytes = from == 0 ? bytes : bytes.substring(firstLine(bytes).size());
    for (long at = to; at < file.getSize() && isMidLine(bytes); ) {
      long length = Math.min(file.getSize() - at, FIRST_LINE_END_BYTES + at - to);
      lengthOf(file, bytes.size() + length);
      charge(length);
      bytes =
          bytes.concat(firstLine(UnsafeByteOperations.unsafeWrap(read(file, at, (int) length))));
      at += length;
    }
    String text = utf8(file, bytes);
    return new ArrayList<>((from == 0 ? ByteOrderMark.strip(text) : text).lines().toList());
  }

  @Override
  @SuppressWarnings("NullAway") // A job's value may be null, and the API has no annotations.
  public Object result(String name) {
    InputFile file = find(name);
    if (!file.getIsResult()) {
      throw mistake(file, "is a file, and not the result of a job");
    }
    ByteString value = encodedValue(file);
    try {
      return requireNonNull(codec).decodeResult(value);
    } catch (Malformed e) {
      throw mistake(file, "cannot be read with this job's classes: " + e.getMessage());
    }
  }

  /** The encoded value of an input that is another job's result; null if it is a file. */
  public @Nullable ByteString encodedResult(String name) {
    InputFile file = find(name);
    return file.getIsResult() ? encodedValue(file) : null;
  }

  private ByteString encodedValue(InputFile file) {
    if (codec == null) {
      throw mistake(file, "is a result, which only a task can read, and no static initialiser");
    }
    return file.getResultOf().isEmpty() ? storedValue(file) : awaitedValue(file);
  }

  private ByteString storedValue(InputFile file) {
    charge(file.getSize());
    return UnsafeByteOperations.unsafeWrap(whole(file));
  }

  /** A job has one end, so this is the same on every peer. */
  private ByteString awaitedValue(InputFile file) {
    Hash job = sound(() -> Hash.from(file.getResultOf()));
    Outcome end = source.resultOf(job);
    if (end.hasFailure()) {
      throw mistake(
          file,
          "is the result of job %s, which has none: its state is %s"
              .formatted(job, end.getFailure().getKind()));
    }
    charge(end.getValue().size());
    return end.getValue();
  }

  private byte[] whole(InputFile file) {
    InputCache.WholeFile whole =
        cache.wholeFile(tree.getRoot(), file.getName(), lengthOf(file, file.getSize()));
    return fill(file.getStart(), whole.bytes, whole.filled);
  }

  private byte[] read(InputFile file, long offset, int length) {
    return fill(file.getStart() + offset, new byte[length], new AtomicInteger());
  }

  private byte[] fill(long start, byte[] bytes, AtomicInteger filled) {
    return sound(() -> {
      reader.read(start, bytes, filled);
      return bytes;
    });
  }

  private InputFile findFile(String name) {
    InputFile file = find(name);
    if (file.getIsResult()) {
      throw mistake(
          file,
          "is the result of a job, and not a file: read it with Inputs.result in Java, or save it"
              + " as a file and give that with --input");
    }
    return file;
  }

  private InputFile find(String name) {
    charge(FUEL_PER_CALL);
    String wanted = InputNames.composed(String.valueOf(name));
    return sound(() -> Optional.ofNullable(wanted.equals(LARGE_ROOT) ? null : reader.find(wanted)))
        .orElseThrow(() ->
            TaskFailure.mistake(
                "the job has no input named \"" + wanted + "\"; --input gave it " + someNames()));
  }

  private String someNames() {
    List<String> names = names("");
    if (names.size() > NAMES_SHOWN) {
      return names.subList(0, NAMES_SHOWN) + " and " + (names.size() - NAMES_SHOWN) + " more";
    }
    return names.isEmpty() ? "none" : names.toString();
  }

  private void charge(long fuel) {
    if (metered) {
      Meter.current().charge(fuel);
    }
  }

  /** A tree is unsound on every peer alike, so that is a task's failure. */
  private static <T> T sound(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (Malformed e) {
      throw TaskFailure.mistake(String.valueOf(e.getMessage()));
    }
  }

  private static boolean isMidLine(ByteString bytes) {
    return !bytes.isEmpty() && !endsLine(bytes.byteAt(bytes.size() - 1));
  }

  private static boolean endsLine(byte last) {
    return last == '\n' || last == '\r';
  }

  /** With its line end, if it has one. */
  private static ByteString firstLine(ByteString bytes) {
    for (int i = 0; i < bytes.size(); i++) {
      if (endsLine(bytes.byteAt(i))) {
        boolean isPair =
            bytes.byteAt(i) == '\r' && i + 1 < bytes.size() && bytes.byteAt(i + 1) == '\n';
        return bytes.substring(0, i + (isPair ? 2 : 1));
      }
    }
    return bytes;
  }

  private static String utf8(InputFile file, ByteString bytes) {
    if (!bytes.isValidUtf8()) {
      throw mistake(file, "is not UTF-8 text: save it as UTF-8, or use Inputs.bytes");
    }
    return bytes.toStringUtf8();
  }

  private static void requireRange(InputFile file, long from, long to) {
    if (from < 0 || to < from || to > file.getSize()) {
      throw mistake(
          file, "has " + file.getSize() + " bytes, and no range from " + from + " to " + to);
    }
  }

  private static int lengthOf(InputFile file, long length) {
    if (length > MAX_READ_BYTES) {
      throw mistake(file, "must be read in ranges of at most 1 GiB");
    }
    return (int) length;
  }

  private static TaskFailure mistake(InputFile file, String fault) {
    return TaskFailure.mistake("the input \"" + file.getName() + "\" " + fault);
  }
}
