package quarry.peer.http;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import quarry.model.PayloadHash;
import quarry.model.inputs.InputIndex;
import quarry.peer.http.Problem.Kind;
import quarry.peer.keys.DiskWait;
import quarry.peer.keys.Presence;
import quarry.peer.keys.PrivateFiles;

/**
 * Bytes that a caller sends ahead of a job, in as many requests as it likes, for the job to name as
 * inputs. Each upload is a file, and beside it stands how much of that has been synced.
 *
 * <p>Invariant: the bytes below that size never change, until the upload is deleted.
 */
public final class StagedUploads {
  public static final String FOLDER_NAME = "http-uploads";

  private static final String SIZE = ".size";
  private static final long ROOM_BYTES = 2 * InputIndex.MAX_BYTES;
  private static final long FREE_DRIVE_BYTES = 512 << 20;
  private static final int MAX_UPLOADS = 1000;
  private static final Duration KEPT_FOR = Duration.ofDays(1);

  private final Path folder;
  private final Set<String> changing = ConcurrentHashMap.newKeySet();
  private final Map<String, Double> placed = new ConcurrentHashMap<>();

  /** How many submissions read each file. It is not deleted under them. */
  private final Map<Path, Integer> readers = new HashMap<>();

  interface Reading extends AutoCloseable {
    @Override
    void close();
  }

  StagedUploads(Path profile) {
    folder = profile.resolve(FOLDER_NAME);
  }

  List<Route> routes() {
    String path = "/v1/uploads/{upload}";
    return List.of(
        Route.get(path, request -> describe(request.job())),
        new Route("PUT", path, List.of("offset"), true, request -> alone(request, this::append)),
        new Route("DELETE", path, List.of(), true, request -> alone(request, this::delete)));
  }

  Path file(String name) {
    if (!name.matches("[a-z0-9_-]{1,100}")) {
      throw Problem.bad("an upload's name has up to 100 small letters, digits, '_' and '-'");
    }
    // Windows keeps some bare names for devices.
    return folder.resolve("u-" + name);
  }

  /** 0 if there is no such upload. */
  long size(String name) throws IOException {
    Path size = sizeFile(file(name));
    try {
      long synced = Presence.exists(size) ? Long.parseLong(PrivateFiles.read(size)) : 0;
      // A folder that was restored may have a size without its bytes.
      return synced == 0 || Files.size(file(name)) < synced ? 0 : synced;
    } catch (NoSuchFileException deleted) {
      return 0;
    }
  }

  synchronized Reading read(Set<String> names) {
    List<Path> files = names.stream().map(this::file).toList();
    files.forEach(file -> readers.merge(file, 1, Integer::sum));
    return () -> files.forEach(this::endReading);
  }

  private synchronized void endReading(Path file) {
    readers.computeIfPresent(file, (_, count) -> count == 1 ? null : count - 1);
  }

  private synchronized boolean isRead(Path file) {
    return readers.containsKey(file);
  }

  /** Notes what share of the inputs of a job that names the upload is with its keepers. */
  void setPlaced(String name, double share) {
    placed.put(name, share);
  }

  private Reply describe(String name) throws IOException {
    return Reply.json(Map.of("size", size(name), "placed", placed.getOrDefault(name, 0.0)));
  }

  private Reply alone(Request request, Route.Handler change) throws InterruptedException {
    if (!changing.add(request.job())) {
      throw Problem.busy("another request is changing this upload", 1);
    }
    try {
      return change.answer(request);
    } catch (DiskWait.Overdue hung) {
      throw Problem.of(Kind.NO_ANSWER, hung);
    } catch (IOException e) {
      throw Problem.busy("this peer cannot change the upload: " + e, 60);
    } finally {
      changing.remove(request.job());
    }
  }

  /** What the upload has already is passed over, so a request may be repeated. */
  private Reply append(Request request) throws IOException {
    Path file = file(request.job());
    long offset = request.bytes("offset");
    long length = request.contentLength();
    if (length > InputIndex.MAX_BYTES - offset) {
      throw new Problem(Kind.TOO_LARGE, "an upload takes at most 8 GiB");
    }
    List<File> others = sweep(file);
    long size = size(request.job());
    long end = offset + length;
    if (offset > size) {
      throw Problem.bad("this upload goes on at offset " + size).with("size", size);
    }
    requireRoom(others, end - size);
    InputStream body = request.exchange().getRequestBody();
    requireSame(body, file, offset, Math.min(end, size));
    if (end > size) {
      try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
        body.transferTo(Channels.newOutputStream(out.truncate(size).position(size)));
        if (out.size() != end) {
          throw Problem.bad("the request is shorter than its Content-Length");
        }
        out.force(true);
      }
      PrivateFiles.write(sizeFile(file), Long.toString(end));
    }
    return describe(request.job());
  }

  private static void requireSame(InputStream body, Path file, long from, long to)
      throws IOException {
    if (from < to) {
      try (InputStream kept = Files.newInputStream(file)) {
        kept.skipNBytes(from);
        for (long at = from; at < to; at += PayloadHash.CHUNK_BYTES) {
          int length = (int) Math.min(PayloadHash.CHUNK_BYTES, to - at);
          if (!Arrays.equals(body.readNBytes(length), kept.readNBytes(length))) {
            throw new Problem(
                Kind.KEY_REUSED, "this upload has other bytes there; delete it first");
          }
        }
      }
    }
  }

  private Reply delete(Request request) throws IOException {
    if (isRead(file(request.job()))) {
      throw Problem.busy("a submission is reading this upload", 1);
    }
    delete(file(request.job()));
    return describe(request.job());
  }

  private void delete(Path file) throws IOException {
    Files.deleteIfExists(sizeFile(file));
    Files.deleteIfExists(file);
    placed.keySet().removeIf(name -> file(name).equals(file));
  }

  /** Deletes the uploads that were given up, and returns the others. */
  private List<File> sweep(Path resumed) throws IOException {
    PrivateFiles.createFolder(folder);
    File[] files = folder.toFile().listFiles((_, name) -> !name.contains("."));
    List<File> left = new ArrayList<>();
    for (File file : files == null ? new File[0] : files) {
      if (System.currentTimeMillis() - file.lastModified() > KEPT_FOR.toMillis()
          && !file.toPath().equals(resumed)
          && !isRead(file.toPath())) {
        delete(file.toPath());
      } else {
        left.add(file);
      }
    }
    return left;
  }

  private void requireRoom(List<File> uploads, long moreBytes) {
    if (moreBytes <= 0) {
      return;
    } else if (uploads.size() > MAX_UPLOADS
        || uploads.stream().mapToLong(File::length).sum() + moreBytes > ROOM_BYTES) {
      throw Problem.busy("this peer keeps at most 1,000 uploads and 16 GiB; delete some", 60);
    } else if (folder.toFile().getUsableSpace() < moreBytes + FREE_DRIVE_BYTES) {
      throw Problem.busy("this peer's disk has no room for the upload", 60);
    }
  }

  private static Path sizeFile(Path file) {
    return file.resolveSibling(file.getFileName() + SIZE);
  }
}
