package quarry.wasm.binary;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A module's sections. Nothing changes them once they are read. */
public final class WasmModule {
  public static final int MAX_BYTES = 60 << 20;
  public static final int PAGE_BYTES = 1 << 16;

  /** Of parameters, and of results. */
  public static final int MAX_ARITY = 100;

  /** The empty section that {@code --still-clock} adds. */
  public static final String STILL_CLOCK = "quarry.still-clock";

  /** 1 GiB. */
  static final int MAX_PAGES = 1 << 14;

  private static final byte[] MAGIC = {0, 'a', 's', 'm'};

  /** A function of the host's. */
  public record Import(String module, String name, Signature signature) {}

  /** {@code bits} are its first value, with those of 32 bits sign-extended. */
  public record Global(Type type, boolean isMutable, long bits) {}

  /** Bytes that the memory starts with. They lie within it. */
  public record Data(int address, ByteString bytes) {}

  public final List<Signature> types = new ArrayList<>();
  public final List<Import> imports = new ArrayList<>();

  /** Of the imports, and then of the bodies. */
  public final List<Signature> functions = new ArrayList<>();

  public final List<Cursor> bodies = new ArrayList<>();
  public final List<Global> globals = new ArrayList<>();
  public final List<Data> data = new ArrayList<>();

  /** The exported functions. */
  public final Map<String, Integer> exports = new HashMap<>();

  /** The function that each pointer stands for. No instruction changes the table. */
  public final SortedMap<Integer, Integer> table = new TreeMap<>();

  final Map<Integer, String> functionNames = new HashMap<>();

  public String name = "job";

  /** In the order of their addresses. A module that Quarry did not build has none. */
  public List<Region> regions = List.of();

  public OptionalInt start = OptionalInt.empty();
  public boolean hasStillClock;
  public boolean hasTable;
  public boolean hasMemory;
  public int pages;
  public int maxPages;

  /** The type of addresses and of pointers to functions. */
  public Type address = Type.I32;

  /** Such code has no stray pointers, so only the low half of its addresses is looked at. */
  public boolean isOfRuntime;

  WasmModule() {}

  /** Adds a custom section at the end. */
  public static byte[] withSection(byte[] code, String name, ByteString contents)
      throws IOException {
    ByteString.Output whole = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(whole);
    out.writeRawBytes(code);
    out.writeRawByte(0);
    out.writeUInt32NoTag(CodedOutputStream.computeStringSizeNoTag(name) + contents.size());
    out.writeStringNoTag(name);
    out.writeRawBytes(contents);
    out.flush();
    return whole.toByteString().toByteArray();
  }

  public static boolean hasMagic(byte[] code) {
    return Arrays.equals(code, 0, Math.min(code.length, MAGIC.length), MAGIC, 0, MAGIC.length);
  }

  /** Throws {@link BadModule}. */
  public static WasmModule read(byte[] code) {
    BadModule.unless(hasMagic(code), "it is no WebAssembly module");
    BadModule.supports(code.length <= MAX_BYTES, "a module of more than 60 MiB");
    return new Sections(false).read(new Cursor(code, MAGIC.length, code.length));
  }

  /** A module that is part of the runtime, with 64-bit addresses and any amount of code. */
  public static WasmModule readWide(byte[] code) {
    return new Sections(true).read(new Cursor(code, MAGIC.length, code.length));
  }

  /** Whether its function and the host's fit. It may have an address where the host has an int. */
  public boolean fits(Signature own, Signature hosts) {
    return fit(own.params(), hosts.params()) && fit(own.results(), hosts.results());
  }

  private boolean fit(List<Type> own, List<Type> hosts) {
    return own.size() == hosts.size()
        && IntStream.range(0, own.size())
            .allMatch(i ->
                own.get(i) == hosts.get(i) || (own.get(i) == address && hosts.get(i) == Type.I32));
  }

  /** As the source has it, unless the module was stripped. */
  public String nameOf(int function) {
    return functionNames.getOrDefault(function, "function " + function);
  }
}
