package quarry.model.inputs;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.model.Incoming;
import quarry.model.Malformed;
import quarry.model.PayloadHash;
import quarry.model.Piece;
import quarry.wire.ChunkPage;
import quarry.wire.InputFile;
import quarry.wire.InputRoot;
import quarry.wire.InputTree;
import quarry.wire.NamePage;
import quarry.wire.Payload;

/** The checked root of a job's inputs. Its methods throw {@link Malformed} on an unsound tree. */
public final class InputIndex {
  public static final long MAX_BYTES = 8L << 30;
  public static final int MAX_FILES = 100_000;
  public static final int MAX_NAME_BYTES = 512;
  public static final int SEGMENT_BYTES = 8 << 20;
  public static final int MAX_SEGMENT_CHUNKS = 256;
  public static final int MAX_SEGMENTS = 4096;
  static final String TOO_LARGE = "a job's inputs take at most 8 GiB in all";

  private static final long MAX_PAGES_BYTES = 80L << 20;

  /** Each payload is a file on a keeper's disk, so a tree cannot have many and count as small. */
  private static final int LEAST_BYTES_PER_SEGMENT = 256 << 10;

  private static final String UNSOUND = "the job's inputs are not a sound tree";

  private final InputRoot root;

  /** Where each segment begins in the stream, and then where the last ends. */
  private final long[] starts;

  public InputIndex(InputTree tree, ByteString rootBytes) {
    root = parse(InputRoot.parser(), rootBytes);
    starts = new long[root.getSegmentsCount() + 1];
    for (int i = 0; i < segments(); i++) {
      Malformed.unless(bytesOf(i) > 0 && bytesOf(i) <= SEGMENT_BYTES, UNSOUND);
      starts[i + 1] = starts[i] + bytesOf(i);
    }
    Malformed.unless(
        segments() <= Math.min(MAX_SEGMENTS, 16 + streamBytes() / LEAST_BYTES_PER_SEGMENT)
            && pages().stream().allMatch(InputIndex::isPage)
            && sum(pages()) <= MAX_PAGES_BYTES
            && rootBytes.size() + sum(pages()) + streamBytes() == tree.getBytes(),
        UNSOUND);
  }

  /** Checks what a submission says, in words fit for its submitter. */
  public static void check(InputTree tree) {
    Malformed.unless(isPage(tree.getRoot()) && tree.getBytes() > 0, UNSOUND);
    Malformed.unless(tree.getBytes() <= MAX_BYTES + MAX_PAGES_BYTES, TOO_LARGE);
  }

  public static long sum(Collection<Payload> payloads) {
    return payloads.stream().mapToLong(Payload::getSize).sum();
  }

  public int segments() {
    return starts.length - 1;
  }

  public long streamBytes() {
    return starts[segments()];
  }

  public long startOf(int segment) {
    return starts[segment];
  }

  public int bytesOf(int segment) {
    return root.getSegments(segment).getBytes();
  }

  /** For a position within the stream. */
  public int segmentAt(long position) {
    int found = Arrays.binarySearch(starts, position);
    return found >= 0 ? found : -found - 2;
  }

  public Payload pageOf(int segment) {
    return root.getSegments(segment).getPage();
  }

  /** The pages of chunks, and then those of names. */
  public List<Payload> pages() {
    return Stream.concat(
            root.getSegmentsList().stream().map(InputRoot.Segment::getPage), namePages().stream())
        .toList();
  }

  public List<Payload> namePages() {
    return root.getNamesList().stream().map(InputRoot.Names::getPage).toList();
  }

  /** The only page that can have the name, if any can. */
  public @Nullable Payload namePageFor(String name) {
    Payload page = null;
    for (InputRoot.Names names : root.getNamesList()) {
      if (names.getFirst().compareTo(name) > 0) {
        break;
      }
      page = names.getPage();
    }
    return page;
  }

  /** The pages that can have names which begin so. */
  public List<Payload> namePagesWith(String prefix) {
    Payload first = namePageFor(prefix);
    return root.getNamesList().stream()
        .filter(names -> names.getPage().equals(first) || names.getFirst().startsWith(prefix))
        .map(InputRoot.Names::getPage)
        .toList();
  }

  public List<Payload> chunksIn(int segment, ByteString page) {
    return chunkPage(segment, page).getChunksList();
  }

  public ChunkPage chunkPage(int segment, ByteString bytes) {
    ChunkPage page = parse(ChunkPage.parser(), bytes);
    List<Payload> chunks = page.getChunksList();
    Malformed.unless(
        chunks.size() <= MAX_SEGMENT_CHUNKS
            && chunks.stream()
                .allMatch(chunk -> PayloadHash.isSound(chunk) && chunk.getSize() <= Piece.MAX_BYTES)
            && page.getBlockRootsCount() == chunks.size()
            && sum(chunks) == bytesOf(segment),
        UNSOUND);
    return page;
  }

  public List<InputFile> filesIn(ByteString page) {
    List<InputFile> files = parse(NamePage.parser(), page).getFilesList();
    for (InputFile file : files) {
      Malformed.unless(
          file.getStart() >= 0
              && file.getSize() >= 0
              && file.getSize() <= streamBytes() - file.getStart(),
          UNSOUND);
    }
    return files;
  }

  private static boolean isPage(Payload page) {
    return PayloadHash.isSound(page) && page.getSize() <= PayloadHash.CHUNK_BYTES;
  }

  private static <T extends Message> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return Incoming.parse(parser, bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed(UNSOUND);
    }
  }
}
