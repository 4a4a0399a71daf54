package quarry.wasm.translate;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Cursor;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.Type;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Instance;
import quarry.wasm.translate.Op.Simple;

/** Validates one function's body, and turns it into {@link Ops}. */
final class FunctionTranslator {
  /** A frame also holds what the JIT inlines, and an indirect call has one of its own. */
  private static final int LEAST_FRAME_BYTES = 512;

  /** A function of this size that calls none leaves the test of its fuel to its caller. */
  private static final int SMALL_OPS = 400;

  private final WasmModule module;
  private final Callees callees;
  private final Cursor in;
  private final Ops ops;
  private final Operands stack;
  private final Blocks blocks;
  private final Locals locals;
  private int calls;

  FunctionTranslator(WasmModule module, Callees callees, int function) {
    this.module = module;
    this.callees = callees;
    in = module.bodies.get(function - module.imports.size()).copy();
    ops = new Ops(module.functions.get(function));
    stack = new Operands(ops);
    locals = new Locals(ops, stack);
    blocks = new Blocks(ops, stack, locals);
  }

  Ops translate() {
    int size = in.remaining();
    locals.declare(in, blocks::count);
    while (blocks.depth() > 0) {
      blocks.count();
      instruction(in.u8());
    }
    BadModule.unless(in.remaining() == 0, "code follows its end");
    leave();
    locals.dropNeedless();
    int slots = ops.slots + 2 * stack.greatestHeight;
    ops.prepend(() -> enter(LEAST_FRAME_BYTES + 8 * slots + 16 * calls + size / 8));
    return ops;
  }

  private void enter(int frameBytes) {
    ops.add(Simple.RESTORE);
    if (calls > 0) {
      ops.load(ops.stackRoom);
      ops.push(frameBytes);
      ops.add(1, CodeBuilder::isub);
      ops.store(ops.stackRoom);
      ops.trapIfNegative(ops.stackRoom, "tooDeep");
    }
    if (calls > 0 || ops.written > SMALL_OPS) {
      ops.add(Simple.REFUEL_IF_EMPTY);
    }
  }

  private void leave() {
    blocks.pay();
    ops.add(Simple.SAVE);
    List<Type> results = ops.signature.results();
    for (int i = results.size() - 1; i >= 0 && results.size() > 1; i--) {
      ops.storeIn("results", i, stack.popToVariable(results.get(i)));
    }
    ops.leave();
  }

  private void instruction(int opcode) {
    switch (opcode) {
      case 0x00 -> {
        ops.trap("unreachable");
        stack.jumped();
      }
      case 0x01 -> {}
      case 0x02, 0x03, 0x04, 0x0B -> edgeOfBlock(opcode);
      case 0x05 -> blocks.otherwise();
      case 0x0C -> blocks.jump(label());
      case 0x0D -> blocks.jumpIf(label());
      case 0x0E -> blocks.jumpByTable(in.vector(65_520, "cases", this::label), label());
      case 0x0F -> blocks.jump(blocks.depth() - 1);
      case 0x10 -> {
        int function = in.index(module.functions.size(), "function");
        call(module.functions.get(function), callees.direct(function));
      }
      case 0x11 -> {
        Signature signature = in.oneOf(module.types, "type");
        in.index(module.hasTable ? 1 : 0, "table");
        narrowAddress();
        call(Callees.withPointer(signature), callees.indirect(signature));
      }
      case 0x1A -> ops.pop(Objects.requireNonNullElse(stack.pop(), Type.I32));
      case 0x1B -> select(null);
      case 0x1C -> {
        BadModule.unless(in.u32() == 1, "a select must have one type");
        select(in.type());
      }
      case 0x20 -> locals.get(locals.named(in));
      case 0x21 -> locals.set(locals.named(in));
      case 0x22 -> locals.get(locals.set(locals.named(in)));
      case 0x23 -> getGlobal(in.index(module.globals.size(), "global"));
      case 0x24 -> setGlobal(in.index(module.globals.size(), "global"));
      case 0x3F -> onMemory(module.address == Type.I64 ? "wideSize" : "size", ">A", 1);
      case 0x40 -> onMemory("grow", "A>A", 1);
      case 0x41, 0x42, 0x43, 0x44 -> {
        Type type = Type.ofConstant(opcode);
        ops.push(type, in.constant(type));
        stack.push(type);
      }
      case 0x45 -> {
        stack.push(stack.pop(Type.I32));
        ops.add(new Op.Test(Ops.opposite(ops.takeCondition())));
      }
      case 0xFC -> extended(in.u32());
      case 0x06, 0x07, 0x08, 0x09, 0x0A, 0x18, 0x19, 0x1F ->
          throw BadModule.unsupported("exceptions: compile with -fno-exceptions");
      case 0x12, 0x13 -> throw BadModule.unsupported("tail calls");
      case 0x25, 0x26, 0xD0, 0xD1, 0xD2 -> throw BadModule.unsupported("reference types");
      case 0xFD -> throw BadModule.unsupported("SIMD");
      case 0xFE -> throw BadModule.unsupported("threads");
      default -> tabulated(opcode);
    }
  }

  private void tabulated(int opcode) {
    if (opcode >= MemoryAccess.FIRST_OPCODE && opcode <= MemoryAccess.LAST_OPCODE) {
      BadModule.unless(module.hasMemory, "there is no memory");
      MemoryAccess.translate(opcode, in, module, stack, ops);
    } else if (opcode >= Arithmetic.FIRST_OPCODE && opcode <= Arithmetic.LAST_OPCODE) {
      Arithmetic.of(opcode).translate(stack, ops);
    } else {
      throw new BadModule("instruction " + opcode + " is unknown");
    }
  }

  private void extended(long number) {
    if (number < Arithmetic.SATURATING_COUNT) {
      Arithmetic.saturating((int) number).translate(stack, ops);
    } else if (number == 10) {
      onMemory("copy", "AAA>", 2);
    } else if (number == 11) {
      onMemory("fill", "AIA>", 1);
    } else {
      throw BadModule.unsupported("passive segments, or instructions that change a table");
    }
  }

  private void edgeOfBlock(int opcode) {
    switch (opcode) {
      case 0x02 -> blocks.block(blockType());
      case 0x03 -> blocks.loop(blockType());
      case 0x04 -> blocks.ifTrue(blockType());
      default -> blocks.end();
    }
    stack.reload();
  }

  private Signature blockType() {
    if (in.peek() == 0x40) {
      in.u8();
      return Signature.EMPTY;
    } else if (in.peek() > 0x40 && in.peek() < 0x80) {
      return new Signature(List.of(), List.of(in.type()));
    }
    long index = in.signed(33);
    BadModule.unless(index >= 0 && index < module.types.size(), "a block's type is unknown");
    return module.types.get((int) index);
  }

  private int label() {
    return in.index(blocks.depth(), "label");
  }

  private void call(Signature signature, Op invocation) {
    calls++;
    stack.canonicalise(signature.params().size());
    ops.load(ops.stackRoom);
    invoke(signature, invocation);
    List<Type> results = signature.results();
    for (int i = 0; i < results.size() && results.size() > 1; i++) {
      ops.loadFrom("results", i, results.get(i));
    }
  }

  private void narrowAddress() {
    if (module.address == Type.I64) {
      checkUpperHalves(List.of(Type.I64), "badPointer");
      stack.pop(Type.I64);
      ops.add(1, CodeBuilder::l2i);
      stack.push(Type.I32);
    }
  }

  /** Of the addresses and sizes among the top values, which stay on the stack. */
  private void checkUpperHalves(List<Type> types, String trap) {
    if (module.isOfRuntime || !types.contains(Type.I64)) {
      return;
    }
    List<Op.Variable> values = types.reversed().stream().map(stack::popToVariable).toList();
    values.stream()
        .filter(it -> it.type() == Type.I64)
        .forEach(it -> ops.trapUnlessIndex(it, 0, trap));
    for (Op.Variable value : values.reversed()) {
      ops.load(value);
      stack.push(value.type());
    }
  }

  /**
   * Calls that method of {@link Instance}, in whose type A stands for an address. The instruction
   * names so many memories.
   */
  private void onMemory(String method, String letters, int memories) {
    for (int i = 0; i < memories; i++) {
      BadModule.unless(in.u8() == 0 && module.hasMemory, "there is no such memory");
    }
    Signature signature =
        Signature.of(letters.replace('A', module.address == Type.I64 ? 'J' : 'I'));
    if (signature.results().isEmpty()) {
      checkUpperHalves(signature.params(), "outOfBounds");
    }
    invoke(
        signature,
        Ops.call(Instance.class, method, Callees.onInstance(signature).descriptorString()));
  }

  private void invoke(Signature signature, Op invocation) {
    stack.popAll(signature.params());
    blocks.pay();
    ops.add(Simple.SAVE);
    ops.add(Simple.PUSH_INSTANCE);
    ops.add(invocation);
    ops.add(Simple.RESTORE);
    stack.pushAll(signature.results());
  }

  private void select(@Nullable Type declared) {
    Opcode branch = ops.takeCondition();
    stack.pop(Type.I32);
    stack.select(declared, branch);
  }

  private void getGlobal(int index) {
    WasmModule.Global global = module.globals.get(index);
    if (global.isMutable()) {
      ops.loadFrom("globals", index, global.type());
    } else {
      ops.push(global.type(), global.bits());
    }
    stack.push(global.type());
  }

  private void setGlobal(int index) {
    WasmModule.Global global = module.globals.get(index);
    BadModule.unless(global.isMutable(), "a constant global is set");
    stack.canonicalise(1);
    ops.storeIn("globals", index, stack.popToVariable(global.type()));
  }
}
