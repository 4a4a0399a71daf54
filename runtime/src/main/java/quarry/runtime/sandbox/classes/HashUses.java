package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import quarry.runtime.sandbox.support.AddedNames;

/**
 * Finds the calls whose hash code stands for its object, and so must not collide. It follows each
 * code through arithmetic, arguments, results and fields. Libraries allow for collisions.
 */
public final class HashUses {
  /** What the job needs of a code. */
  public enum Need {
    /** It may pick a bucket, so it must be the same in each task, and may collide. */
    LASTING,
    /** It tells its object from others. */
    DISTINCT,
    BOTH
  }

  private static final Pattern HASHING =
      Pattern.compile(
          "(?!java/lang/String\\.).*\\.hashCode\\(\\)I|java/(lang/System.identityH|util/Objects.h)ashCode\\(.*");
  private static final Pattern WRITES_TEXT = Pattern.compile("append|valueOf|to\\w*String");

  /** A value, by its {@linkplain DataFlow origin}. */
  private record Value(JobClass.Method method, int origin) {}

  /** {@code isWhole} is false once arithmetic has changed the code. */
  private record Carrier(Value value, boolean isWhole) {}

  private final Reach reach;
  private final Map<Value, Need> known = new HashMap<>();

  /** The reads of each field by its ID, and the calls of each method by its signature. */
  private final Map<String, List<Value>> readers = new HashMap<>();

  public HashUses(Reach reach) {
    this.reach = reach;
  }

  /** {@link Need#LASTING} also for an instruction that gives no hash code. */
  public Need of(JobClass.Method method, int at) {
    boolean givesACode =
        method.code().get(at) instanceof InvokeInstruction call
            && call.name().stringValue().endsWith("ashCode")
            && HASHING
                .matcher(call.owner().asInternalName() + "." + call.name() + call.type())
                .matches()
            && (reach.classes.isAuthors(method.owner.name) || method.name.equals("compareTo"))
            && !method.name.equals("hashCode")
            && !isGenerated(method);
    return givesACode
        ? known.computeIfAbsent(new Value(method, at), code -> new Trail().follow(code))
        : Need.LASTING;
  }

  private List<Value> readersOf(String member) {
    if (readers.isEmpty()) {
      reach.present().stream()
          .flatMap(type -> type.methods.values().stream())
          .filter(reach::isReached)
          .forEach(this::addReadersIn);
    }
    return readers.getOrDefault(member, List.of());
  }

  private void addReadersIn(JobClass.Method method) {
    for (int at = 0; at < method.code().size(); at++) {
      String member =
          switch (method.code().get(at)) {
            case InvokeInstruction call -> call.name().stringValue() + call.type();
            case FieldInstruction read
                when read.opcode() == Opcode.GETFIELD || read.opcode() == Opcode.GETSTATIC ->
                idOf(read);
            default -> "";
          };
      if (!member.isEmpty()) {
        readers.computeIfAbsent(member, _ -> new ArrayList<>()).add(new Value(method, at));
      }
    }
  }

  private String idOf(FieldInstruction access) {
    return reach.checker.check(access) instanceof Checker.OwnField(JobClass.Field field)
        ? field.id()
        : "";
  }

  private static boolean isGenerated(JobClass.Method method) {
    return method.name.startsWith(AddedNames.HELPER)
        && method.code().stream().anyMatch(FieldInstruction.class::isInstance);
  }

  private static boolean namesAHash(String name) {
    return name.toLowerCase(Locale.ROOT).contains("hash");
  }

  /** Such a method may ask about codes only to spare itself asking about their objects. */
  private static boolean comparesObjects(JobClass.Method method) {
    return method.code().stream()
        .anyMatch(it ->
            it instanceof InvokeInstruction call
                ? call.name().equalsString("equals")
                : it instanceof Instruction test
                    && (test.opcode() == Opcode.IF_ACMPEQ || test.opcode() == Opcode.IF_ACMPNE));
  }

  /** All that becomes of one call's code. */
  private final class Trail {
    private final Set<Carrier> seen = new HashSet<>();
    private final Queue<Carrier> open = new ArrayDeque<>();
    private boolean tellsApart;
    private boolean picksABucket;

    /** It is kept or shown, under no name that calls it a hash. */
    private boolean isKept;

    Need follow(Value code) {
      add(code, true);
      while (!open.isEmpty()) {
        Carrier next = open.remove();
        JobClass.Method method = next.value.method;
        method.values().usersOf(next.value.origin).forEach(it -> note(method, it, next.isWhole));
      }
      if (picksABucket) {
        return tellsApart ? Need.BOTH : Need.LASTING;
      }
      return tellsApart || isKept ? Need.DISTINCT : Need.LASTING;
    }

    private void add(Value value, boolean isWhole) {
      Carrier carrier = new Carrier(value, isWhole);
      if (seen.add(carrier)) {
        open.add(carrier);
      }
    }

    private void note(JobClass.Method method, DataFlow.Operand use, boolean isWhole) {
      Instruction user = method.values().instruction(use.at());
      Value result = new Value(method, use.at());
      if (user instanceof InvokeInstruction call) {
        noteCall(call, use.index(), result, isWhole);
        return;
      }
      switch (user.opcode()) {
        case IF_ICMPLT, IF_ICMPLE, IF_ICMPGT, IF_ICMPGE -> tellsApart |= isWhole;
        case ISUB, LSUB -> {
          // Mixing takes a code from a multiple of itself, and ordering from another code.
          tellsApart |= isWhole && !namesAHash(method.name);
          add(result, false);
        }
        case IF_ICMPEQ, IF_ICMPNE, LCMP -> {
          picksABucket |= comparesObjects(method);
          isKept = true;
        }
        case I2L, I2D -> add(result, isWhole);
        case IADD,
            LADD,
            DADD,
            IMUL,
            LMUL,
            DMUL,
            DDIV,
            INEG,
            ISHL,
            LSHL,
            IOR,
            LOR,
            IXOR,
            LXOR,
            LAND ->
            add(result, false);
        case IAND, IREM, LREM, ISHR, IUSHR, LSHR, LUSHR, L2I, D2I -> picksABucket = true;
        case IASTORE, LASTORE, AASTORE -> isKept |= isWhole;
        case PUTFIELD, PUTSTATIC -> noteStore((FieldInstruction) user, isWhole);
        case IRETURN, LRETURN, DRETURN, ARETURN -> noteReturn(method, isWhole);
        default -> {}
      }
    }

    private void noteCall(InvokeInstruction call, int operand, Value result, boolean isWhole) {
      String name = call.name().stringValue();
      int parameter = operand - (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
      if (name.startsWith("compare")) {
        tellsApart = true;
      } else if (parameter >= 0 && !call.typeSymbol().parameterType(parameter).isPrimitive()) {
        tellsApart |= isWhole && !namesAHash(result.method.name);
        isKept |= !namesAHash(result.method.name);
      } else if (reach.checker.check(call) instanceof Checker.OwnCall(JobClass.Method callee)) {
        if (callee.code().isEmpty()) {
          picksABucket = true;
        } else {
          add(new Value(callee, DataFlow.parameter(callee.slotOfOperand(operand))), isWhole);
        }
      } else if (WRITES_TEXT.matcher(name).matches()) {
        isKept |= isWhole;
      } else if (name.equals("abs")) {
        add(result, isWhole);
      } else {
        picksABucket = true;
      }
    }

    private void noteStore(FieldInstruction store, boolean isWhole) {
      isKept |= isWhole && !namesAHash(store.name().stringValue());
      readersOf(idOf(store)).stream()
          .filter(read -> !isGenerated(read.method))
          .forEach(read -> add(read, isWhole));
    }

    private void noteReturn(JobClass.Method method, boolean isWhole) {
      if (method.name.equals("hashCode")) {
        picksABucket = true;
        return;
      }
      // The JDK may do anything with what a lambda gives it.
      boolean isForTheJdk =
          method.owner.is(AccessFlag.SYNTHETIC) && reach.isCalledFromOutside(method);
      tellsApart |= isForTheJdk && isWhole;
      isKept |= isForTheJdk || (isWhole && !namesAHash(method.name));
      readersOf(method.signature()).stream()
          .filter(call -> reach.classes.isAuthors(call.method.owner.name) || !isForTheJdk)
          .forEach(call -> add(call, isWhole));
    }
  }
}
