package quarry.wasm.binary;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * A part of the memory, which reaches to the next. What lies before the first is each task's own.
 * Only the job's globals have names.
 */
public record Region(int address, Rule rule, String name) {
  /** The custom section that lists them. If a module has several, the last one holds. */
  static final String SECTION = "quarry.regions";

  public enum Rule {
    /** A task may leave anything there. */
    PER_TASK,
    /** The same, but for a task that starts only other functions: it may be their set-up. */
    THREAD_LOCAL,
    /** A task must leave it as it found it. */
    FROZEN
  }

  @SuppressWarnings("EnumOrdinal") // The section numbers the rules in their order.
  public static byte[] addTo(byte[] module, List<Region> regions) throws IOException {
    ByteString.Output section = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(section);
    out.writeUInt32NoTag(regions.size());
    for (Region region : regions) {
      out.writeUInt32NoTag(region.address);
      out.writeUInt32NoTag(region.rule.ordinal());
      out.writeStringNoTag(region.name);
    }
    out.flush();
    return WasmModule.withSection(module, SECTION, section.toByteString());
  }
}
