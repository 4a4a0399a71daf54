package quarry.peer.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.core.client.JobStatus;
import quarry.model.Named;
import quarry.peer.client.GridClient;
import quarry.peer.client.GridException;
import quarry.peer.client.Json;
import quarry.peer.client.PartialResult;
import quarry.peer.workers.ChildJvm;
import quarry.runtime.codec.PlainValues;
import quarry.wire.Outcome;
import quarry.wire.Payload;
import quarry.wire.Stretch;
import quarry.wire.Stretches;

/**
 * Turns one large value into JSON in a process of its own, which may take as much heap as a command
 * does, and gives it back. The peer only passes the bytes on, in and out.
 */
final class ValueWriter implements Json.Raw, AutoCloseable {
  private static final int WHOLE = 0;
  private static final int PARTS = 1;
  private static final int READY = 1;
  private static final int OWN_FAILURE = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Process child;

  ValueWriter() throws IOException {
    List<String> command = ChildJvm.java();
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:+UseCompactObjectHeaders", "-XX:-UsePerfData"));
    // Standard output is the pipe to the peer.
    command.addAll(
        List.of(
            "-Xlog:disable",
            "-XX:+DisplayVMOutputToStderr",
            "--sun-misc-unsafe-memory-access=allow"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), ValueWriter.class.getName()));
    child = ChildJvm.start(new ProcessBuilder(command));
  }

  /** Returns once the value is decoded, so that a failure can still be the reply's status. */
  void load(JobStatus status, GridClient client) throws GridException {
    load(toChild -> {
      toChild.write(WHOLE);
      requireNonNull(status.outcomeFinalOrNot()).writeDelimitedTo(toChild);
      client.copyPayloads(
          status.chain().id(), status.payloads(), (_, chunk) -> chunk.writeTo(toChild));
    });
  }

  /** The same for the list of a result's parts, which are decoded only as they are written. */
  void load(PartialResult result) throws GridException {
    load(toChild -> {
      toChild.write(PARTS);
      Stretches.newBuilder().addAllAll(result.stretches()).build().writeDelimitedTo(toChild);
      result.copyPayloads((_, bytes) -> BytesValue.of(bytes).writeDelimitedTo(toChild));
    });
  }

  private void load(Reply.Body value) throws GridException {
    OutputStream toChild = child.getOutputStream();
    try {
      value.writeTo(toChild);
      toChild.flush();
      if (child.getInputStream().read() != READY) {
        throw new EOFException("it ended");
      }
    } catch (GridException e) {
      throw e;
    } catch (IOException e) {
      if (exitStatus() != OWN_FAILURE) {
        throw Problem.busy("the process that decodes the value was ended", 1);
      }
      throw new Problem(
          Problem.Kind.TOO_LARGE,
          "this machine cannot decode the value, as it has too little memory or the value is unsound; `quarry result` says which");
    }
  }

  @Override
  public void writeTo(OutputStream out, boolean typed) throws IOException {
    child.getOutputStream().write(typed ? 1 : 0);
    child.getOutputStream().flush();
    child.getInputStream().transferTo(out);
    if (exitStatus() != 0) {
      throw new EOFException("the process that writes the value has failed");
    }
  }

  /** Call it once a pipe to the process has closed. */
  private int exitStatus() {
    return child.onExit().join().exitValue();
  }

  @Override
  public void close() {
    child.destroyForcibly();
  }

  static void main() throws IOException {
    Object value = System.in.read() == WHOLE ? read() : readParts();
    try (OutputStream out =
        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES)) {
      out.write(READY);
      out.flush();
      boolean typed = System.in.read() == 1;
      Json.write(typed && value != null ? new Json.Typed(value) : value, out);
    }
  }

  private static Object readParts() throws IOException {
    List<Stretch> stretches = Stretches.parseDelimitedFrom(System.in).getAllList();
    Map<Payload, ByteString> contents = new HashMap<>();
    for (Payload payload : PartialResult.namedBy(stretches)) {
      contents.put(payload, BytesValue.parseDelimitedFrom(System.in).getValue());
    }
    return PartialResult.json(stretches, it -> requireNonNull(contents.get(it)));
  }

  private static @Nullable Object read() throws IOException {
    Outcome outcome = Outcome.parseDelimitedFrom(System.in);
    Map<Payload, ByteString> contents = new HashMap<>();
    for (Payload payload : outcome.getPayloadsList()) {
      if (!contents.containsKey(payload)) {
        contents.put(
            payload,
            UnsafeByteOperations.unsafeWrap(System.in.readNBytes((int) payload.getSize())));
      }
    }
    return PlainValues.decode(
        Named.readInto(outcome, it -> requireNonNull(contents.get(it))).getValue());
  }
}
