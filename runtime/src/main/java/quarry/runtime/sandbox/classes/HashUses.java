package quarry.runtime.sandbox.classes;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Readers.Value;

/**
 * Finds the calls whose hash code stands for its object, and so must not collide. It follows each
 * code through arithmetic, arguments, results and fields. Libraries allow for collisions.
 */
public final class HashUses {
  /**
   * What else the job does with a code that tells its object from others.
   *
   * @param mustLast it may pick a bucket, so it must be the same in each task
   * @param isStored it may meet the code that another call gave for the object
   * @param mayBeCached a {@code hashCode} on the way may store the codes of its object's parts
   */
  public record Need(boolean mustLast, boolean orders, boolean isStored, boolean mayBeCached) {}

  private static final Pattern HASHING =
      Pattern.compile(
          "(?!java/lang/String\\.).*\\.hashCode\\(\\)I|java/(lang/System.identityH|util/Objects.h)ashCode\\(.*");
  private static final Pattern STORES_NOTHING =
      Pattern.compile(
          ".*ashCode|hash|valueOf|(int|long|double|char|boolean)Value|.*Bits|ordinal|get|size|length|iterator|hasNext|next|of|asList");
  private static final Pattern WRITES_TEXT = Pattern.compile("append|valueOf|to\\w*String");

  /** {@code isWhole} is false once arithmetic has changed the code. */
  private record Carrier(Value value, boolean isWhole) {}

  private final Reach reach;
  private final Map<Value, Optional<Need>> known = new HashMap<>();
  private final Readers readers;
  private @Nullable Boolean hashCodeStores;

  public HashUses(Reach reach) {
    this.reach = reach;
    readers = new Readers(reach);
  }

  /** Empty for a code that may collide, and for an instruction that gives none. */
  public Optional<Need> of(JobClass.Method method, int at) {
    boolean givesACode =
        method.code().get(at) instanceof InvokeInstruction call
            && call.name().stringValue().endsWith("ashCode")
            && HASHING
                .matcher(call.owner().asInternalName() + "." + call.name() + call.type())
                .matches()
            && (reach.classes.isAuthors(method.owner.name) || method.name.equals("compareTo"))
            && !method.name.equals("hashCode")
            && !Readers.isGenerated(method)
            && method.values().operandsOf(at).size() == 1;
    return givesACode
        ? known.computeIfAbsent(new Value(method, at), code -> new Trail().follow(code))
        : Optional.empty();
  }

  private boolean anyHashCodeStores() {
    if (hashCodeStores == null) {
      Map<String, List<JobClass.Method>> unvisited =
          reach.methods().stream()
              .collect(
                  Collectors.groupingBy(
                      JobClass.Method::signature, HashMap::new, Collectors.toList()));
      hashCodeStores = stores(unvisited);
    }
    return hashCodeStores;
  }

  /** Follows calls by their signatures, and takes those out of the map. */
  private boolean stores(Map<String, List<JobClass.Method>> unvisited) {
    Queue<String> open = new ArrayDeque<>(List.of("hashCode()I"));
    while (!open.isEmpty()) {
      for (JobClass.Method method :
          Objects.requireNonNullElse(unvisited.remove(open.remove()), List.<JobClass.Method>of())) {
        for (int at = 0; at < method.code().size(); at++) {
          if (method.code().get(at) instanceof InvokeInstruction call) {
            open.add(call.name().stringValue() + call.type());
          }
          if (mayStore(method, at)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean mayStore(JobClass.Method method, int at) {
    return switch (method.code().get(at)) {
      case InvokeInstruction call ->
          reach.checker.check(call) instanceof Checker.Call
              && !STORES_NOTHING.matcher(call.name()).matches();
      case ArrayStoreInstruction _ -> !method.operands().storesToNewArray(at);
      case FieldInstruction access ->
          access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC;
      default -> false;
    };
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

    private boolean isStored;
    private boolean mayOrder;

    Optional<Need> follow(Value code) {
      add(code, true);
      while (!open.isEmpty()) {
        Carrier next = open.remove();
        JobClass.Method method = next.value.method();
        method.values().usersOf(next.value.origin()).forEach(it -> note(method, it, next.isWhole));
      }
      return tellsApart || (isKept && !picksABucket)
          ? Optional.of(
              new Need(picksABucket, tellsApart || mayOrder, isStored, anyHashCodeStores()))
          : Optional.empty();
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
      mayOrder |=
          user.opcode() == Opcode.LCMP
              || method.code().stream()
                  .anyMatch(it ->
                      it instanceof InvokeInstruction any
                          && any.name().stringValue().startsWith("compar"));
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
          isStored = true;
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
        case IASTORE, LASTORE, AASTORE -> noteElement(result, isWhole);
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
        tellsApart |= isWhole && !namesAHash(result.method().name);
        isKept |= !namesAHash(result.method().name);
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

    private void noteElement(Value store, boolean isWhole) {
      isKept |= isWhole;
      isStored = true;
      DataFlow values = store.method().values();
      for (int origin : values.operandsOf(store.origin()).getFirst()) {
        List<Value> arrays =
            origin >= 0 && values.instruction(origin) instanceof FieldInstruction read
                ? readers.of(readers.idOf(read))
                : List.of(new Value(store.method(), origin));
        for (Value array : arrays) {
          array.method().values().usersOf(array.origin()).stream()
              .filter(use -> array.method().code().get(use.at()) instanceof ArrayLoadInstruction)
              .forEach(load -> add(new Value(array.method(), load.at()), isWhole));
        }
      }
    }

    private void noteStore(FieldInstruction store, boolean isWhole) {
      isStored = true;
      isKept |= isWhole && !namesAHash(store.name().stringValue());
      readers.of(readers.idOf(store)).stream()
          .filter(read -> !Readers.isGenerated(read.method()))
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
      readers.of(method.signature()).stream()
          .filter(call -> reach.classes.isAuthors(call.method().owner.name) || !isForTheJdk)
          .forEach(call -> add(call, isWhole));
    }
  }
}
