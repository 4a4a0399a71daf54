package quarry.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.reflect.AccessFlag;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells which arithmetic packs numbers into a memo's key without losing any, and on what terms. */
final class KeyNumbers {
  private static final int MAX_FIXED = 16;

  private final JobClass.Method method;
  private final DataFlow values;
  private final Reach reach;
  private final BiPredicate<Site, MemoKey.Check> mayCheck;

  /** {@code mayCheck} takes a check that the proof needs, or refuses it. */
  KeyNumbers(JobClass.Method method, Reach reach, BiPredicate<Site, MemoKey.Check> mayCheck) {
    this.method = method;
    this.reach = reach;
    this.mayCheck = mayCheck;
    values = method.values();
  }

  boolean narrows(int at) {
    return checked(at, "narrowed", Integer.SIZE);
  }

  /**
   * The instructions that work out a value which is the same in every task, such as {@code N + 1}
   * or {@code TABLE.length}. Null for any other.
   */
  private @Nullable List<Instruction> fixed(Set<Integer> origins) {
    int at = origins.size() == 1 ? origins.iterator().next() : -1;
    if (at < 0) {
      return null;
    }
    Instruction last = values.instruction(at);
    boolean isFixed =
        switch (last.opcode()) {
          case IADD, ISUB, LADD, LSUB, I2L, ARRAYLENGTH -> true;
          case GETSTATIC ->
              reach.checker.check(last) instanceof Checker.OwnField(JobClass.Field field)
                  && field.is(AccessFlag.FINAL);
          default -> constant(origins) != null;
        };
    List<Instruction> all = new ArrayList<>();
    for (Set<Integer> part : isFixed ? values.operandsOf(at) : List.<Set<Integer>>of()) {
      List<Instruction> more = part.stream().allMatch(origin -> origin < at) ? fixed(part) : null;
      if (more == null || all.size() > MAX_FIXED) {
        return null;
      }
      all.addAll(more);
    }
    all.add(last);
    return isFixed ? all : null;
  }

  boolean isFixed(Set<Integer> origins) {
    return fixed(origins) != null;
  }

  /** The fixed factor of a product, if that is not a constant. */
  private @Nullable List<Instruction> factorOf(Set<Integer> product) {
    if (product.size() == 1 && (isMadeBy(product, Opcode.IMUL) || isMadeBy(product, Opcode.LMUL))) {
      for (Set<Integer> factor : values.operandsOf(product.iterator().next())) {
        if (constant(factor) == null && fixed(factor) != null) {
          return fixed(factor);
        }
      }
    }
    return null;
  }

  boolean packs(int at, List<Set<Integer>> parts) {
    var operator = (OperatorInstruction) values.instruction(at);
    boolean isLong = operator.typeKind() == TypeKind.LONG;
    if (parts.size() != 2 || !(isLong || operator.typeKind() == TypeKind.INT)) {
      return false;
    }
    int bits = isLong ? Long.SIZE : Integer.SIZE;
    Long second = constant(parts.getLast());
    Long fixed = second != null ? second : constant(parts.getFirst());
    String name = operator.opcode().name().substring(1);
    if (fixed != null) {
      return switch (name) {
        case "ADD", "SUB", "XOR" -> true;
        case "MUL" -> fixed != 0 && checked(at, "product", bits);
        case "SHL" -> second != null && checked(at, "shifted", bits);
        case "AND" ->
            second != null
                && ((second == 0xFFFF_FFFFL && isMadeBy(parts.getFirst(), Opcode.I2L))
                    || checked(at, "masked", 0));
        default -> false;
      };
    }
    List<Instruction> factor = factorOf(parts.getFirst());
    String check = factor != null ? "lowSecond" : "lowFirst";
    List<Instruction> width = factor != null ? factor : factorOf(parts.getLast());
    if (name.equals("ADD") && width != null) {
      return checked(
          at,
          check,
          code -> {
            width.forEach(code::with);
            code.conversion(operator.typeKind(), TypeKind.LONG);
          });
    } else if (parts.stream().anyMatch(part -> fixed(part) != null)) {
      return name.matches("ADD|SUB") || (name.equals("MUL") && checked(at, "product", bits));
    }
    long first = stride(parts.getFirst(), 0);
    long last = stride(parts.getLast(), 0);
    long stride = Math.max(first, last);
    stride = name.equals("ADD") ? stride : Long.lowestOneBit(stride);
    return name.matches("ADD|OR|XOR")
        && stride > 1
        && checked(at, first >= last ? "lowSecond" : "lowFirst", stride);
  }

  /** A number that the value is known to be a multiple of. */
  private long stride(Set<Integer> origins, int nesting) {
    int at = origins.size() == 1 ? origins.iterator().next() : -1;
    if (at < 0 || nesting > Long.SIZE) {
      return 1;
    }
    List<Set<Integer>> parts = values.operandsOf(at);
    List<Long> each = parts.stream().map(part -> stride(part, nesting + 8)).toList();
    Long last = parts.isEmpty() ? constant(origins) : constant(parts.getLast());
    long stride =
        switch (values.instruction(at).opcode()) {
          case I2L -> each.getFirst();
          case IMUL, LMUL -> product(each.getFirst(), each.getLast());
          case ISHL -> last == null ? 1 : product(each.getFirst(), 1L << (last & 31));
          case LSHL -> last == null ? 1 : product(each.getFirst(), 1L << last);
          case IADD, LADD -> gcd(each.getFirst(), each.getLast());
          case IOR, LOR, IXOR, LXOR -> Long.lowestOneBit(each.getFirst() | each.getLast());
          default -> parts.isEmpty() && last != null ? last : 1;
        };
    return Math.max(1, stride);
  }

  private static long product(long a, long b) {
    return Math.multiplyHigh(a, b) == 0 ? a * b : 1;
  }

  private static long gcd(long a, long b) {
    return BigInteger.valueOf(a).gcd(BigInteger.valueOf(b)).longValue();
  }

  private boolean isMadeBy(Set<Integer> origins, Opcode opcode) {
    return origins.stream().allMatch(at -> at >= 0 && values.instruction(at).opcode() == opcode);
  }

  @Nullable Long constant(Set<Integer> origins) {
    int at = origins.size() == 1 ? origins.iterator().next() : -1;
    return at >= 0
            && values.instruction(at) instanceof ConstantInstruction constant
            && (constant.constantValue() instanceof Integer
                || constant.constantValue() instanceof Long)
        ? Long.valueOf(((Number) constant.constantValue()).longValue())
        : null;
  }

  /** Has that method of {@link KeyChecks} called with the instruction's operands. */
  private boolean checked(int at, String check, long argument) {
    return checked(at, check, code -> code.loadConstant(argument));
  }

  private boolean checked(int at, String check, Consumer<CodeBuilder> argument) {
    Opcode opcode = values.instruction(at).opcode();
    TypeKind first = opcode.name().startsWith("L") ? TypeKind.LONG : TypeKind.INT;
    List<TypeKind> operands =
        opcode == Opcode.L2I
            ? List.of(first)
            : List.of(first, opcode == Opcode.LSHL ? TypeKind.INT : first);
    return mayCheck.test(
        new Site(method, at),
        (code, slot, place) -> {
          for (int i = operands.size() - 1; i >= 0; i--) {
            code.storeLocal(operands.get(i), slot + 2 * i);
          }
          for (int i : List.of(0, operands.size() - 1)) {
            code.loadLocal(operands.get(i), slot + 2 * i)
                .conversion(operands.get(i), TypeKind.LONG);
          }
          argument.accept(code);
          Support.call(code.ldc(place), KeyChecks.class, check);
          for (int i = 0; i < operands.size(); i++) {
            code.loadLocal(operands.get(i), slot + 2 * i);
          }
        });
  }
}
