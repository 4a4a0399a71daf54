package quarry.python;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import quarry.runtime.codec.TaskFailure;
import quarry.runtime.job.JobFlags;
import quarry.runtime.sandbox.classes.Refusal;

/**
 * All that a job's code is.
 *
 * @param runtime names the interpreter, so that the code's hash does too
 * @param main the file that has the root task
 * @param files by their paths in the job's folder
 */
record Sources(String runtime, String main, JobFlags flags, NavigableMap<String, byte[]> files) {
  static final int MAX_BYTES = 60 << 20;

  private static final int MAX_PACKED_BYTES = 64 << 20;
  private static final byte[] MAGIC = "\0python\1".getBytes(US_ASCII);

  static boolean hasMagic(byte[] code) {
    return Arrays.equals(code, 0, Math.min(code.length, MAGIC.length), MAGIC, 0, MAGIC.length);
  }

  static Sources parse(byte[] code) throws Refusal {
    try (InputStream in =
        new InflaterInputStream(new ByteArrayInputStream(code, MAGIC.length, code.length))) {
      Parts parts = Parts.of(Marshal.read(ByteBuffer.wrap(in.readNBytes(MAX_PACKED_BYTES))));
      NavigableMap<String, byte[]> files = new TreeMap<>();
      for (Parts file : parts.list(4).each()) {
        files.put(file.text(0), file.bytes(1));
      }
      JobFlags flags = new JobFlags(parts.list(2).texts(), parts.isTrue(3));
      return new Sources(parts.text(0), parts.text(1), flags, files);
    } catch (IOException | TaskFailure e) {
      throw new Refusal("the job's Python files are damaged");
    }
  }

  Sources with(JobFlags given) {
    return new Sources(runtime, main, given, files);
  }

  byte[] toBytes() throws IOException {
    var all = files.entrySet().stream().map(it -> List.of(it.getKey(), it.getValue())).toList();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(MAGIC);
    try (OutputStream out = new DeflaterOutputStream(bytes)) {
      out.write(
          Marshal.write(
              List.of(runtime, main, List.copyOf(flags.perTask()), flags.stillClock(), all)));
    }
    return bytes.toByteArray();
  }
}
