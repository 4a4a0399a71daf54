package quarry.wasm.translate;

import java.lang.classfile.Opcode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import quarry.wasm.binary.Signature;
import quarry.wasm.binary.Type;
import quarry.wasm.machine.Numerics;

/**
 * A numeric instruction.
 *
 * @param showsBits whether its result shows, or keeps, the bits of a NaN among its operands
 */
record Arithmetic(Signature signature, boolean showsBits, List<Op> code) {
  static final int FIRST_OPCODE = 0x46;
  static final int LAST_OPCODE = 0xC4;
  static final int SATURATING_COUNT = 8;

  private static final Map<String, Class<?>> CLASSES =
      Map.of(
          "Integer",
          Integer.class,
          "Long",
          Long.class,
          "Float",
          Float.class,
          "Double",
          Double.class,
          "Math",
          Math.class,
          "Numerics",
          Numerics.class);

  /**
   * By opcode, and then the saturating conversions. A line is a signature and a run of instructions
   * that have it. Each is its name and its JVM code, in which a branch stands for its condition.
   */
  private static final String TABLE =
      """
      II>I: eq if_icmpeq, ne if_icmpne
      II>I: lt_s if_icmplt, lt_u Integer.compareUnsigned(II)I iflt
      II>I: gt_s if_icmpgt, gt_u Integer.compareUnsigned(II)I ifgt
      II>I: le_s if_icmple, le_u Integer.compareUnsigned(II)I ifle
      II>I: ge_s if_icmpge, ge_u Integer.compareUnsigned(II)I ifge
      J>I: eqz lconst_0 lcmp ifeq
      JJ>I: eq lcmp ifeq, ne lcmp ifne
      JJ>I: lt_s lcmp iflt, lt_u Long.compareUnsigned(JJ)I iflt
      JJ>I: gt_s lcmp ifgt, gt_u Long.compareUnsigned(JJ)I ifgt
      JJ>I: le_s lcmp ifle, le_u Long.compareUnsigned(JJ)I ifle
      JJ>I: ge_s lcmp ifge, ge_u Long.compareUnsigned(JJ)I ifge
      FF>I: eq fcmpl ifeq, ne fcmpl ifne, lt fcmpg iflt, gt fcmpl ifgt, le fcmpg ifle, ge fcmpl ifge
      DD>I: eq dcmpl ifeq, ne dcmpl ifne, lt dcmpg iflt, gt dcmpl ifgt, le dcmpg ifle, ge dcmpl ifge
      I>I: clz Integer.numberOfLeadingZeros(I)I, ctz Integer.numberOfTrailingZeros(I)I
      I>I: popcnt Integer.bitCount(I)I
      II>I: add iadd, sub isub, mul imul
      II>I: div_s Numerics.divide(II)I, div_u Integer.divideUnsigned(II)I
      II>I: rem_s irem, rem_u Integer.remainderUnsigned(II)I
      II>I: and iand, or ior, xor ixor, shl ishl, shr_s ishr, shr_u iushr
      II>I: rotl Integer.rotateLeft(II)I, rotr Integer.rotateRight(II)I
      J>J: clz Long.numberOfLeadingZeros(J)I i2l, ctz Long.numberOfTrailingZeros(J)I i2l
      J>J: popcnt Long.bitCount(J)I i2l
      JJ>J: add ladd, sub lsub, mul lmul
      JJ>J: div_s Numerics.divide(JJ)J, div_u Long.divideUnsigned(JJ)J
      JJ>J: rem_s lrem, rem_u Long.remainderUnsigned(JJ)J
      JJ>J: and land, or lor, xor lxor, shl l2i lshl, shr_s l2i lshr, shr_u l2i lushr
      JJ>J: rotl l2i Long.rotateLeft(JI)J, rotr l2i Long.rotateRight(JI)J
      F>F: abs Numerics.abs(F)F, neg Numerics.negate(F)F
      F>F: ceil f2d Math.ceil(D)D d2f, floor f2d Math.floor(D)D d2f
      F>F: trunc f2d Numerics.truncate(D)D d2f, nearest f2d Math.rint(D)D d2f
      F>F: sqrt f2d Math.sqrt(D)D d2f
      FF>F: add fadd, sub fsub, mul fmul, div fdiv, min Math.min(FF)F, max Math.max(FF)F
      FF>F: copysign Numerics.copySign(FF)F
      D>D: abs Numerics.abs(D)D, neg Numerics.negate(D)D, ceil Math.ceil(D)D, floor Math.floor(D)D
      D>D: trunc Numerics.truncate(D)D, nearest Math.rint(D)D, sqrt Math.sqrt(D)D
      DD>D: add dadd, sub dsub, mul dmul, div ddiv, min Math.min(DD)D, max Math.max(DD)D
      DD>D: copysign Numerics.copySign(DD)D
      J>I: wrap l2i
      F>I: trunc_s f2d Numerics.toI32(D)I, trunc_u f2d Numerics.toU32(D)I
      D>I: trunc_s Numerics.toI32(D)I, trunc_u Numerics.toU32(D)I
      I>J: extend_s i2l, extend_u Integer.toUnsignedLong(I)J
      F>J: trunc_s f2d Numerics.toI64(D)J, trunc_u f2d Numerics.toU64(D)J
      D>J: trunc_s Numerics.toI64(D)J, trunc_u Numerics.toU64(D)J
      I>F: convert_s i2f, convert_u Integer.toUnsignedLong(I)J l2f
      J>F: convert_s l2f, convert_u Numerics.unsignedToF32(J)F
      D>F: demote d2f
      I>D: convert_s i2d, convert_u Integer.toUnsignedLong(I)J l2d
      J>D: convert_s l2d, convert_u Numerics.unsignedToF64(J)D
      F>D: promote f2d
      F>I: reinterpret Float.floatToRawIntBits(F)I
      D>J: reinterpret Double.doubleToRawLongBits(D)J
      I>F: reinterpret Float.intBitsToFloat(I)F
      J>D: reinterpret Double.longBitsToDouble(J)D
      I>I: extend8_s i2b, extend16_s i2s
      J>J: extend8_s l2i i2b i2l, extend16_s l2i i2s i2l, extend32_s l2i i2l
      F>I: trunc_sat_s f2i, trunc_sat_u f2d Numerics.saturateU32(D)I
      D>I: trunc_sat_s d2i, trunc_sat_u Numerics.saturateU32(D)I
      F>J: trunc_sat_s f2l, trunc_sat_u f2d Numerics.saturateU64(D)J
      D>J: trunc_sat_s d2l, trunc_sat_u Numerics.saturateU64(D)J
      """;

  private static final List<Arithmetic> ALL = parseTable();

  static Arithmetic of(int opcode) {
    return ALL.get(opcode - FIRST_OPCODE);
  }

  static Arithmetic saturating(int number) {
    return of(LAST_OPCODE + 1 + number);
  }

  void translate(Operands stack, Ops ops) {
    if (showsBits) {
      stack.canonicalise(signature.params().size());
    }
    stack.popAll(signature.params());
    code.forEach(ops::add);
    Type result = signature.results().getFirst();
    stack.push(result, !showsBits && result.isFloat() && signature.params().getFirst().isFloat());
  }

  private static List<Arithmetic> parseTable() {
    List<Arithmetic> all = new ArrayList<>();
    for (String line : TABLE.lines().toList()) {
      String[] parts = line.split("[:,] ", -1);
      for (int i = 1; i < parts.length; i++) {
        String[] words = parts[i].split(" ", -1);
        all.add(
            new Arithmetic(
                Signature.of(parts[0]),
                List.of("abs", "neg", "copysign", "reinterpret").contains(words[0]),
                Arrays.stream(words).skip(1).map(Arithmetic::parseOp).toList()));
      }
    }
    return all;
  }

  private static Op parseOp(String word) {
    int dot = word.indexOf('.');
    if (dot >= 0) {
      int bracket = word.indexOf('(');
      Class<?> owner = Objects.requireNonNull(CLASSES.get(word.substring(0, dot)));
      return Ops.call(owner, word.substring(dot + 1, bracket), word.substring(bracket));
    }
    Opcode opcode = Opcode.valueOf(word.toUpperCase(Locale.ROOT));
    return switch (opcode.kind()) {
      case BRANCH -> new Op.Test(opcode);
      case CONSTANT -> new Op.Plain(1, code -> code.lconst_0());
      default -> Ops.instruction(opcode);
    };
  }
}
