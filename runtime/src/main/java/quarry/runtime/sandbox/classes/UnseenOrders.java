package quarry.runtime.sandbox.classes;

import java.io.PrintStream;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.runtime.sandbox.classes.Readers.Value;
import quarry.runtime.sandbox.support.Platform;

/**
 * Finds the records' sets and maps whose order no code can see, in them or in any copy. It follows
 * each through arguments, results and fields, and a use that it does not know counts as a look.
 */
public final class UnseenOrders {
  private static final Pattern TABLES =
      Pattern.compile("Ljava/util/((Hash)?(Set|Map)|Collection);");
  private static final Pattern BLIND_TO_ALL =
      Pattern.compile(
          "contains(Key|Value|All)?|get(OrDefault)?|remove(All)?|retainAll|equals|hashCode|disjoint");
  private static final Pattern BLIND_TO_RECEIVER =
      Pattern.compile(
          "<init>|size|isEmpty|clear|add(All)?|put(All|IfAbsent)?|merge|compute.*|replace");
  private static final Pattern KEEPS_THE_ORDER =
      Pattern.compile(
          "java/util/((Set|Map).copyOf|Collections.unmodifiable(Set|Map)|Objects.requireNonNull"
              + "|\\w+.(clone|keySet|values|entrySet))");
  private static final Pattern WRITES_TEXT =
      Pattern.compile("valueOf|append|insert|format.*|print.*|toString|deepToString");

  private static final Pattern ATOMS = Pattern.compile("Ljava/(lang/String|math/|time/).*");

  private final Reach reach;
  private final Readers readers;
  private final OrderFreeWalks walks;

  /** The declared types of what the author's code makes texts of. */
  private @Nullable Set<ClassDesc> shown;

  public UnseenOrders(Reach reach) {
    this.reach = reach;
    readers = new Readers(reach);
    walks = new OrderFreeWalks(reach);
  }

  public boolean include(JobClass.Field field) {
    return TABLES.matcher(field.type().descriptorString()).matches() && new Trail().isUnseen(field);
  }

  /** Whether the job may make a text of such a record, or of something that holds one. */
  private boolean mayBeShown(JobClass record) {
    if (shown == null) {
      shown =
          reach.methods().stream()
              .filter(it -> !Readers.isGenerated(it))
              .flatMap(this::shownBy)
              .collect(Collectors.toSet());
    }
    return shown.stream().anyMatch(type -> mayHold(type, record, new HashSet<>()));
  }

  private boolean mayHold(ClassDesc type, JobClass record, Set<ClassDesc> seen) {
    if (type.isArray()) {
      return mayHold(type.componentType(), record, seen);
    } else if (type.isPrimitive()
        || Conversions.isBox(type)
        || ATOMS.matcher(type.descriptorString()).matches()
        || !seen.add(type)) {
      return false;
    }
    JobClass own = reach.classes.find(Platform.internalName(type));
    return own == null
        || own == record
        || !own.is(AccessFlag.FINAL)
        || !(own.isRecord() || reach.classes.isEnum(own))
        || own.instanceFields().stream().anyMatch(it -> mayHold(it.type(), record, seen));
  }

  private Stream<ClassDesc> shownBy(JobClass.Method method) {
    List<ClassDesc> types = new ArrayList<>();
    for (int at = 0; at < method.code().size(); at++) {
      if (method.code().get(at) instanceof InvokeInstruction call
          && reach.checker.check(call) instanceof Checker.Call jdk
          && jdk.owner() != PrintStream.class
          && (WRITES_TEXT.matcher(call.name()).matches() || jdk.rule().has("text"))) {
        List<ClassDesc> declared = Checker.operands(call, jdk.owner());
        for (int i = 0; i < declared.size(); i++) {
          if (call.name().equalsString("toString")
              || declared.get(i).descriptorString().endsWith("Ljava/lang/Object;")) {
            types.addAll(typesOf(method, at, declared.size() - i));
          }
        }
      } else if (method.code().get(at) instanceof InvokeInstruction call
          && call.name().equalsString("toString")) {
        types.add(call.owner().asSymbol());
      }
    }
    return types.stream();
  }

  /**
   * Those of an operand, which is counted from the end. An array of arguments has its elements'.
   */
  private List<ClassDesc> typesOf(JobClass.Method method, int at, int fromEnd) {
    List<Set<Integer>> operands =
        reach.classes.isAuthors(method.owner.name) ? method.values().operandsOf(at) : List.of();
    if (operands.size() < fromEnd) {
      return List.of(ConstantDescs.CD_Object);
    }
    DataFlow values = method.values();
    List<Integer> origins = new ArrayList<>();
    for (int origin : operands.get(operands.size() - fromEnd)) {
      List<DataFlow.Operand> others =
          values.usersOf(origin).stream().filter(use -> use.at() != at).toList();
      if (origin >= 0
          && values.instruction(origin).opcode() == Opcode.ANEWARRAY
          && others.stream()
              .allMatch(use -> values.instruction(use.at()).opcode() == Opcode.AASTORE)) {
        others.forEach(store -> origins.addAll(values.operandsOf(store.at()).getLast()));
      } else {
        origins.add(origin);
      }
    }
    return origins.stream()
        .filter(it -> it < 0 || mayGiveAnObject(values.instruction(it)))
        .map(method::castTypeOf)
        .toList();
  }

  private static boolean mayGiveAnObject(Instruction made) {
    return !(made instanceof ConstantInstruction
        || made instanceof OperatorInstruction
        || made instanceof ConvertInstruction
        || made instanceof IncrementInstruction);
  }

  private static boolean hasCall(JobClass.Method method, int origin, String signature) {
    return method.values().usersOf(origin).stream()
        .anyMatch(use ->
            method.code().get(use.at()) instanceof InvokeInstruction call
                && (call.name().stringValue() + call.type()).matches(signature));
  }

  /** All that becomes of one field's tables. Each method says whether their order stays unseen. */
  private final class Trail {
    private final Set<Value> seen = new HashSet<>();
    private final Queue<Value> open = new ArrayDeque<>();

    boolean isUnseen(JobClass.Field field) {
      boolean isUnseen = followReaders(field);
      while (isUnseen && !open.isEmpty()) {
        Value next = open.remove();
        isUnseen =
            next.method().values().usersOf(next.origin()).stream()
                .allMatch(use -> note(next.method(), use));
      }
      return isUnseen;
    }

    private boolean follow(Value value) {
      if (seen.add(value)) {
        open.add(value);
      }
      return reach.classes.isAuthors(value.method().owner.name);
    }

    private boolean followReaders(JobClass.Field field) {
      return readers.of(field.id()).stream()
          .filter(read -> !Readers.isGenerated(read.method()) || mayBeShown(field.owner()))
          .allMatch(this::follow);
    }

    private boolean note(JobClass.Method method, DataFlow.Operand use) {
      Instruction user = method.values().instruction(use.at());
      if (user.opcode() == Opcode.ARETURN) {
        return !reach.isCalledFromOutside(method)
            && readers.of(method.signature()).stream().allMatch(this::follow);
      }
      return switch (reach.checker.check(user)) {
        case Checker.OwnField(JobClass.Field field) -> followReaders(field);
        case Checker.OwnCall(JobClass.Method named) ->
            (named.isVirtual() ? reach.methods() : List.of(named))
                .stream()
                    .filter(it ->
                        it.signature().equals(named.signature())
                            && it.isVirtual() == named.isVirtual()
                            && !it.code().isEmpty())
                    .allMatch(it ->
                        follow(new Value(it, DataFlow.parameter(it.slotOfOperand(use.index())))));
        case Checker.Call _ -> noteCall(method, (InvokeInstruction) user, use);
        default -> user instanceof BranchInstruction || user.opcode() == Opcode.INSTANCEOF;
      };
    }

    private boolean noteCall(JobClass.Method method, InvokeInstruction call, DataFlow.Operand use) {
      String name = call.name().stringValue();
      String owner = call.owner().asInternalName();
      if (name.equals("getOrDefault") && use.index() == 2) {
        return follow(new Value(method, use.at()));
      } else if (BLIND_TO_ALL.matcher(name).matches()
          || (use.index() == 0
              && call.opcode() != Opcode.INVOKESTATIC
              && BLIND_TO_RECEIVER.matcher(name).matches())) {
        return true;
      }
      return switch (name) {
        case "<init>", "addAll", "putAll" ->
            method.values().operandsOf(use.at()).getFirst().stream()
                .allMatch(copy -> noteCopy(method, copy));
        // Which of several equal values goes depends on the order.
        case "values" ->
            !hasCall(method, use.at(), "remove.*") && follow(new Value(method, use.at()));
        case "iterator" -> walks.isFreeLoop(method, use.at());
        case "stream" -> walks.isFreeStream(method, use.at());
        default ->
            KEEPS_THE_ORDER.matcher(owner + "." + name).matches()
                && follow(new Value(method, use.at()));
      };
    }

    private boolean noteCopy(JobClass.Method method, int copy) {
      String type =
          copy >= 0 && method.code().get(copy) instanceof NewObjectInstruction made
              ? made.className().asInternalName()
              : "";
      // Of the keys that a comparator takes for equal, a tree keeps the first.
      return (type.startsWith("java/util/Tree")
              && !hasCall(method, copy, "<init>.Ljava/util/(Comparator|Sorted).*"))
          || (type.startsWith("java/util/Hash") && follow(new Value(method, copy)));
    }
  }
}
