package quarry.wasm.binary;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import quarry.runtime.codec.Titles;

/** Reads and validates one module's sections. */
final class Sections {
  /** The IDs of sections, in the order that they must have. */
  private static final List<Integer> ORDER = List.of(1, 2, 3, 4, 5, 13, 6, 7, 8, 9, 12, 10, 11);

  private static final int MAX_CODE_BYTES = 8 << 20;
  private static final int MAX_TYPES = 5_000;
  private static final int MAX_ENTRIES = 100_000;
  private static final int MAX_NAME_CHARS = 80;
  private static final Pattern RUST_HASH = Pattern.compile("::h\\p{XDigit}{16}$");

  private static final int WIDE_FLAG = 4;

  private final WasmModule module = new WasmModule();
  private final Set<String> exported = new HashSet<>();
  private long tableSize;
  private long segments;
  private long declaredSegments = -1;

  private record Limits(long least, long most) {}

  Sections(boolean isOfRuntime) {
    module.isOfRuntime = isOfRuntime;
  }

  WasmModule read(Cursor in) {
    BadModule.supports(in.fixed(4) == 1, "components, or modules of another version than 1");
    for (int last = -1; in.remaining() > 0; ) {
      int id = in.u8();
      Cursor section = in.sized();
      if (id != 0) {
        BadModule.unless(ORDER.indexOf(id) > last, "a section is unknown or out of order");
        last = ORDER.indexOf(id);
        section(id, section);
        BadModule.unless(section.remaining() == 0, "a section is longer than its contents");
      } else {
        switch (section.name()) {
          case "name" -> names(section);
          case Region.SECTION ->
              module.regions = section.vector(MAX_ENTRIES, "globals", () -> region(section));
          case WasmModule.STILL_CLOCK -> module.hasStillClock = true;
          default -> {}
        }
      }
    }
    BadModule.unless(
        module.functions.size() == module.imports.size() + module.bodies.size(),
        "its functions and their bodies differ in number");
    BadModule.unless(
        declaredSegments < 0 || declaredSegments == segments, "its data is counted wrongly");
    return module;
  }

  private void section(int id, Cursor in) {
    switch (id) {
      case 1 -> module.types.addAll(in.vector(MAX_TYPES, "types", () -> signature(in)));
      case 2 -> each(in, 1000, "imports", this::imported);
      case 3 ->
          module.functions.addAll(
              in.vector(MAX_ENTRIES, "functions", () -> in.oneOf(module.types, "type")));
      case 4 -> each(in, 1, "table", this::table);
      case 5 -> each(in, 1, "memory", this::memory);
      case 6 -> each(in, 10_000, "globals", this::global);
      case 7 -> each(in, MAX_ENTRIES, "exports", this::export);
      case 8 -> {
        int start = function(in);
        BadModule.unless(
            module.functions.get(start).equals(Signature.EMPTY), "its start has the wrong type");
        module.start = OptionalInt.of(start);
      }
      case 9 -> each(in, 100, "element segments", this::elements);
      case 10 -> {
        BadModule.supports(
            module.isOfRuntime || in.remaining() <= MAX_CODE_BYTES,
            "more than 8 MiB of instructions");
        module.bodies.addAll(in.vector(MAX_ENTRIES, "functions", in::sized));
      }
      case 11 -> each(in, MAX_ENTRIES, "data segments", this::data);
      case 12 -> declaredSegments = in.u32();
      default -> throw BadModule.unsupported("exceptions: compile with -fno-exceptions");
    }
  }

  private static void each(Cursor in, int most, String things, Consumer<Cursor> entry) {
    for (int left = in.count(most, things); left > 0; left--) {
      entry.accept(in);
    }
  }

  private static Signature signature(Cursor in) {
    BadModule.supports(in.u8() == 0x60, "types other than those of functions");
    return new Signature(
        in.vector(WasmModule.MAX_ARITY, "parameters", in::type),
        in.vector(WasmModule.MAX_ARITY, "results", in::type));
  }

  private int function(Cursor in) {
    return in.index(module.functions.size(), "function");
  }

  private void imported(Cursor in) {
    String from = Titles.clip(in.name(), MAX_NAME_CHARS);
    String name = Titles.clip(in.name(), MAX_NAME_CHARS);
    BadModule.supports(in.u8() == 0, "imports other than functions, such as " + from + "." + name);
    Signature signature = in.oneOf(module.types, "type");
    module.imports.add(new WasmModule.Import(from, name, signature));
    module.functions.add(signature);
  }

  private Limits limits(Cursor in, long ceiling) {
    int flags = in.u8();
    BadModule.supports((flags & ~WIDE_FLAG) <= 1, "threads");
    Type address = (flags & WIDE_FLAG) == 0 ? Type.I32 : Type.I64;
    BadModule.supports(
        !module.hasTable || address == module.address, "a table and a memory of different widths");
    module.address = address;
    Limits limits = new Limits(in.u32(), (flags & 1) == 1 ? in.u32() : ceiling);
    BadModule.unless(limits.least <= limits.most && limits.most <= ceiling, "a size is too large");
    return limits;
  }

  private void table(Cursor in) {
    BadModule.supports(in.u8() == 0x70, "reference types");
    tableSize = limits(in, 0xFFFFFFFFL).least;
    module.hasTable = true;
    BadModule.supports(tableSize <= MAX_ENTRIES, "a table of more than 100,000 functions");
  }

  private void memory(Cursor in) {
    Limits limits = limits(in, 1 << 16);
    BadModule.supports(limits.least <= WasmModule.MAX_PAGES, "more than 1 GiB of memory");
    module.hasMemory = true;
    module.pages = (int) limits.least;
    module.maxPages = (int) Math.min(limits.most, WasmModule.MAX_PAGES);
  }

  private void global(Cursor in) {
    Type type = in.type();
    int mutable = in.u8();
    BadModule.unless(mutable <= 1, "a global's mutability is unknown");
    module.globals.add(new WasmModule.Global(type, mutable == 1, constant(in, type)));
  }

  /** All operands of a constant expression have the type of its value. */
  private static long constant(Cursor in, Type type) {
    ArrayDeque<Long> stack = new ArrayDeque<>();
    int add = type == Type.I32 ? 0x6A : 0x7C;
    for (int opcode = in.u8(); opcode != 0x0B; opcode = in.u8()) {
      if (opcode >= 0x41 && opcode <= 0x44 && Type.ofConstant(opcode) == type) {
        BadModule.supports(stack.size() < 100, "so long an initial value");
        stack.push(in.constant(type));
      } else {
        BadModule.unless(
            !type.isFloat() && opcode >= add && opcode <= add + 2 && stack.size() >= 2,
            "an initial value is no constant of its type");
        long b = stack.pop();
        long a = stack.pop();
        stack.push(opcode == add ? a + b : opcode == add + 1 ? a - b : a * b);
      }
    }
    BadModule.unless(stack.size() == 1, "an initial value is no constant of its type");
    return type == Type.I32 ? stack.pop().intValue() : stack.pop();
  }

  private void export(Cursor in) {
    String name = in.name();
    BadModule.unless(exported.add(name), "two exports have one name");
    switch (in.u8()) {
      case 0 -> module.exports.put(name, function(in));
      case 1 -> in.index(module.hasTable ? 1 : 0, "table");
      case 2 -> in.index(module.hasMemory ? 1 : 0, "memory");
      case 3 -> in.index(module.globals.size(), "global");
      default -> throw new BadModule("an export's kind is unknown");
    }
  }

  private void elements(Cursor in) {
    long flags = in.u32();
    BadModule.supports(flags == 0 || (flags == 2 && in.u32() == 0), "reference types");
    long at = constant(in, module.address);
    BadModule.unless(module.hasTable && (flags == 0 || in.u8() == 0), "elements have no table");
    List<Integer> functions = in.vector(MAX_ENTRIES, "elements", () -> function(in));
    BadModule.unless(at >= 0 && at + functions.size() <= tableSize, "elements lie past the table");
    for (int i = 0; i < functions.size(); i++) {
      module.table.put((int) at + i, functions.get(i));
    }
  }

  /** A passive segment is left out, since the instructions that read one are refused. */
  private void data(Cursor in) {
    segments++;
    long flags = in.u32();
    if (flags == 1) {
      in.sized();
      return;
    }
    BadModule.unless(
        module.hasMemory && (flags == 0 || (flags == 2 && in.u32() == 0)), "data has no memory");
    long at = constant(in, module.address);
    ByteString bytes = in.sized().rest();
    BadModule.unless(
        at >= 0 && at + bytes.size() <= (long) module.pages * WasmModule.PAGE_BYTES,
        "data lies past the memory");
    module.data.add(new WasmModule.Data((int) at, bytes));
  }

  private static Region region(Cursor in) {
    return new Region(
        (int) in.u32(),
        in.oneOf(List.of(Region.Rule.values()), "rule"),
        Titles.clip(in.name(), MAX_NAME_CHARS));
  }

  private void names(Cursor in) {
    try {
      while (in.remaining() > 0) {
        int id = in.u8();
        Cursor part = in.sized();
        if (id == 0) {
          module.name = Titles.clip(part.name().replaceFirst("\\.wasm$", ""), MAX_NAME_CHARS);
        } else if (id == 1) {
          each(part, MAX_ENTRIES, "names", this::functionName);
        }
      }
    } catch (BadModule unreadable) {
      // The specification lets no custom section make a module invalid.
    }
  }

  private void functionName(Cursor in) {
    int function = function(in);
    String name = RUST_HASH.matcher(in.name()).replaceFirst("");
    module.functionNames.put(function, Titles.clip(name, MAX_NAME_CHARS));
  }
}
