package quarry.wasm.translate;

import static java.lang.constant.ConstantDescs.CD_VarHandle;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.stream.Stream;
import quarry.wasm.binary.BadModule;
import quarry.wasm.binary.Cursor;
import quarry.wasm.binary.Type;
import quarry.wasm.binary.WasmModule;
import quarry.wasm.machine.Views;
import quarry.wasm.translate.Op.Variable;

/** A load or a store of a value of that type, which the memory holds as {@code stored}. */
record MemoryAccess(Type type, TypeKind stored, boolean isUnsigned) {
  static final int FIRST_OPCODE = 0x28;
  static final int LAST_OPCODE = 0x3E;
  static final ClassDesc BYTES = CD_byte.arrayType();

  private static final int FIRST_STORE = 0x36;

  /** No linker puts data so low, so in a job with 64-bit addresses a null pointer traps. */
  private static final int NULL_BYTES = 1024;

  private static final ClassDesc VIEWS = Ops.describe(Views.class);

  /** By opcode, in the JVM's letters. */
  private static final List<MemoryAccess> ALL =
      Stream.of(
              "II JJ FF DD IB IBu IS ISu JB JBu JS JSu JI JIu II JJ FF DD IB IS JB JS JI"
                  .split(" "))
          .map(it ->
              new MemoryAccess(
                  Type.of(it.charAt(0)),
                  TypeKind.fromDescriptor(it.substring(1, 2)),
                  it.endsWith("u")))
          .toList();

  static void translate(int opcode, Cursor in, WasmModule module, Operands stack, Ops ops) {
    MemoryAccess access = ALL.get(opcode - FIRST_OPCODE);
    BadModule.unless(
        in.u32() <= Integer.numberOfTrailingZeros(access.bytes()), "an alignment is too large");
    // No memory is that large, so any greater offset traps as this one does.
    long given = in.offset(module.address);
    int offset = given >>> 31 == 0 ? (int) given : Integer.MAX_VALUE;
    if (opcode < FIRST_STORE) {
      access.load(module, offset, stack, ops);
    } else {
      access.store(module, offset, stack, ops);
    }
  }

  private int bytes() {
    return stored == TypeKind.BYTE ? 1 : stored == TypeKind.SHORT ? 2 : 4 * stored.slotSize();
  }

  private void load(WasmModule module, int offset, Operands stack, Ops ops) {
    index(module, offset, stack, ops);
    MethodTypeDesc get = MethodTypeDesc.of(stored.upperBound(), BYTES, CD_int);
    ops.add(
        3,
        bytes() == 1 ? CodeBuilder::baload : code -> code.invokevirtual(CD_VarHandle, "get", get));
    if (type == Type.I64 && bytes() < 8) {
      ops.add(1, CodeBuilder::i2l);
    }
    if (isUnsigned) {
      ops.push(type, (1L << (8 * bytes())) - 1);
      ops.add(1, type == Type.I64 ? CodeBuilder::land : CodeBuilder::iand);
    }
    stack.push(type);
  }

  private void store(WasmModule module, int offset, Operands stack, Ops ops) {
    stack.canonicalise(1);
    Variable value = stack.popToVariable(type);
    index(module, offset, stack, ops);
    ops.load(value);
    if (type == Type.I64 && bytes() < 8) {
      ops.add(1, CodeBuilder::l2i);
    }
    if (bytes() == 2) {
      ops.add(1, CodeBuilder::i2s);
    }
    MethodTypeDesc set = MethodTypeDesc.of(CD_void, BYTES, CD_int, stored.upperBound());
    ops.add(
        3,
        bytes() == 1 ? CodeBuilder::bastore : code -> code.invokevirtual(CD_VarHandle, "set", set));
  }

  /**
   * Pushes the view, the array and the index. The view is called from the function itself, since
   * the JIT always inlines those, and would soon stop inlining a helper.
   */
  private void index(WasmModule module, int offset, Operands stack, Ops ops) {
    Type address = module.address;
    Op.Constant fixed = address == Type.I32 ? ops.takeBack(Op.Constant.class) : null;
    if (fixed != null) {
      stack.pop(Type.I32);
      array(ops);
      ops.push((int) Math.min(Integer.toUnsignedLong(fixed.value()) + offset, Integer.MAX_VALUE));
      return;
    }
    Variable base = stack.popToVariable(address);
    if (offset != 0 && address == Type.I32) {
      // The JVM refuses a negative index, but the offset could bring one back above 0.
      ops.trapIfNegative(base, "outOfBounds");
    } else if (address == Type.I64 && !module.isOfRuntime) {
      ops.trapUnlessIndex(base, offset - NULL_BYTES, "outOfBounds");
    }
    array(ops);
    ops.load(base);
    if (address == Type.I64) {
      ops.add(1, CodeBuilder::l2i);
    }
    if (offset != 0) {
      ops.add(4, code -> code.loadConstant(offset).iadd());
    }
  }

  private void array(Ops ops) {
    if (bytes() > 1) {
      ops.add(3, code -> code.getstatic(VIEWS, stored.name(), CD_VarHandle));
    }
    ops.add(Op.Simple.PUSH_MEMORY);
  }
}
