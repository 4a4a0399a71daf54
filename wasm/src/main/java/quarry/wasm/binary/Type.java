package quarry.wasm.binary;

import java.lang.classfile.TypeKind;
import java.util.List;

/** The type of a value, and the JVM's for it. */
public enum Type {
  I32(TypeKind.INT),
  I64(TypeKind.LONG),
  F32(TypeKind.FLOAT),
  F64(TypeKind.DOUBLE);

  private static final List<Type> IN_ORDER = List.of(I32, I64, F32, F64);

  public final TypeKind kind;

  Type(TypeKind kind) {
    this.kind = kind;
  }

  /** From its letter in a JVM descriptor. */
  public static Type of(int letter) {
    return IN_ORDER.get("IJFD".indexOf(letter));
  }

  /** Of what {@code i32.const} or one of the next three instructions gives. */
  public static Type ofConstant(int opcode) {
    return IN_ORDER.get(opcode - 0x41);
  }

  public boolean isFloat() {
    return this == F32 || this == F64;
  }
}
